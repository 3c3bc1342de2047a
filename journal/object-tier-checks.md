# Independent checks of the object tier

The promises: an object is deleted only on proof, and none stays for ever; a failing store gives waiting or `DataUnavailableException`; a missing or damaged
object gives a named loss; a changed option gives no false loss. Every read below checked all its bytes.

## What broke

| Case | Result before | Change |
|---|---|---|
| `object-store.endpoint` is changed to another SeaweedFS with the same bucket name (real processes) | The preflight passed, the upgrade finished, and readers got the loss error for intact data. | The endpoint is part of the store's URI, so the preflight and the start refuse it while the server has references. |
| Some servers lack the option, and an uploader of `disk` blocks is removed (simulation) | An heir without a store answered complete: loss errors in 3 of 3 seeds, and the objects stayed for ever. | The cluster map has a hash of each server's store. Heirs are selected among the servers with the same one. |
| A holder of references has no peer with the option (simulation) | It stayed under-replicated, which blocks the waves that would add the option. | References go only to such peers. A holder that stays needs none, and one that leaves needs one. |
| A decommission among servers without the option (simulation) | It uploaded its blocks, and then could never finish. | It copies them. |
| A server with empty directories has its id, but not yet the feature level | It answered complete, although it may be an heir. Found by reading and shown in a storage test; 87 simulated starts with a partition or a hung disk gave no loss error. | It answers incomplete. |
| A peer has deleted an object whose attempts are all deleted | Runs on real processes without a damaged object logged up to three lost objects on a server. If the attempt ids are not consecutive, the critical alert stays. | An object whose first and last attempts are deleted does not count. |

Two other answers to the changed endpoint were rejected. A preflight that reads one referenced object misses restarts by Helm or systemd. A marker object in the bucket would
stay for ever, and its absence would turn an emptied bucket into an endless outage. The price of the chosen one: an endpoint can change only while a server has no references.

For a missing object with deleted attempts, dropping the reference was rejected: that also deletes the object, on the evidence of one answer.

## What held

| Check | Result |
|---|---|
| 503, a plain 404, truncated bodies and closed connections, for all requests and for 30% | Correct, or unavailable after `read.timeout`. |
| A wrong credential in the file, then the right one | Unavailable with the cause, then correct without a restart. No log has either secret. |
| Flipped bits in an object; an object of 0 bytes | A loss error with the partition and attempts. |
| A store that never answers, with 96 waiting reads | Other jobs took 0.2 to 0.4 s, and all the reads were correct afterwards. |
| 240 concurrent reads from servers with 128 MiB heaps | Correct. |
| 5 kills and 5 stops of four servers during `replicated` and `disk` jobs, with 10% of the store's responses dropped | Correct, and the bucket ended empty. |
| Simulated sequences of eight faults (erasure of one or all servers, replacement, removal, decommission, power loss, partitions, outages of the store and the coordinators) under continuous reads | No wrong answer, loss error or remaining object in 155 seeds. |
| A coordinator backup that lacks the application and a partitioned uploader, for 25 simulated minutes | Nothing was deleted. |

20 further seeds did not reach the end. In 9 the script had restarted a machine that it had destroyed. In 11 a `disk` write timed out before any fault, with a full buffer.
That recurred only with 64 KiB buffers and 48 KiB disks, where one block exceeds the quarter of the buffer that `DiskSet.isFull` assumes for a push; this is the likely cause, and is not proven.
After the changes above, with a corrected script and larger disks for the writes, these 20 seeds and 31 new ones pass.

On real processes, the preflight now refuses the changed endpoint. Reads were then correct through an upgrade, a decommission and an erased server, and the bucket ended empty.

## A copy of a cluster

A cluster that is restored from a copy of the coordinators' state has the original's id. With the same bucket and prefix, each cluster's heirs inherited the other's objects, and deleted
them when the leases of their applications expired. To the copy, that looks like a recovery after the loss of every server, in which the deletion is right.

| Option | Why not, or why |
|---|---|
| A new id at `recover` | Copied disks need no `recover`, and a real recovery would keep its objects for ever. |
| Delete only the objects of servers that this cluster has seen alive | Both clusters have seen a server that was removed before the copy. |
| A lease in the bucket for each server | Its timeout either delays the deletions after each lost server, or loses the data of a paused original. Idle servers would write for ever. |
| **An owner id in the key, and a probe for unknown ids** | Chosen. It adds no request while the ids are known. |

The owner id is random. Heartbeats pass it between the servers and the leader, and nothing stores it. So it survives while any one of these processes does, and no copy of disks has it.
An object with a known id is deleted at once. Any other is still served, but its deletion waits for a probe: the server writes an object among its own, and reads it every 5 minutes.
To another cluster, that server is a removed one or a namesake, so its next sweep deletes the probe. The deletion proceeds after 72 successful reads, which take 6 hours. No clocks are compared, and
an outage of the store does not count.

The owner id alone still lost data if the servers' disks were copied too. The copy uploaded blocks of a running application under its own id, the original's sweep freed its local runs for these objects,
and the copy deleted them when the lease expired there. So heartbeats also pass on the lowest id of an application that has registered or renewed with the cluster, and objects of older applications wait for the probe.
The first id that a leader issues was rejected as that bound, because it would delay every deletion of an application that outlives a restart of all nodes. Keeping local runs for objects of an unknown owner would have
needed the same rule in uploads, repair and decommissions.

What remains:

- An original that makes no sweep for 6 hours, while the copy reaches the store, cannot be told from a destroyed one.
- After the leader and all servers were down at once, the earlier objects are deleted 6 hours late. A restart of the probing server starts that time again.
- Each cluster still references the other's objects, and lists their applications as `(recovered)` until they expire.
- A snapshot of running machines copies the ids.

`ClusterCopyTest` simulates 6.5 hours of two clusters, a pause of 7 hours with a store outage of 2, and a recovery that ends with an empty bucket. `ClusterCopyIT` runs the first minute on real processes.
A build with a probe of 100 s ran the rest with SeaweedFS: all 29 objects stayed for 6 minutes, through a pause of 60 s, and the bucket was empty 116 s after the original's servers were killed.

## Replaced tests

| Test | Reason |
|---|---|
| `S3OptionsTest.normalizesTheUri`, two patterns of `MonitoringIT`, one message in `ObjectTierTest` | The URI includes the endpoint. |
| `ObjectTierTest.uploadsNothingBelowTheFeatureLevel` | It gives the store a cluster map before it expects a complete answer. |
| `StoreFixture.crash` | Each store gets its own allocator. An upload could allocate after the leak check, and its discarded task then failed the next store's check, in the sixth of six runs. Now 40 of 40 pass. |
| The expected failure `OverflowTest.clusterFromACopyOfTheCoordinatorsDeletesNoObjectOfTheOriginal` | It is now the first test of `ClusterCopyTest`, which runs longer and checks both directions. |
| `ObjectTierTest.openServer` | It gives the store an owner id, as a leader does. |
| `ObjectTierTest.readsAllPartitionsOfAnObjectWithOneRequestBesideItsIndex` | A planned restart keeps the index, so it expects one request instead of two. |
| `ObjectTierTest.failsReadsInsteadOfOmittingBlocksWhileTheStoreIsUnavailable` | It corrupts the saved index, so that its locate still needs the store. |
