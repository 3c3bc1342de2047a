# The Flink plugin

## Problem

Flink's shuffle interfaces create a partition's descriptor before its producer runs, and carry nothing from a task to the
master. Faro's readers need the commit, and a loss must be reported for all partitions at once. One jar has to serve
1.20 and 2.x, whose gates differ.

## A path from tasks to the master

| Option | Result |
|---|---|
| None: one group plan, `LocationHint.NONE`, and the handle in each descriptor | Not built. A reader can name only one partition in its exception, so six losses cost six restarts. It also loses the group plans, the quota by committed bytes and token renewal. |
| A second RPC service of Flink | Not built. It starts another actor system in each JVM, and its class loader sees only `org.apache.flink`. |
| A socket on the JobManager, like Flink's BLOB server (chosen) | One connection for each request: a commit for each producer, a handle for each TaskManager and shuffle, a loss report, a token. It has Flink's internal TLS, and a random key for each run of a job. |

Consumers make no request for commits. The master writes the commit into its own descriptor object, and Flink serializes that object for
consumers only after the producer has finished (`TaskDeploymentDescriptorFactory.getConsumedPartitionShuffleDescriptor`).
The handle stays out of the descriptor: a pointwise edge has one serialized descriptor group for each consumer, at up to 80 KB each.

A commit does not list the empty partitions. Every stream exists instead, which costs little, because the tasks of SQL and DataStream jobs write
a final watermark to every subpartition anyway.

## Channels

`InputChannel` can be extended only in Flink's package, and the channels differ: for a blocking result, 1.20 has one for each producer and subpartition, and
2.x has one for each producer, with ranges that differ by producer. The first plan was a stub class in Flink's package, and reflection for the ranges.
Instead, the plugin replaces its descriptors with `UnknownShuffleDescriptor`, lets the built-in factory create the gate, and takes only its channels.
No code depends on the version, apart from methods that later versions add.

## The seal is unnecessary

Source: `RestartPipelinedRegionFailoverStrategy.getRegionsToRestart` adds the producer of each untracked input, and then every consumer of every restarted
region, transitively. `getTasksNeedingRestart` leaves out only tasks that are still `CREATED`, so finished consumers run again. The strategy `full` restarts everything.
A finished sink's side effects repeat, as with the built-in shuffle.

Experiment (`restartsFinishedConsumersOfRecomputedRandomPartitions`, on 1.20.1 and 2.2.0): four producers send 200,000 ids to eight consumers at random.
Six consumers finish, all servers are erased, and the other two fail. After one restart, all eight have attempt number 1, and the count and checksum are exact.
A seal would have failed this job, so the plugin computes no digest.

The reader's failure waits until the master has searched all the job's shuffles and called `stopTrackingAndReleasePartitions`. With a limit of one restart,
a join that loses all eight partitions of its two inputs succeeds. That call does not release the partitions on the master, so the plugin deletes
a lost attempt when its producer registers again.

## Wrong guesses

- "The gate can synthesize `EndOfData` for every channel." The DataSet tasks of 1.20 never send it, and `AbstractReader.handleEvent` throws on it. The commit now says whether the producer sent it.
- A job with pipelined and blocking edges hung on 2.2.0, and the gate was suspected. It hung with the built-in shuffle too. It runs with `jobmanager.scheduler: Default` in the cluster's configuration; as a job's setting, that had no effect.
- The test with eleven outputs of one task failed only with the built-in shuffle, which needs 512 network buffers for each.
- The harness first took a failed job's cause from Flink's exception history, which was empty in a run on two cores. It now reads the job's result.

## Speed

These are the first measurements, which missed the target except for small blocks; [flink-speed.md](flink-speed.md) continues them. Flink 2.2.0 with two TaskManagers of 4 slots, and 3 Faro servers, all on the same 8 cores
of a busy machine. The built-in shuffle keeps one copy, in the page cache. The figures are job times of alternating runs of `throughput --engine flink`.

| Job | Built-in | Faro | Flink's CPU-s, built-in and Faro | Servers' CPU-s |
|---|---|---|---|---|
| 1 GB, 32 x 64 (medians of 3 jobs) | 1.74, 1.43, 1.57 s | 2.25, 2.04, 2.14 s | 8.7 to 11.0, 8.4 to 12.3 | 3.6 to 5.6, a quarter of it compiling |
| 10 MB, 10 x 10 (means of 15 jobs) | 0.27, 0.27, 0.35 s | 0.41, 0.34, 0.34 s | 1.3, 1.4 | 0.16 |
| 200 MB, 400 x 400 (one run of 2 jobs, with the first sort buffer) | 6.05, 6.42 s | 4.52, 5.12 s | 32 to 36, 23 to 27 | 3.1 to 3.5 |

Two guesses about the gap at 1 GB were wrong:

| Change | Median job time |
|---|---|
| A sort buffer of 64 KiB for each partition instead of 32 MiB, so that pushes overlap the task | 2.36 s before, 2.32 s after. Kept, because it takes 4 MiB of heap instead of 32. |
| Client buffers of 224 MiB instead of 64 | 2.25 s before, 2.33 s after. Not kept. |

Flink's processes use about the same CPU time with both shuffles, and both runs keep 6 to 7 of the 8 cores busy. The gap matches the servers' CPU time for two copies.
Servers on their own cores, the default shape of 5 GB, and SQL rows were not timed.

## Findings of an independent test

- **`JobShuffleContext` is not thread-safe.** `JobMaster.startJobExecution` gives it the JobMaster itself, not its RPC gateway, in 1.20.1, 2.2.0 and 2.3.0.
  A loss search therefore modified the partition tracker's `HashMap`s while the scheduler used them. This came from the source, and `JobContextsTest` shows the thread; no run was seen to fail from it.
  `JobContexts` reads the private field and takes the self gateway. Deferring the call to the next callback on the main thread cannot work, because none need precede the failover.
- **Direct memory.** With 8 slots and Flink's default 128 MiB, a union of 24 inputs and a task with 24 outputs each failed with `OutOfMemoryError`. The client's totals are soft: each writer and each read has a minimum.
  `TaskBuffers` limits how many of a task's writers hold memory, and loads the batches of many inputs one at a time into the heap.
  A limit on open reads was rejected, because a task that selects its inputs could wait for a gate that cannot open. The cost in speed for such tasks was not measured.
  Without the fix, only the job with many outputs fails in `FlinkMemoryIT`. The union failed with slow consumers (1 ms for every second row), and passes with the fix; `TaskBuffersTest` covers its mechanism.
- **Tokens.** A TaskManager found an application's job only through its cache of 128 handles, so a long task in a busy session could not renew its token. It now uses the descriptors that tasks hold.

These held: `DataStream.cache` across four jobs, cancellation, twelve concurrent jobs, and four jobs with four random or round-robin exchanges under ten faults (killed TaskManagers, two erased servers, all servers down).

## Not done

- Results do not survive a JobManager failover (`supportsBatchSnapshot`). That needs a new master to attach to a live application.
- The methods that 2.3 adds are declared from its source, but nothing ran on 2.0, 2.1 or 2.3, on YARN or Kubernetes, or in application mode.
- No test rotates a key under a Flink job.

## Changed tests

`ArchitectureTest` exempts `io.faro.client.engine` from the rule about clocks. Its two classes came from the Spark plugin unchanged in that respect, and never run in the simulation.
