# Each server id is issued once

**Problem.** In 0.2.1 the name was the identity, and the id a counter in the log. Empty directories inherited the id, so one id stood for several sets of disks, and
`SuccessionCheck` guessed from map versions, addresses and stop tokens which one was asking. Two faults had no fix in that design: a replaced host
[took its name back](bug-name-taken-back.md) after `recover`, and a rolled back log [issued an id twice](bug-reissued-ids.md).

**Decision.** An id denotes one set of directories. Empty ones get a random id. If their name is taken, the same log entry removes its holder, and the new member continues
the holder's domain, decommission, lock entry and upgrade step. So a replacement is a removal and a join, which readers, repair and the proof of a loss already handled.

## The ids

| Option | Result |
|---|---|
| 31 random bits | Rejected. The owner file's name pattern and the parser of command arguments take nine digits, and two sums of an id and an index would overflow. |
| Nine random digits | Built. 20 lost and 20 new ids collide with probability 4 x 10^-7. The first owner then copies its blocks away, as a clone does (`ReissuedServerIdTest`). |
| Sequential ids from a cluster's first leader, random ones later | Rejected. A backup from between `init` and the first start repeats them, and no test would see a large id. |

**Until `finalize`,** a rollback needs ids of at most 1,000,000. Refusing new and erased servers in that period would add a manual step to upgrades. So the rules are the same,
and only the id differs: it is sequential, and each leader first skips a random 1,024 to 5,119. That replaces the delay of 3 to 10 s after an election, and the highest id in heartbeats.
If a log loses entries in this period, two single new servers collide once in 4,096 cases, even if running servers know the lost id; 0.2.1 excluded that case. The result is the copy above.

**Wrong guess:** that the highest id in heartbeats only protected ids. It also revealed lost entries when new servers had already brought the log's map version up to the lost one,
and without that a reader would report a lost server's blocks as lost. The leader now compares each server's first report of the term with the map version at its election
(`RolledBackLogTest.lostServerIsNoticedAlthoughNewOnesHaveReachedItsMapVersion`).

**Leases** had an array of loads indexed by id. Loads in member order would take 1 byte for each server, but two renewals can overlap, so the driver would have to match them to a map version.
Rows of id and load take 5 bytes and no state. A driver of 0.2.1 checks the array's length, and takes a missing load for 0, so it places shuffles on servers with random ids without regard to load or the next wave.
It also takes an array of only 255 for a cluster without servers, and Spark would fall back. So index 0, which is no id, carries the lowest load.

## A host that returns

| Option | Result |
|---|---|
| It becomes a second member with the same name | Rejected. Supervisors ask for their version by name, `maintenance run` passes names to a script, and a leader of 0.2.1 would lock one of the two out. |
| It is a removed server: it copies its blocks to the members, and exits | Built. Its blocks are valid, and readers wait for them while it runs. |

Two cases take the name from its holder:

- **A predecessor at the same address.** A wrong `data-dirs` that is rolled out and reverted would otherwise end every server for good. The first version allowed only the direct one,
  which [failed after two starts](bug-ids-and-finalization.md) with empty directories.
- **An id that the log has lost,** if its saved map is not older than the holder's join. It waits while the holder is in a restart, because the holder's own blocks would look lost.
  If the backup shows the holder in a planned stop, that takes `restart-timeout`.

A live server is never replaced by empty directories, even at its own address. The delayed registration of a crashed process would now remove its id, where it used to cost a repair.

**What remains of the old rules.** Hosts that a leader of 0.2.1 has replaced share their successor's id, so one comparison with `replacement_map_version` stays. Without a saved map, such directories
now count as the replaced ones unless they have the last planned stop or the current address. If the guess is wrong, the server copies its blocks away and exits.
A `recover` from a backup that precedes such a replacement has the old fault. Servers still send `map_saved` and `highest_server_id`, which a leader of 0.2.1 needs.

**Cost.** An erased server's groups lose a primary, so repair copies to the next candidate and not back to the same host. Peers get the whole map instead of a delta.
The list of removed ids now grows with each erasure, so it is cut at 2,000.

## Loss errors on `disk` shuffles after replacements

An earlier mixed-version run had four `DataLossException`s that were never isolated. The journal has no record of that run, so those four cannot be attributed. The attempt to reproduce them used
four servers on real processes, with one client of 0.2.1 and one of 0.3.0. Hosts were replaced in each phase: half upgraded under a leader of 0.2.1, upgraded, rolled back, and finalized.
Before each replacement, every server listed its blocks, which decided for each read whether it had to return data or the loss error.

| Replaced host | Runs of 10 replacements | Result |
|---|---|---|
| Still runs, cut off from the coordinators or from all nodes, under a load of `disk` shuffles | 2 | No error in 4,720 reads |
| Erased, or switched off and booted later | 2 | Loss errors within 1.5 s, for blocks that only that host had. Those of a booted host were readable again. |

**A wrong guess** made the first of the latter runs report three false losses. Its check took a shuffle with blocks on two servers for one with two copies, but these were `disk` shuffles whose two maps
had gone to different servers. With a check of each block, the second run had 46 loss errors in 240 reads, and each was true. A checker that takes the first candidate for the only holder makes the same mistake.
A new cluster of 0.3.0 gave the same result for both clients, in 96 reads.
The other source of a loss error for blocks that still exist is the documented one: a replaced host that is off, or that the reader cannot reach.

## Replaced tests

| Test | Replacement | Reason |
|---|---|---|
| `SuccessionWithoutMapTest`, with five expected failures | `ServerReplacementTest` | It assumed a shared id. The replaced host is now refused at both addresses with and without a map, the crashed successor is accepted at both, and both backups are covered. Two cases concerned leaders and servers before 0.2.1. |
| `ServerRemovalTest.successorWithoutASavedMap...`, `serverWhoseNewIdTheLogHasLost...` | `crashedSuccessorWithoutASavedMapMoves`, `successorThatARecoveryHasLost...` | The second required a manual removal that is no longer needed. |
| `RolledBackLogTest.serverIdIsNotIssuedAgain...` | The same, with "differs" for "is greater" | Ids have no order. The expected failure passes. |
| `ReissuedServerIdTest` | The same with a forced collision, and a case without | The id no longer repeats by itself. |
| Assertions that an erased server keeps its id, or that ids count from 1 | The same tests with the actual ids | `ClusterBindingTest` and `MembershipChangeTest` preset the ids that they need. |
| `UnlistedServersTest`, most of `EarlierClientTest` and `EarlierLeaderTest`, one case each of `EmptyDirectoriesTest` and `MembershipTest` | None; `FormerMemberCopyTest` and `LockedStopTest` have the rest | They tested nodes and clients before 0.2.1, which are refused. |

## Registration and liveness in 0.3.0

| A process registers under an existing name | Result |
|---|---|
| With the server's directories | It is accepted, unless the server is running at another address. |
| With empty ones, at the same address | It replaces the server, unless a disk may be unmounted. |
| With empty ones, at another address | It first waits until the server is dead. `faro server remove --force` ends the wait, for example under a maintenance lock. |
| With those of a replaced server | It copies its blocks to the members and exits with code 3. At the address of a stopped successor, it replaces that in turn, so a wrong `data-dirs` can be reverted. |

| Status | When |
|---|---|
| active | It is registered, and none of the below applies. |
| maintenance | It is under a lock, or reported a planned stop less than `restart-timeout` (5 min) ago. Its blocks are not repaired. |
| dead | It was silent for `dead-timeout` (10 s) without having flushed, or overran its lock or `restart-timeout`. Its blocks are repaired. |
| decommissioning | It is copying its blocks away. |

A crash, a failed disk or reported corruption raises the server's repair epoch, which starts a repair
whatever its status is.

Timeouts count only the time in which the current leader runs, so a failover or a paused leader expires
nothing. After half of `dead-timeout`, the leader has three other servers probe a silent one, or two if it hears no more. If none of them reaches it,
it is dead after `dead-timeout`, however many servers are silent. Otherwise the leader suspects its own network or load in two cases:

| Case | A silent server that a peer reaches, or that no two servers can probe |
|---|---|
| A new leader has not heard it yet | `dead-timeout` counts from the latest reconnection of another server, once for each 20 missing servers and at most six times. |
| More than half of the active servers, and at least two, are silent | It does not become dead. If it is really gone, use `faro server remove --force`. |

The first 20 servers get one **upgrade domain** each, and a later server joins the smallest domain. A server with a `rack` prefers
the domain that has the most servers of that rack, unless that domain exceeds the smallest by more than a quarter of the mean domain size, or would need one more wave of 20 than it.
