# Review of the repeated copy check

A model that did not write `d15002a3` reviewed it. **Seed 88 was a race in the checker, not a missed repair. The repeated check was weaker than the original, and has been replaced.**

## Seed 88 at `1c90b344`

Two instrumented replays located and fetched the block on all 21 servers about every 0.3 s from the finished status on, and read the status before each round.
The extra requests shift later events by some milliseconds. The block was not sampled before 83.73 s.

| Time | Readable on | Status |
|---|---|---|
| 83.73 to 84.17 s | server0, server4 | Finished |
| 84.19 to 84.24 s | Not sampled. server4's disk passes its probe and fails again. | |
| 84.26 to about 84.6 s | server0 | Under-replicated bytes on both servers |
| From 84.59 or 84.71 s | server0, server4 | Finished by 85.1 s |

The probable cause is a flush of the repaired copy to that disk between its probe and its failure; this was not traced.

## The repeated check hid a miss

It discarded any failure if any server's repair epoch had risen. A bad sector raises an epoch every 10 s, the listings of this seed take 10 s, and each new epoch starts a repair that
also restores what the previous one missed. A disk that only passes its probe raises the epoch too.

## Replacement

No failed check is repeated. Directly after the finished status, `CopyCheck` records the index of each server with an active bad sector. If that server's epoch has risen by then, it waits
for another status, before it has judged any block. A recorded copy counts only if the same server's later index omits it and that server's epoch has risen.

The mutation makes `GroupSelector` ignore the first loss of seed 88's bad sector (map version 54). All runs use the servers of `1c90b344`.

| Checker | Unchanged servers | Mutation |
|---|---|---|
| Original | Fails, wrongly | Fails |
| `d15002a3` | Passes | **Passes** |
| Replacement | Passes, with 2 recorded copies counted | Fails |

The extra listing changes the schedule from a seed's first bad sector on. For the last row it was therefore enabled only after 80 s, which preserves the race. Seed 88 also passes with it enabled throughout.

`SimulationTest` passes, and so do 150 seeds from 730000, which have 9 bad sectors.

One gap remains: the record is an index, without fetches. A copy that was listed but unreadable, and that the new failure then removed from the index, would count.

## Other replaced tests

[The earlier review](changed-fleet-tests-0.3.0.md) covers those of the [repair table](repair-table.md). That entry names two cases of `EarlierClientTest`, but `fecec97f` deleted one, which the review covers.
