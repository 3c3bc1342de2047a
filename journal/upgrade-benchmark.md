# Measuring the delay that an upgrade adds

## Problem

The target is a p99 added delay of 0.5 s, for jobs that take 6 to 50 s, with sizes over six orders of magnitude. The
benchmark must resolve that, fit into 15 minutes, also cover an upgrade of 31 minutes, and run from 40 load machines that
have no channel to each other.

## Options

| Option | Result |
|---|---|
| Three separate runs with one seed: undisturbed, undisturbed, upgraded | Not built. With 90 s restarts it takes 3 x 31 minutes, and each run pays its own JIT warm-up. |
| One continuous load whose schedule repeats every 60 s | Chosen. Two undisturbed periods give each job a reference and the noise. The upgrade may then last any time. |
| Random log-normal sizes | Not built. With sigma 3.24, the total of 600 samples depends on the largest one, so a seed would decide the load. |
| Evenly spaced quantiles, limited to 1/8 of a period's bytes | Chosen. Every seed has the same total. The limit cuts the top 1%'s share from 82% to 55% (20 servers, 60 s period), and to 25% on 40 shards with a 40 s period. |

The reference is a job's *last* undisturbed run. The first is slower while the JIT compiler works, which would hide delay.

Each map pushes every second and waits for the acknowledgement, and compute time does not overlap with waits. A real
task buffers more and would notice less. Without this, a small-profile map would push once, at its commit.

## What the first runs showed

`upgrade`, 20 servers, 0 s restarts:

| Machine and version | Added p99 | Noise p99 | Longest read wait | Duration |
|---|---|---|---|---|
| Shared 32 cores, load average 70 to 120; first working version | 1.04 s | 4.1 s | 8.2 s | 210 s |
| Idle 32 cores; first working version, 40 s period | 0.34 s | 0.07 s | 1.5 s | 125 s |
| Idle 32 cores; several waves flush ahead, readers prefer warm replicas; through Spark, half the job rate | 0.18 s | 0.09 s | | 97 s |

- The rows differ in more than one thing, so they do not isolate a change's gain.
- On the overloaded machine, the noise was four times the signal. Such runs check correctness and nothing else. At a load
  average of 500, `full-buffer` reported a write redirect of 5.5 s; on the idle machine it reported none.
- A wave's time was its flush, not its restart: 5.5 s against 1.3 s on one server of the second run. The disk has 2.3 MB/s
  to spare at peak load, so one wave of flush-ahead could not clear 55 MB. See
  [coordinator-upgrades.md](coordinator-upgrades.md).
- The remaining delay is in large jobs: 3.0 s at p99 above 10 MB, and 0.11 s below, in the second run. See
  [warm-replicas.md](warm-replicas.md).

## Mistakes in the harness

- The longest redirect was a running maximum that included the first seconds of 20 cold JVMs: 4.1 s in the first run,
  reached before the warm-up ended and never again. The warm-up now has its own fields.
- The buffer filler wrote jobs of 2% of a buffer until every server was within 4% of its target. It never finished,
  because one flush frees 6.25% at once. Jobs are now sized by the deficit, and the scenarios report what was reached.
- `throughput` had one warm-up run. Server CPU for `large` was still falling after that: 9.6, 7.4, 7.2, 6.1, 5.6, 4.8 and
  4.7 CPU-s/GB in seven runs on the idle machine. It now has four warm-up runs, and also reports the first.
- With 2 GiB buffers, a shuffle can be deleted before most of it is flushed. A run now ends with a flush of all servers,
  and `flushed_gb_per_gb` shows that both copies were written.

## Method in 0.3.0

The manual has the commands. These are the loads at the default options, and the definitions of the fields.

| Scenario | Servers | What happens | Main fields |
|---|---|---|---|
| `upgrade` | 20, small | The job mix at peak load, without and with a whole-fleet upgrade in waves of 5% | `added_delay_p99_s`, `noise_p99_s`, `upgrade_duration_s` |
| `full-buffer` | 20, small | A wave drains with its buffers all dirty while the others are 70% dirty, at peak load | `throughput_ratio`, `reads_served_during_flush` |
| `split-storm` | 20, small | A server drains while 10,000 open map attempts push to it | `reassignment_requests`, `max_write_redirect_s` |
| `slow-restart` | 20, small, 4.3 MiB/s | All servers flush for 50 s and stay down for 90 s. Acknowledgements were dropped. Both durability modes | `max_read_wait_s`, `duplicates_stored`, `duplicates_delivered` |
| `throughput` | 6, 2 GiB buffers | One job at a time: `large` (5 GB, 200 x 200), `tiny` (1 GB, 2,000 x 2,000) or `small` (10 MB, 10 x 10) | `gb_per_s`, `server_cpu_s_per_gb`, `client_cpu_s_per_gb`, `job_time_p50_s` |
| `server-throughput` | 1 on 8 CPUs, 4 GiB buffer, tmpfs | 64 connections with 2 requests each send 1 MiB pushes, 2 KB pushes and 2.5 KB reads from the other CPUs; then the server has 4 CPUs. A C program that only exchanges the messages gives the roofline, so it needs `cc`. | `large_push_gb_per_s`, `small_pushes_per_s`, `small_reads_per_s`, `core_scaling` |
| `wide-shuffle` | 400 in one JVM; 2 processes for the reducer | Spark SQL rows into 20,000 partitions; 150 MiB in 600 x 2,000, also on 6 servers; one reducer of 100,000 maps and 2.5 GB | `mean_push_kb`, `server_cpu_s_per_gb`, `bytes_over_builtin`, `small_job_ratio`, `reducer_heap_mb`, `first_byte_s` |
| `largest-shuffle` | 6, then 3 | 200,000 maps x 50,000 partitions with 13 streams of 200 bytes for each map, during rolling restarts with `--upgrade`. Then three small dense shuffles, whose metadata is extrapolated. | `driver_heap_mb`, `reducer_heap_mb`, `first_byte_s`, `extrapolated_*` |
| `fan-out` | 20, then 1,000, small, in 5 JVMs | One client on 2 CPUs runs 150 applications at 15 MB/s. 5% of the servers stall for 60 s while the client has a quarter of its CPU time. Then a server crashes. CPU times omit the idle rate and the JIT compilers. | `max_sockets`, `client_cpu_ratio`, `server_cpu_ratio`, `recovery_s`, `repair_check_ratio` |
| `noisy-neighbor` | 4, small, for each variant | Small jobs run alone, then beside an aggressor that writes, rereads or both: 1 or 200 applications of another tenant, or one of their own. Each `*_p99_s` has both values. Then tenants of weights 3 and 1 saturate the disks. `--upgrade` adds a rolling restart. | `victim_added_p99_s`, `weight_error`, `total_throughput_ratio` |
| `hot-partition` | 20, small | 3 GB with 30% in one partition, against a uniform shuffle | `throughput_ratio`, `map_range_transfer_ratio` |
| `handover` | 1, 2 GiB buffer | A rolling restart with a full cache, while a read of the only copy starts every 10 ms | `max_read_s`, `disk_read_mb` |
| `recovery` | 1 | SIGKILL, then SIGTERM, of a server with 10 million blocks | `crash_recovery_s`, `planned_recovery_s` |
| `large-buffer` | 2 | One server's buffer is filled with shuffles of 100 MB. SIGTERM, then SIGKILL. | `flush_gb_per_s`, `planned_recovery_s`, `crash_recovery_s` |
| `repair` | 6 | One server dies with a third of a 4 GB shuffle. After the repair a second one dies, and the shuffle is read. | `detection_s`, `repair_gb_per_s` |
| `overflow` | 6, 128 MiB disks of 20 MiB/s | Three times the disks is written and read during rolling restarts, with SeaweedFS (`weed` on `PATH`), 30 ms of latency and 2% of 503s, and also on large disks. Half of the servers are then decommissioned. | `overflow_throughput_ratio`, `mean_get_kb`, `uploaded_bytes_ratio`, `leaked_objects` |
| `queries` | 6, 2 GiB buffers | Spark SQL with adaptive map-range reads, local reads, and rows of 128 MB. `--scale` multiplies the sizes. | `map_range_s_runs`, `local_read_s_runs`, `large_rows_s_runs` |
| `queries --suite tpch` or `tpcds` | The same | Spark's texts of the TPC's queries, on data from Trino's generators, alternate with the built-in shuffle and must give its rows. `--comet` compares times with Comet's local shuffle. `--fault upgrade,loss` instead checks the rows during upgrades, and after all servers are erased. These are not official TPC results. | `bytes_over_builtin`, `time_over_builtin`, `executor_cpu_s`, `time_over_comet_local` |
| `compare` | 3, 2 GiB buffers | Eight Spark jobs, or a `--suite`, alternate between one application for each shuffle. | `JOB_SHUFFLE_s_runs`, and likewise `_shuffle_mb`, `_spark_cpu_s`, `_server_cpu_s` |
| `faults` | 6, 32 MiB buffers | Seeded faults under load, with a recorded and checked history | `violations`, `faults_injected` |
| `overload` | 6, 32 MiB buffers, 6 MiB/s | Stops one or more domains during bursts that outpace the disks, and times the writes on the wire. After a power loss of several domains, it allows the loss error for blocks that only their memory had. | `overload_max_wire_redirect_s`, `overload_max_application_stall_s` |
| `control-plane` | simulated | 1,000 servers and 3,000 applications of `--tenants` against 3 real coordinators | `register_p99_s`, `coordinator_cores` |

`throughput` repeats its job until the servers' JIT compilers use under 5% of a run's CPU time, at most 40 times, and then
measures. `first_run_server_cpu_s_per_gb` and `warm_up_compiler_cpu_s` are the cost of new JVMs. It takes any other shape through `--size`, `--maps`, `--partitions`, `--jobs` and `--applications`. With TLS:

```sh
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=faro \
  -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out node.pem
bin/faro-bench throughput --node-option tls.trust-file=$PWD/node.pem \
  --node-option tls.certificate-file=$PWD/node.pem --node-option tls.key-file=$PWD/key.pem
```

### The job mix

| Property | Value |
|---|---|
| Arrivals | 0.5 jobs/s per server, at random times. The largest 2% are spread evenly. |
| Applications | 7.5 per server. They stay registered and take the jobs in turn. |
| Sizes | Log-normal (sigma 3.24), limited to 1/8 of a period's bytes. `top_percent_byte_share` reports the result. |
| Shape | 8 to 200 maps, twice as many partitions, Zipf exponent 0.8 |
| Extra attempts | 3% of maps fail halfway once, and 3% run twice. Their bytes differ from the committed attempt's. |
| Map stage | 4 to 30 s of idle compute time. Each map pushes every second and waits for the acknowledgement. |
| Reduce stage | Starts up to 8 s after the last commit, and lasts half as long as the map stage |
| Check | Every delivered byte is compared with its generator |

With `--read-delay`, jobs that are never read keep the writes going after the upgrade, until the measured jobs have ended. A delay of 300 s takes 30 minutes and 30 GB; `--restart-delay 90s` takes 35 minutes.
Spark jobs use Kryo and records of up to 1,000 bytes. On a standalone cluster, only the driver's CPU time is reported. With 400 servers the defaults give 3,000 applications and over 10,000 open map attempts.

`--fault` adds one fault during a wave: `crash` kills a server of another domain, `outage` also keeps it down for 60 s, `slow-server` pauses one for 0.9 s of each second for 30 s, and `leader` kills the leading coordinator. The percentiles then cover the jobs that overlap the fault.

### How fields are measured

| Field | Definition |
|---|---|
| `added_delay_p99_s` | Over the runs that overlap the upgrade: run time minus that of the same job's last undisturbed run |
| `added_delay_p99_s_by_bytes` | The delay that the runs with 99% of the bytes do not exceed. Other suffixes select jobs by size. |
| `noise_p99_s`, `noise_p99_s_by_bytes` | The same differences between the two undisturbed periods |
| `delay_over_best_p99_s` | Like `added_delay_p99_s`, against each job's shortest run, so a slow reference gains nothing. `upgrade-merge --other-run FILE` adds the runs of another recording. |
| `pooled_added_delay_p99_s`, `pooled_noise_p99_s` | The same over several runs, from `upgrade-merge FILE --pooled-run FILE ...`. One stall delays dozens of jobs, so the p99 of a single short upgrade varies widely. |
| `offered_load_ratio` | The bytes that servers received over the stated load and its copies: the lower of the undisturbed time, and that with the upgrade. Below 0.95 the timings are void, and the field `void` says why. |
| `undisturbed_job_mean_s` | The mean run time in the undisturbed periods, less `--read-delay` |
| `backlog_growth_s_per_min` | The least-squares slope of the delay over each job's shortest run, by arrival time |
| `served_bytes_ratio` | The block bytes that servers sent, headers included, over the bytes that reducers received |
| `cache_hit_ratio`, `disk_read_mb_per_s_per_server`, `disk_written_mb_per_s_per_server`, `mean_dirty_fraction` | From heartbeats during the upgrade, or before it with the prefix `undisturbed_`. |
| `max_write_redirect_s` | The longest time from a push that failed, or had no server, until its blocks were saved |
| `max_read_wait_s` | The longest total time that one read waited for unavailable servers |
| `warm_up_max_write_redirect_s`, `warm_up_max_read_wait_s` | The same while every JVM is cold. `upgrade` and `split-storm` exclude that time from the two fields above. |
| `max_servers_per_group` | The most servers that acknowledged blocks of one partition group. `hot_groups` counts the excluded groups. |
| `reassignment_requests` | Requests at the coordinators other than heartbeats, lease renewals, their own replication and the scenario's own, plus drivers' requests other than lease renewals |
| `duplicates_stored` | Copies in the servers' indexes beyond those that the durability mode requires |
| `gb_per_s` | Payload over the time to write it, read it and flush what is still dirty. Median of the runs after the warm-up runs; `first_run_*` is the first of those. With a local cluster and the client engine, an untimed pause of 1 s after each run lets the servers remove its files. |
| `read_gb_per_s` | Payload over the duration of the reduce stage. Client engine only. |
| `deletion_s` | From the request to delete the last run's shuffles until the servers store at most 100 MB |
| `server_heap_mb`, `client_heap_mb` | The live heap of all servers, and of the load generator, while the last run's shuffles are stored |
| `flush_gb_per_s` | Dirty bytes at SIGTERM over the time until the process has exited |
| `repair_gb_per_s` | Bytes that the remaining servers receive, over the time for which any reports under-replicated bytes |
| `server_cpu_s_per_gb` | User and system time of all server processes over that time, per GB of payload |
| `client_cpu_s_per_gb` | The same for the load generator, checking included |
| `recomputed_maps` | Counted by Spark. The client engine never recomputes: lost data fails the job. |
