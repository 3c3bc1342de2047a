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
