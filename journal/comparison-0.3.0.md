# Version 0.3.0 beside Celeborn

## Problem

The target is twice Celeborn's speed or the built-in shuffle's time, with a third of Celeborn's server CPU time. No run of this version existed, and the jobs of earlier comparisons were not in the repository.
`faro-bench compare` now has them. It keeps one application for each shuffle, because a new one for each run would mostly measure the JIT compiler. [The manual](../docs/comparison.md) has the method and the medians.

## What the gaps are

**Joins: wrong guess.** After two warm-up runs, the joins took 1.14 to 1.18 times the built-in shuffle's time, and I expected a cost in the column encoding or the hot partition. In a series of eight runs, Faro was faster from the fourth on:
10.2, 5.3, 3.8, 3.1, 3.1, 2.6, 2.5, 2.4 s against 7.1, 3.5, 3.2, 3.2, 3.4, 2.8, 2.8, 2.7 s. The gap is compilation, in executors and servers. The final runs therefore have three warm-up runs, and the manual names the cold figure too.

**New executors: not fixed.** In the first three joins, an executor's C2 compilations lasted 49 s with Faro and 24 s without. No method dominates: `io.faro.spark` has 8.9 s, `io.faro.client` 8.7 s and the relocated libraries 5.4 s.
For an application's first shuffle, the task threads use equal CPU time, and compilers are about 70% of the difference. The servers' remedy, [inlining boundaries](server-jit-cost.md), needs JVM options, which a plugin cannot set.

**Large blocks: not fixed.** Spark's CPU time is equal. The difference is the servers' 2 CPU-s/GB for two copies, on the same cores.

**70,000 partitions** are now faster than the built-in shuffle.

## Every run

Entries are seconds/Spark CPU-s/server CPU-s. The machine's load average was 70 to 170; the 8 cores had priority, but shared caches, memory bandwidth and the disk. Memory was ample, and was not limited to equal amounts.
Faro had the further read-ahead ranges that [were then removed](partition-read-ahead.md). Spark's renumbering of partitions rarely lets them apply.

With [consolidated writes](server-throughput.md#fewer-system-calls):

| Job | Shuffle | Warm-up runs | Measured runs |
|---|---|---|---|
| `sort` | builtin | 8.52/48.0, 4.67/24.8, 4.63/24.2 | 4.04/22.3, 4.27/22.3, 4.23/23.0 |
| `sort` | faro | 10.1/55.5/7.28, 4.88/26.5/3.20, 4.61/24.9/2.35 | 3.36/17.9/2.92, 3.76/17.6/2.44, 3.39/17.5/3.09 |
| `sort` | celeborn | 14.8/65.1/25.45, 5.94/28.7/11.50, 5.27/24.9/6.97 | 4.65/22.1/4.68, 4.49/22.3/3.77, 4.46/23.0/4.14 |
| `skewed_join` | builtin | 4.91/28.5, 3.05/17.9, 2.92/17.4 | 2.65/14.9, 3.28/17.8, 3.01/16.4 |
| `skewed_join` | faro | 4.95/25.4/6.61, 3.69/19.4/6.12, 3.08/14.3/3.78 | 2.81/13.4/3.87, 2.62/12.7/2.71, 2.57/12.8/2.51 |
| `skewed_join` | celeborn | 6.09/29.5/8.91, 4.9/23.3/7.57, 4.31/18.0/6.58 | 4.84/17.5/7.02, 5.5/20.0/9.45, 4.05/16.5/6.19 |
| `broadcast_join` | builtin | 2.84/14.8, 2.53/13.4, 2.35/13.1 | 2.35/12.9, 2.4/13.2, 2.28/13.2 |
| `broadcast_join` | faro | 2.82/12.1/2.34, 2.25/10.3/2.61, 2.27/10.5/1.94 | 2.24/10.4/1.97, 2.07/10.1/1.99, 2.06/9.8/2.08 |
| `broadcast_join` | celeborn | 3.63/13.4/6.10, 3.46/13.2/7.48, 3.23/12.7/5.79 | 3.14/12.1/6.28, 3.23/12.2/5.88, 2.97/11.8/5.45 |
| `large_blocks` | builtin | 1.77/12.6, 1.12/7.9, 1.04/6.0 | 0.952/5.5, 0.96/5.5, 0.861/5.4 |
| `large_blocks` | faro | 2.09/11.8/2.36, 1.3/6.4/2.13, 1.33/5.7/2.03 | 1.27/5.6/2.00, 1.3/6.4/1.82, 1.28/5.8/2.15 |
| `large_blocks` | celeborn | 2.51/13.4/4.52, 2.03/8.1/5.11, 1.84/6.9/4.57 | 1.76/6.0/4.76, 1.66/5.9/4.19, 1.79/6.5/4.67 |
| `job_mix` | builtin | 0.449/43.8, 0.406/34.3, 0.256/27.4 | 0.314/30.5, 0.283/29.2, 0.25/27.5 |
| `job_mix` | faro | 0.583/40.5/4.41, 0.288/27.4/4.20, 0.246/24.9/3.24 | 0.263/25.7/3.12, 0.27/25.0/3.54, 0.236/21.3/3.25 |
| `job_mix` | celeborn | 4.14/53.5/16.24, 3.17/46.3/13.81, 3.01/40.8/13.73 | 2.66/37.5/10.54, 2.65/38.6/11.79, 2.68/36.0/13.15 |
| `first_shuffle` | builtin |  | 1.97/10.4, 1.99/11.2, 2.09/12.7 |
| `first_shuffle` | faro |  | 2.57/13.7/0.38, 2.67/13.6/0.25, 2.44/12.6/0.25 |
| `first_shuffle` | celeborn |  | 4.28/21.3/0.50, 4.3/21.0/0.73, 3.95/18.7/1.17 |
| `tiny_blocks` | builtin | 32/200.8 | 25.4/137.9, 25.9/137.5, 26.8/144.5 |
| `tiny_blocks` | faro | 13.2/73.7/15.77 | 7.71/39.9/8.62, 6.46/30.4/6.42, 6.25/32.3/5.75 |
| `tiny_blocks` | celeborn | 28.3/129.9/54.15 | 16.3/65.1/27.95, 15/54.1/21.46, 14.6/60.1/19.74 |
| `many_partitions` | builtin | 4.98/21.7 | 2.89/11.5, 2.82/11.7, 3.04/10.8 |
| `many_partitions` | faro | 3.91/17.7/6.32 | 1.98/7.7/2.70, 1.23/5.9/1.81, 1.3/4.4/1.43 |
| `many_partitions` | celeborn | 29.7/54.9/59.41 | 28.6/45.6/53.71, 30/42.3/60.00, 27.4/39.3/48.32 |

An earlier trial, at the commit that added the scenario:

| Job | Shuffle | Warm-up runs | Measured runs |
|---|---|---|---|
| `sort` | builtin | 7.77/47.4, 5.11/29.4 | 3.94/23.1 |
| `sort` | faro | 9.83/56.3/7.22, 5.53/31.5/3.89 | 4.55/26.2/2.38 |
| `sort` | celeborn | 14.6/67.4/23.85, 6.59/31.1/14.40 | 5.14/27.0/7.22 |
| `skewed_join` | builtin | 5.2/33.5, 3.21/20.0 | 2.97/18.4 |
| `skewed_join` | faro | 6.15/33.1/9.28, 3.97/20.7/5.93 | 3.5/17.9/5.78 |
| `skewed_join` | celeborn | 6.53/33.0/9.26, 5.23/23.6/9.94 | 4.87/21.7/9.85 |
| `broadcast_join` | builtin | 2.68/15.6, 2.37/14.3 | 2.36/13.5 |
| `broadcast_join` | faro | 4.18/14.5/3.23, 2.66/12.5/3.18 | 2.69/12.4/3.13 |
| `broadcast_join` | celeborn | 5.38/18.9/6.81, 3.48/13.7/5.86 | 3.53/13.8/6.48 |
| `large_blocks` | builtin | 1.76/12.2, 1.18/7.7 | 0.991/6.6 |
| `large_blocks` | faro | 2.44/13.1/3.15, 1.55/7.5/2.25 | 1.46/6.5/2.08 |
| `large_blocks` | celeborn | 2.81/13.6/5.58, 1.93/7.5/4.89 | 2.2/7.3/7.07 |
| `tiny_blocks` | builtin | 28.6/167.1, 27.8/153.6 | 27.9/148.8 |
| `tiny_blocks` | faro | 9.35/51.6/5.66, 8.9/43.0/5.80 | 6.07/29.9/4.30 |
| `tiny_blocks` | celeborn | 15.6/69.1/18.87, 16.6/62.4/20.82 | 13.9/53.3/17.78 |
| `many_partitions` | builtin | 2.88/12.9, 3.07/11.5 | 2.54/10.4 |
| `many_partitions` | faro | 1.43/6.3/1.81, 1.13/4.3/1.07 | 1.09/3.7/0.99 |
| `many_partitions` | celeborn | 28.1/48.6/61.40, 25.3/42.9/50.16 | 26.3/44.6/49.19 |
| `job_mix` | builtin | 0.623/43.3, 0.258/31.1 | 0.209/26.4 |
| `job_mix` | faro | 0.321/36.6/4.96, 0.203/25.3/3.38 | 0.211/25.1/3.73 |
| `job_mix` | celeborn | 3.25/54.1/11.57, 2.44/39.6/10.51 | 2.99/39.3/10.85 |
| `first_shuffle` | builtin |  | 2.03/11.4 |
| `first_shuffle` | faro |  | 2.43/13.3/0.25 |
| `first_shuffle` | celeborn |  | 3.42/18.4/0.37 |

TPC-H, at that commit. A fourth application, with the plugin of 0.2.1, failed every query, because the benchmark's classes of 0.3.0 preceded it on the class path. That is fixed.

| Job | Shuffle | Warm-up runs | Measured runs |
|---|---|---|---|
| `suite` | builtin | 37.7/197.3 | 35.9/176.8, 34.9/174.8, 34.7/179.8 |
| `suite` | faro | 45.5/245.9/9.28 | 35.4/173.9/4.23, 33.2/167.7/3.91, 34.3/163.1/3.67 |
| `suite` | celeborn | 60.5/251.6/68.23 | 43.2/177.3/28.91, 42.1/187.7/17.52, 43.6/174.1/19.45 |

TPC-H beside 0.2.1, with its own servers, and with consolidated writes in 0.3.0. Version 0.2.1 wrote 562 MB. The first run of 0.3.0 takes 10% more CPU time; later ones are within the noise.

| Shuffle | Warm-up run | Measured runs |
|---|---|---|
| Built-in | 36.6/177.4 | 37.5/180.4, 32.6/160.3, 34.9/167.8 |
| 0.3.0 | 49.7/244.8/9.98 | 37.4/182.2/4.91, 35.6/172.2/4.23, 34.3/161.0/3.66 |
| 0.2.1 | 44.5/222.0/10.06 | 38.7/179.8/6.33, 34.6/168.3/4.83, 32.2/164.9/3.81 |

TPC-H with Comet, at the commit that added the scenario. `builtin` is Comet's local shuffle.

| Job | Shuffle | Warm-up runs | Measured runs |
|---|---|---|---|
| `suite` | builtin | 18.3/76.7, 15.9/57.2 | 12.1/45.9, 13.3/47.5, 11.2/42.3 |
| `suite` | faro | 24.6/118.4/8.87, 15.3/62.5/4.58 | 12.8/51.0/3.94, 15.5/57.8/3.25, 13.6/54.6/2.84 |
| `suite` | celeborn | 54.7/223.4/67.58, 39.7/147.4/31.63 | 35.6/137.0/17.28, 34.9/136.6/19.22, 34.7/133.5/19.47 |

Celeborn was hardly faster with Comet than without, so I suspected that Comet was off. The event logs of a second run, of q1, q3, q5, q6 and q9, have native scans, filters, projections and broadcast joins, but no native aggregation.
`plain` is Celeborn's own manager with `spark.comet.shuffle.enabled=false`. On these five queries, Faro takes 1.23 times as long as Comet's local shuffle, which misses the target of 1.15.

| Job | Shuffle | Warm-up runs | Measured runs |
|---|---|---|---|
| `suite` | builtin | 7.08/31.6, 4.12/17.2 | 3.52/14.0, 3.42/12.5 |
| `suite` | faro | 10.8/51.4/3.83, 4.98/20.8/1.63 | 4.32/18.0/1.47, 4.21/17.6/1.64 |
| `suite` | celeborn | 21.1/89.6/22.90, 9.82/39.5/8.77 | 8.52/30.6/8.46, 8.39/30.2/4.73 |
| `suite` | plain | 19.5/91.9, 9.09/33.7 | 7.46/26.2, 7.57/26.2 |

## Settings

Faro ran with its defaults, and Celeborn with `spark.sql.adaptive.localShuffleReader.enabled=false`, as its manual recommends.

| Celeborn option, after `celeborn.` | Value |
|---|---|
| `client.push.replicate.enabled`, `client.{push,fetch}.excludeWorkerOnFailure.enabled`, `client.spark.push.dynamicWriteMode.enabled`, `client.shuffle.dynamicResourceEnabled` | `true` |
| `client.spark.shuffle.fallback.policy` | `NEVER` |
| `client.push.limit.inFlight.sleepInterval`, `client.push.takeTaskWaitInterval` | 2ms |
| `client.push.revive.interval`, `client.shuffle.batchHandleChangePartition.interval` | 20ms |
| `client.reserveSlots.retryWait`; `data.io.retryWait`, `client.registerShuffle.retryWait` | 100ms; 200ms |
| `client.shuffle.batchHandleCommitPartition.interval`, `client.shuffle.expired.checkInterval` | 500ms |
| `client.application.heartbeatInterval`, `replicate.push.timeoutCheck.interval`, `worker.replicate.fastFail.duration` | 1s |
| `client.excludedWorker.expireTimeout`, `client.fetch.excludedWorker.expireTimeout`; `worker.heartbeat.timeout` | 5s; 20s |
| `{data,rpc_app,replicate}.io.maxRetries`; `client.{reserveSlots,push.revive}.maxRetries` | 1; 10 |
| `client.registerShuffle.maxRetries`; `client.fetch.maxRetriesForEachReplica` | 30; 300 |

| As configured here | Faro | Celeborn | Built-in |
|---|---|---|---|
| An acknowledged push is | In memory on two servers | In memory on two workers | No push |
| A finished map stage is | The same, with write-behind to disk | In the page cache of two workers | In the executor's page cache, one copy |
| End-to-end checksum and completeness check | On | Off, the default | No check on a normal read |
| Authentication | On | Off, the default | Off, the default |

## Further features

From the source and documentation of Celeborn `568a3a663e` and Uniffle `7aac828c1`, not from tests.

| | Faro | Celeborn | Uniffle |
|---|---|---|---|
| Leaving a server | The writer picks the next one itself | The writer asks the driver | Optional. The writer asks the driver, which asks a coordinator. |
| Fallback to Spark's built-in shuffle | For each shuffle, by default | For each shuffle, by default | Optional, when the application starts |
| Control plane | Raft | One master, or Raft | Independent coordinators |
| Quotas | Bytes per tenant and application, applications per tenant | Bytes and files per cluster, tenant and user | Applications per user |
