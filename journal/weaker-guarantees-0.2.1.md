# Statements of 0.2.0 that 0.2.1 words more weakly

No guarantee may be weaker than at `5005d26`, unless the old statement is impossible. A model read every change of `docs/` and the READMEs from `5005d26` to `f390213`, and the journal file behind each.
The verdicts come from reading. Ids such as P28 are those of the testers' list of promises. This supersedes the tables in the [first](changed-tests-0.2.1.md) and [second](changed-tests-0.2.1-part-2.md) check of the tests.

## The old statement is impossible

| Promise | Today | Proof |
|---|---|---|
| B9, P26 | Without a leader, a real loss gives `DataUnavailableException`. | [Only a leader knows](loss-error-limits.md#no-leader) whether a new server has the blocks. |
| P28 | A removed server counts as a possible holder until it has stopped. | It [can have the only copy](bug-removed-server-takes-writes.md), so a loss error would break P29. |
| P27 | Two pages no longer say that a loss always precedes the first byte. | [A partition can exceed the reader's memory](loss-error-limits.md#a-loss-during-a-read). |
| P114 | A search's timeout does not bound the wait for available servers. | [A slow holder](loss-error-limits.md#the-timeout-of-a-search) makes the result late or false. |
| P16 | A pause of the client's process does not count towards 120 s. | A paused process cannot end a read. |
| P9, P127 | A lease outlasts its timeout while a server is absent. | [A dead driver and a job behind a partition](bug-lease-behind-partition.md) look the same. |
| P35 | A start without a leader refuses writes for 1 to 5 s. | Until an answer or a timeout, [a removed server sees what a member sees](bug-removed-server-takes-writes.md). |
| P46, P94 | A server with only foreign directories does not exit. | It [cannot tell them from a wrong `coordinators` option](storage-contradictions.md). |
| P47 | An unmounted disk also looks erased if the server's previous process ran 0.1.0. | [Two histories leave the same state](bug-covered-directory.md). |
| P55, P61 | A replaced host of an earlier version can take its name back, and an undetected restore can repeat a server id. | [For names](bug-name-taken-back.md), and [for ids](bug-reissued-ids.md) |
| P20 | Redirects go first only up to a quarter of the buffer. | [A server cannot verify a redirect](bug-false-redirects.md), and P20 also promises equal shares. |
| P30, P158 | Runs, connections and pending requests are also limited by the heap. | The old limits exceed any heap, for [runs](bug-metadata-heap.md), [requests](bug-session-memory.md) and [handshakes](bug-unauthenticated-connections.md). |
| P147 | A server that is cut off from a working leader enforces no quota. | It cannot learn the usage, so it would [refuse an application that is below its quota](bug-outdated-quota-refusal.md). |
| P78, P80 | A wave waits for every delayed `disk` read, and for a hung disk. | Otherwise [that read fails](bug-wait-report.md), or [the server cannot exit](bug-wave-with-hung-disk.md). |
| P89 | A Spark driver and its executors need the same jar. | [An executor of 0.2.0 would give wrong answers](bug-spark-mixed-jars.md). |
| P83, P170 | A rollback during a wave fails under a leader before 0.2.1, and an earlier chart does not check the server count. | The released code does that. [This version's leader does not](bug-rollback-during-wave.md). |
| P97 | A drain is refused under a lock. | [A moved run](bug-drain-under-lock.md) would undo the flush that the lock confirms (P86). |
| P166 | A missed rollback overrides `target-version`. | They are two orders for one start, and [the upgrade writes the same file](bug-boot-confirms-rejected-version.md). |
| P167 | A version that has served is left only with the coordinators' consent. | [It contradicts `finalize`](upgrade-open-questions.md#a-version-that-has-served-is-left-only-with-the-coordinators-consent). |
| P105 | The checker can excuse large reads from saturated disks. | [The disks need 8 s](bug-overload-tests.md) for that burst. |
| P125 | A corrupt block is found only by the task that fetches it, so one retry may not cover all. | [Finding it takes a read of the whole shuffle](bug-spark-corrupt-maps.md), which need not fit in the search's 60 s. |
| P129 | After a change, a plan with an old broadcast, checkpoint, skipped partition or removed join fails, as does a new query that embeds the shuffle again. | [Spark keeps the value](spark-promises-0.2.1.md), and [calls the plugin no more](bug-spark-new-queries-after-change.md). |
| P129 | After a change, jobs fail if a PySpark `count` of the shuffle has returned 0. | [`sortByKey` runs the same job](bug-spark-sort-of-empty-rdd.md), and then returns its input unsorted. |
| P129 | A complete cache is dropped, and an unfinished iterator fails a later one. | [The cache gave wrong answers](bug-spark-rollback-lineage.md), and [a job does not name its iterator](bug-spark-digest-gaps.md). |
| P130 | Sums that spilled at other points, reordered Python dicts, and reordered records in an unknown format count as changed. | [A digest that accepts them](bug-spark-false-changes.md) accepts a wrong answer. |
| P135 | A referenced Dataset keeps its shuffles. | [A recomputation can give other rows](spark-promises-0.2.1.md), against P118. |

## No proof: the old statement stands, and the miss is a known issue

| Promise | Miss | Attempt |
|---|---|---|
| P129 | A new job that contains no old result fails on an embedded shuffle. Some top-k sorts, large PySpark functions and PySpark counts count as embedded. | [Three gave wrong answers](bug-spark-new-queries-after-change.md). |
| P129 | After a change, jobs fail if `takeSample` has read the shuffle. So does a DataFrame from `toDF` or `read.json`, even if its schema was inferred after the change. | Accepting all of them gave wrong answers, for [samples](bug-spark-take-sample.md) and [schemas](bug-spark-inferred-schema.md). |
| P129 | A running map stage of another job fails when its cache is dropped. In 0.2.0 it ran again. | [None](bug-spark-dropped-cache-fails-job.md) |
| P130 | Hash tables in another order, shared objects under Kryo and Python classes of a task count as changed. | [Kryo](bug-spark-false-changes.md), [Python](bug-spark-pickled-code.md) |
| P118 | In two cases, a join with an empty side reports errors that the built-in shuffle skips. | [The other cases are fixed](bug-spark-empty-join-side.md). |
| P124 | Without the digest, four lost executors can abort a stage with two inputs that have fallen back. | [Fixed with the digest](bug-spark-fallback-losses.md) |
| P14, P15 | Writes wait over 5 s at a full buffer in a burst of reads, or after a rack's loss at a round trip of 0.8 s. | [Burst](bug-group-commit-share.md), [rack](bug-rack-loss-with-latency.md) |
| P14, P21 | At a round trip above 250 ms to all servers, large writes wait far longer than 5 s, as in 0.2.0. | [None](bug-rack-loss-with-latency.md#the-send-limit) |
| B9, P26 | Between long waves, a read can miss the proof of a loss, and gets `DataUnavailableException`. | [None](bug-loss-during-waves.md) |
| P147, P148 | Usage is too low after some faults, and too high after a restart with unreported copies. | [One lowered the usage in a planned restart](bug-repair-quota.md). The proof there covers only rules on sizes. |
| P49 | A server that has inherited more groups than its heap allows does not repair the largest applications. | [It repairs the others](bug-full-heap-stops-all-repair.md). 0.2.0 exited. |
| P86 | `acquire` succeeds with a warning for a server that was already dead, which may be cut off and not flushed. | [Kept, so that a dead host can be rebooted](bug-acquire-without-flush.md). 0.2.0 gave no warning. |

Bugs that testers found after `f390213` are not in this table. They are in the README's [known issues](../README.md#known-issues).

`storage.md` had dropped the third of a disk's bandwidth that a backlog of reads leaves to disk acknowledgements. That [holds since the fix](bug-group-commit-share.md), and is stated again.

The other changes promise more, or describe a case on which 0.2.0 was silent. Among them are the waits of a new server for its id and of a removed node for its exit, and the refusal of an ambiguous engine id.

## The 14 contradictions of 0.2.0

| Ids | Subject | Settled by |
|---|---|---|
| P19, P131, P133 | Spark without coordinators | [A fix](bug-spark-coordinator-outage.md): shuffles stay in Faro. |
| P13, P91 | Failed jobs in the upgrades of 400 servers | [A fix](bug-open-files-collapse.md) of the probable cause, checked on [100 servers](cost-0.2.1.md#100-servers). The README says that 400 are unproven. |
| P27 | Loss before the first byte | [A proof](loss-error-limits.md#a-loss-during-a-read); all pages name the exception. |
| P128, P113 | Eviction and a leader change | [A fix](bug-eviction-after-failover.md) |
| P85 | A coordinator's changed configuration | `configuration.md` now has the step that `upgrading.md` had. The command still restarts only servers. |
| P46, P34, P94 | Directories of another cluster | [A proof](storage-contradictions.md); the three pages agree. |
| P47, P45 | Unmounted disks | [Two different cases](storage-contradictions.md), both in `storage.md` |
| P5 | A failed flush | [It waits for a disk or the peers](storage-contradictions.md), on both pages. |
| P34, P166 | Restart after exit code 2 | [A running supervisor must retry](upgrade-open-questions.md#contradictions-in-the-manual); `server.md` says so. |
| P9, P127 | Pushes and reads keep a lease | [A fix](bug-lease-behind-partition.md); all pages have the condition. |
| P30, P100 | One server with disk space | It takes one synced copy, as `operations.md` and `java-client.md` say. |
| P49, P54 | Repair when most servers are silent | [A fix](bug-majority-loss-starts-no-repair.md) |
| P25 | When a group splits | `comparison.md` says that it measured an earlier build. |
| P162 | Java versions | [Nodes and commands need 17 to 25](upgrade-open-questions.md#contradictions-in-the-manual), on every page. The plugin runs in Spark's JVM. |
