# The quota counts committed bytes

**Problem.** The leader inferred what clients had written from what servers stored ([bug-repair-quota.md](bug-repair-quota.md)). That took 515 lines, a global lock on each push, sizes for each pair of shuffle and server, and log writes after each loss.
It was still too high after some faults, which failed jobs that were within their quota.

| Option | Why not |
|---|---|
| Servers count only what clients pushed to them | The origin is lost at each restart, unless the disk format records it for each block. A fleet that decommissioning has replaced would report nothing. |
| The leader adds up the servers' pushes | The sums need the log, count retries and hedges, and cannot follow a deletion of some attempts. |
| The servers' totals alone, with slack | No figure that a user can predict. |
| **The driver reports its committed bytes with each renewal** | Chosen. It knows every commit and deletion, and a new leader needs no state. |

A client counts its own commits, so a program with one client is unchanged. The Spark plugin records successful maps from its listener events. These lack the 24 bytes of each block's header.

A driver can report too little: it may be of 0.2.1, or hostile, and attempts that are running or have failed are not committed. So the servers' totals are a second limit.

**A wrong guess: 1.5 times the quota.** I assumed that a repair adds at most a third copy. When a second rack joins, both holders copy their blocks to it at once, and 16 MB became 32 MB, which put an application with a quota of 20 MiB over it.
The limit is therefore twice the quota. Twice the default quota would be every disk, so there it stays at 1.5 times: an application that has three quarters of the fleet is refused, whatever the cause.

**What it costs.** An application whose driver reports nothing can store up to twice as much as before. While a leader of 0.2.1 leads servers of 0.3.0, it gets no sizes of shuffles, and charges all stored bytes, as it did for servers of 0.2.0.

**Tests.** `RepairQuotaTest` and `TenantIT` are unchanged. `CommittedBytesTest` and `countsTheCommitsOfExecutorsTowardsTheQuota` are new. In `ApplicationsTest`, `surplusCopyDoesNotCountIfItsServerRestartsBeforeReportingIt` and `copyOfAServerThatFailsTogetherWithTheLeaderCounts` were expected failures, and pass with a driver that reports.

**Replaced tests.** `ByteOriginsTest` and 25 tests of `ApplicationsTest` gave the leader sequences of pushed, copied and recovered bytes, and checked what it inferred. Those fields and the inference are gone.
What they protected, that the usage equals the written bytes through faults, deletions and elections, is what `RepairQuotaTest` checks on the real servers and client.
New tests cover both limits, a dead server's return, and a returning server's deleted shuffles.

## The limit on the servers in 0.3.0

`application-quota` defaults to half of the fleet's disk space, which includes dead servers and failed disks until they are removed or drained. An [object store](../docs/object-store.md#operation) raises it.

Servers also store running attempts and surplus copies. Those that are running may store twice a quota, or 1.5 times that default. Only this limit applies to a driver that reports nothing: one of 0.2.1, or a Java engine that does not call [`recordCommit`](../docs/java-client.md).
