# The baseline

The tag `baseline` is commit `6c7352b49983e62f3c230ec21c71ffaedf05c5de`: the first version in which Spark jobs run through a
rolling restart and the Spark plugin is tested under faults. Later versions are measured against it.

## Figures

The tag was set after the first measurements, so these are of the two measured commits around it: `f58b086`, 15 commits
earlier, and `6e264d0`, 12 commits later. Each is one run of `bin/faro-bench` on an idle 32-core AMD EPYC virtual machine
with OpenJDK 17. No run had a wrong answer, a failed job or a recomputed map.

| Scenario | Field | `f58b086` | `6e264d0` |
|---|---|---|---|
| `upgrade --period 40s --warm-up 15s` | `added_delay_p99_s` (noise) | 0.34 (0.07) | |
| | `max_write_redirect_s`, `max_read_wait_s` | 0.04, 1.47 | |
| | `upgrade_duration_s` | 125 | |
| `upgrade --engine spark --jobs-per-s-per-server 0.25` | `added_delay_p99_s` (noise) | | 0.18 (0.09) |
| | `upgrade_duration_s` | | 97 |
| `throughput --shape large` | `gb_per_s` | 1.23 | 1.28 |
| | `server_cpu_s_per_gb`, `client_cpu_s_per_gb` | 7.0, 3.6 | 4.8, 3.5 |
| `throughput --shape tiny` | `gb_per_s` | 0.33 | 0.38 |
| | `server_cpu_s_per_gb`, `client_cpu_s_per_gb` | 10.7, 7.1 | 7.1, 6.4 |
| `throughput --shape small` | `job_time_p50_s` | 0.013 | 0.013 |
| `recovery` | `planned_recovery_s`, `crash_recovery_s` | 0.96, 1.35 | |

The tag itself, with the later warm-up counts, as medians of three executions:

| `throughput --shape` | `gb_per_s` | `server_cpu_s_per_gb` | `client_cpu_s_per_gb` | `job_time_p50_s` |
|---|---|---|---|---|
| `large` | 1.04 | 5.3 | 3.8 | 2.18 |
| `tiny` | 0.34 | 7.9 | 6.5 | 1.96 |
| `small` | 0.43 | 9.4 | 3.2 | 0.013 |

[data-path.md](data-path.md) has each execution, beside a later commit that is no faster.

## Comparing with it

The baseline's `throughput` has 1 warm-up run for `large` and 3 for `tiny`; later versions have 4 and 5. Server CPU keeps
falling over those runs, so the two columns are not comparable as they stand. The same runs by index are:

| Server CPU-s/GB, median | `f58b086` | `6e264d0` |
|---|---|---|
| `large`, runs 2 to 4 | 7.0 | 7.2 |
| `tiny`, runs 4 to 8 | 10.7 | 7.3 |

So `large` did not improve between them, and `tiny` did. To compare with the baseline, give it a higher `--runs` and match
the runs that both versions log.
