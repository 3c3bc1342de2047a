# Each holder records its peers

## Problem

A holder did not know where the other copy was, so it [watched 12 candidates](repair.md) and compared two hashes of the whole membership with each push.
Every failure made every server compute the candidates of all its groups. It also made every push under the previous map start a check, even between
two healthy servers. In `fan-out` with 200 servers, the crash of a server with 8 groups caused 1,281 checks.

## Design

A push names the servers of its copies, each with its repair epoch. The store adds them to the group under the lock that the append holds anyway, and keeps an index from
peer to groups. The epoch is compared with the map on arrival and is not stored: later failures show in the map's differences.

The first design of repair rejected this, because the name is wrong once the writer replaces that server.

| Option for a replaced server | Problem |
|---|---|
| Send the slice to the first server again | It needs buffer space there and stores a duplicate, just when servers are full. |
| Always record all three primaries | The ratio of checks is 2 by calculation, before any spare. |
| The new holder tells the first one | It must do so before it acknowledges, which puts a connection between servers on the push path. |
| The writer tells the first server in a request without blocks | Built. It runs beside the replacement's push. |

A check can find a copy that a writer had given up, whose server knows nothing of the checking one. If the checking server then failed, nobody would repair.
So a check names its server to each peer whose copy it counts. A locate covers all groups of a partition range, so that request does too.
A server of 0.2.1 sends no such request, so its locate gives the groups the unknown peer below.

## Where the record is kept

| Option | Problem |
|---|---|
| In each run's descriptor | Checks and writers add peers after the flush. It needs a new segment format, and has no effect before `finalize`. |
| In the checkpoint | The checkpoint is written at the start of a drain, and checks go on until the exit. |
| In a file of its own, at the exit of a planned stop | Built. 0.2.1 ignores it, so no feature level is needed. |

A crash loses the record. The server then checks all its groups, as it must anyway, and those checks find the peers again.

## Groups without a record

Data and pushes of 0.2.1 get the unknown peer. For these groups alone, the old rule stays: a scan checks those with a failed or changed leading candidate, and the two hashes
decide whether a push needs a check. The first check resolves the peers. A server without such groups does not scan.

| Option | Problem |
|---|---|
| Resolve all groups at the first start | Every wave of the upgrade would wait for it. |
| Check them at any failure | Clients of 0.2.1 would cost a check of all their groups for each failure, instead of 12/n of them. |
| Check each of their pushes | The check races with the other copy, and adds a third. |

A recorded peer must still be a leading candidate. Readers search only there, and that keeps the old rule true of every group. So a damaged file, a heap above its budget and
a rollback all fall back to it. The price is one scan when a server joins or leaves or changes its rack. It computes no order for a peer that is a primary.

## Wrong on the way

- A name from a peer marked the group as changed, so that a running check would not remove the unknown peer. Both holders check at once and name each other, so no group was ever resolved.
- The receiver of a salvaged block makes its second copy, but reported that 250 ms after the sender had reported the end of its repair. It now reports at once.
  The two heartbeats still race, by about one round trip.
- A decommission named only the leaving server to the two remaining holders. If it was then stopped before its removal, the loss of one holder started no repair until `restart-timeout`.
  An independent test found that. A pass that makes two copies now names their holders to each other.
- A draining server counted all admitted pushes as under-replicated. It now counts only single-copy writes.

## Results

`bin/faro-bench fan-out --servers 200 --parts crash --warm-up 20s`, on shared, busy cores. Both builds have the [repair table](repair-table.md).

| | Before | After |
|---|---|---|
| `repair_check_ratio` | 160 | 1.0 |

## An independent check

Real processes under a checked load. After each repair that the status reported as finished, every committed block's copies were counted.

| Run | Blocks counted | With one copy or none |
|---|---|---|
| 40 random faults on 7 servers in 3 racks | 137,853 | 0 |
| From 0.2.1: upgrade, rollback, upgrade and finalize among 14 faults, with clients of both versions | 52,733 | 0 |
| Ten short pauses, cuts and stops, a planned restart of all 5 servers, then the erasure of each in turn | 166,290 | 0 |
| The same with writers that name no later holder | 175,085 | Those of 16 shuffles after the first erasure, and reads then failed |

The last row is the control. Only faults that raise no repair epoch expose a missing record, because any check restores it.
