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
- The receiver of a salvaged block makes its second copy, but reported that 250 ms after the sender had reported the end of its repair. Reporting at once left a race
  of one round trip between the two heartbeats. The sender's pass now ends only when the leader has answered a heartbeat of each receiver (`report_to_leader`). A receiver of 0.2.1 cannot be asked.
  Having the sender make both copies would need no request, but its own other disks may be the only place for the second one.
- A stopping server refused further holders once it had saved its peers, but still listed its blocks to a server of 0.2.1, whose mark was then lost. That listing now fails too.
- A decommission named only the leaving server to the two remaining holders. If it was then stopped before its removal, the loss of one holder started no repair until `restart-timeout`.
  An independent test found that. A pass that makes two copies now names their holders to each other.
- A draining server counted all admitted pushes as under-replicated. It now counts only single-copy writes.

## Both holders check one group

When a second rack joins, or both holders leave together, both start the same passes in the same order, and copy the same blocks. Giving a group to one holder would need the other to learn when that has finished.
Instead, a hash of the group and the ids assigns each holder a share, which it checks first. It later finds the other's copies of the rest. With only a few groups, the passes still overlap.
`PassOrderTest` checks the order; the saved bytes were not measured.

## Results

`bin/faro-bench fan-out --servers 200 --parts crash --warm-up 20s`, on shared, saturated cores. All builds have the [repair table](repair-table.md). These are single runs, not alternated.

| | Before | With the peers | Later, with shared connections too |
|---|---|---|---|
| Groups of the crashed server, and checks | 8 and 1,281 | 5 and 5 | 4 and 4 |
| `repair_check_ratio` | 160 | 1.0 | 1.0 |
| `repaired_bytes_ratio` | 1.07 | 0.99 | 1.00 |
| `repair_s`, with 10 s until the server counts as dead | 15.8 | 12.5 | 12.5 |

An upgrade of 10 servers already had `max_under_replicated_bytes` of 0 before. The bytes that 400 servers showed without a fault were not reproduced, so no gain is claimed for them.

| Check | Result |
|---|---|
| 3,000 simulation seeds, from 700000 and 710000 | No failure |
| 400 servers: `--fleet-upgrade` with seed 720000, and random faults with 720100 | No failure. Seed 720101, a bad sector, was stopped after 700 s on saturated cores. |
| `faults --seed 71`, 41 faults | No wrong answer or failed job. **One write waited 5.8 s** after a kill, on saturated cores. |
| `faults --seed 71 --kinds kill --duration 200s` | **13 delays above the limit**, all in the first of 11 kills, while two simulations started on the same cores |
| One kill, three alternating runs on the same cores | 17, 1 and 0 such delays before the change; 0, 0 and 0 after it |

## An independent check

Real processes under a checked load. After each repair that the status reported as finished, every committed block's copies were counted.

| Run | Blocks counted | With one copy or none |
|---|---|---|
| 40 random faults on 7 servers in 3 racks | 137,853 | 0 |
| From 0.2.1: upgrade, rollback, upgrade and finalize among 14 faults, with clients of both versions | 52,733 | 0 |
| Ten short pauses, cuts and stops, a planned restart of all 5 servers, then the erasure of each in turn | 166,290 | 0 |
| The same with writers that name no later holder | 175,085 | Those of 16 shuffles after the first erasure, and reads then failed |

The last row is the control. Only faults that raise no repair epoch expose a missing record, because any check restores it.

## Replaced tests

**The simulation's copy check** failed seed 88 at `1c90b344`. It had read a finished status at 83.73 s. A disk with a bad sector passed its probe and failed again at 84.22 s, and the check
listed that server at 84.41 s, during the repair that the servers reported from 84.21 to 84.68 s. The block had two copies again at the next listing. The first fix repeated a failed check if a repair epoch
rose during it. That hid a missed repair, so [its review](changed-copy-check.md) replaced it.

## What starts a check in 0.3.0

Copies count only on a group's leading candidates: the first 12 live ones, of which at most 8 count in each rack.

| A server checks | When |
|---|---|
| The groups that name a peer | That peer is declared dead or removed, crashes, returns with an old disk, loses a disk or finds a corrupt block |
| One group | It acknowledged a `replicated` write from disk. Or a push names a peer that has failed, has not registered or is not leading. Or a peer shares its rack, or ceases to lead after a join. |
| All its groups | It has lost blocks itself, or starts without a clean checkpoint. A planned restart keeps the peers, and only catches up on the events it missed. |

A check flushes the group after a loss, and compares its block index with those of the first six candidates. It pushes the
blocks that no server of another upgrade domain and rack has. If no leading candidate takes them, it stores an interim copy in any other domain,
on one of the first 36 candidates, and the group stays pending.

In a decommission, a copy that will be the only one counts once the peer has verified it on disk. A missing disk counts as at least one under-replicated byte.
Until a server has seen the last failure or join, the status sets its `repair_check_pending` and counts all that it stores.
