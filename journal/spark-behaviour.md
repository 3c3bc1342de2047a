# The Spark plugin's rules and thresholds in 0.3.0

These are the details behind [the manual's page](../docs/spark.md). The reasons are in the entries on [columns](spark-columns.md), [the memory overhead](bug-spark-memory-overhead.md),
[the seal](spark-seal.md), [the replay of spills](spark-spill-replay.md) and [the fallback](spark-fallback.md).

## Set-up

The tests use Spark 3.5.9 and 4.3.0, PySpark 3.5 and 4.1, and Java 17. A second copy of the jar in `--jars` is harmless, also with `userClassPathFirst`. A relative `spark.faro.credential-file` starts at the driver's working directory. The driver also requires:

| Setting | Value |
|---|---|
| `spark.shuffle.push.enabled`, `spark.shuffle.useOldFetchProtocol` | `false` (the default) |
| `spark.storage.decommission.shuffleBlocks.enabled` | `false`, with storage decommissioning |
| `spark.shuffle.service.removeShuffle` | `false`, with the external shuffle service |

## Encoding

`spark.shuffle.compress`, `spark.io.compression.codec` and `spark.io.encryption.enabled` apply to chunks of up to 128 KiB.
Before compression, a chunk of SQL rows becomes columns, with byte planes, deltas and dictionaries. That [saves](spark-columns.md) about two thirds of TPC-H's bytes, and less of text or nested values.
A map also compresses one chunk in 64 as rows, and keeps rows unless columns save a tenth.

Metrics count all reads as remote.

## Memory

| Use | Size per task | Accounted in |
|---|---|---|
| Serialized records | 64 KiB per partition, from 1 MiB to 1 GiB, or what Spark grants. With Java serialization a byte counts eight times, because the streams retain their objects. | Execution memory |
| Serialization streams, if records are not relocatable | 4 KiB per partition with Java serialization, otherwise 64 KiB; fewer streams if Spark grants less | Execution memory |
| Blocks before they are saved | Up to `spark.faro.write.buffer-size` (32 MiB). All tasks of an executor share `spark.faro.write.total-buffer-size`. | Direct memory |
| The block index of a read | About 100 bytes per map and partition, in batches of at most 262,144 such pairs or about a sixteenth of the task's memory | Execution memory |
| Small, consecutive partitions that are read ahead, as after `coalesce` | 1 MiB per input shuffle | Execution memory |
| Prefetched blocks | Up to `spark.faro.read.buffer-size` per input shuffle. All tasks of an executor share `spark.faro.read.total-buffer-size`. | Direct memory |
| Blocks that arrive early, in a shuffle that has fallen back | Up to 16 MiB per input shuffle | Heap that Spark does not account |

On an executor, each of the two totals defaults to a quarter of the memory overhead that remains after 240 MiB and 5% of the heap for the JVM: at least 16 MiB, and at most the [client's default](../docs/configuration.md).
`read.buffer-size` defaults to one core's part of its total, from 4 to 24 MiB. More `spark.executor.memoryOverhead` thus [speeds up](bug-spark-memory-overhead.md) executors with many cores and a small heap.
The plugin does not see the overhead of a resource profile. Explicit totals must also fit in `-XX:MaxDirectMemorySize`, which defaults to the heap size.

The driver holds about 350 bytes per map more than with the built-in shuffle, and about 50 for each of a map's spills, up to 16 KiB.

## Losses

The blocks of a superseded map attempt are freed once the earlier attempts of the stages that read it have ended.

After the first loss, the driver searches all shuffles of the failed stage, so that one stage retry covers all lost maps. Searches of concurrent jobs
share a wait of 10 s for servers that are down, and end after at most 60 s. They read only indexes, so a corrupt block is found by the task that fetches it.
If a stage finds another loss in the last of its `spark.stage.maxConsecutiveAttempts` (3 or more), all maps of that shuffle run again, and the stage gets
one more attempt for each such shuffle. Barrier stages and stages that Spark knows to be indeterminate always rerun entirely.

The plugin interleaves the partition numbers, which spreads the running reducers over the servers. Server logs and `DataLossException` use the stored numbers; a fetch failure names both.

Floating-point sums, lists and ties depend on the order of the input and on where a task spills. So a reducer gets its input in the order of the maps, and a recomputed map gets the
same grants of execution memory as its lost attempt. It waits up to 30 s to reserve that attempt's peak; a retry waits up to 10 minutes, and evicts cached blocks. After 5 idle seconds, it lends the unused part to tasks that wait for memory. Barrier tasks reserve nothing.

Intact caches and checkpoints of a lost nondeterministic shuffle stay usable, unless a map's retry evicts a cache that is only in memory.

A fallback reads each map's output once more to compute its digest. Otherwise the digest has a measurable [cost](spark-java-streams.md) only with Java serialization.

## False changes

A deterministic map can differ from its seal if:

- records contain a hash table whose order differs between JVMs. Java serialization accepts any order of a `java.util.HashMap`, `HashSet` or `Hashtable`, and of Scala's immutable
  `HashMap` and `HashSet`. Kryo does so for these and `ConcurrentHashMap` if all keys are enums;
- equal records have other bytes. Under Kryo, that includes a record whose equal strings or objects were one instance before its input was checkpointed or cached, unless `spark.kryo.referenceTracking=false`.
  In PySpark, it includes instances of a class that is defined inside a task;
- records come in another order, with a serializer other than Java's whose records are not relocatable, or a PySpark serializer that does not write plain pickles.

The order of a Python dict counts.

## Fallback

The driver decides where to store a shuffle when its map stage starts. It selects Spark's built-in shuffle if:

- the application is not registered, or its [token is refused](../docs/security.md#rotation);
- its lease renewal is more than 5 s overdue, and no server has accepted a map's blocks for 5 s;
- no server is serving;
- the disks are full, or the application or its tenant is over its quota.

A shuffle that a map has finished in, or that the job has read, moves only after `spark.faro.write.timeout`.

When an executor is lost, Spark recomputes its part of a built-in shuffle. A reader that finds lost files checks the other executors too. With `spark.faro.digest=false`, each stage attempt may find just one, so the extra attempts apply.

## Requested collections

Spark deletes a shuffle only after a garbage collection on the driver, which can take 30 minutes. So that a Thrift or Connect server
does not fill its quota, the plugin requests one at the start or end of a SQL query, when recent queries' shuffles exceed a tenth of the quota. While the disks are full or the application is over its quota, it requests one at most every 10 s.
These pauses take at most 1% of the time, or 5% and one second once half of the quota is used or the disks are full.
`-XX:+DisableExplicitGC` on the driver turns this off, as it does Spark's periodic collection.

## UI

The tab appears with the first shuffle, lacks the waits by server, and is not in the history server. The metrics of bytes and waits come with the lease, some seconds late.

## Comet

Comet writes a map's output to a local file, which the task pushes and deletes; Faro stores the batches as they are. The digest ignores the order of rows, batches, dictionaries and compression.
Comet's cache needs an explicit serializer because Comet recognizes only its own shuffle managers by name. With `spark.comet.shuffle.enabled=false`, `FaroShuffleManager` runs Comet's scans and stores rows.

`bin/faro-bench queries --suite tpcds --comet --scale 0.1 --fault upgrade,loss` checks the results under faults.
