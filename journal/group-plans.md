# Partition groups for Spark's shuffles

## Problem

Throughput had been tuned on 6 servers, where pushes are 1 MB. On 400 servers, three sizes were wrong:

- Spark registers a shuffle before any map runs. The driver assumed 16 MiB per map, so a 150 MiB shuffle of 600 maps got
  1,200 groups and 2 KB pushes, while 8 maps of 500 MB got 17 groups.
- The sort buffer stopped at 64 MiB, which is 3 KB for each of 20,000 partitions. Such chunks compress badly.
- The client divided 16 MiB among all groups, so no push to one of 1,200 groups could exceed 14 KB.

Jobs on separate machines then showed a fourth problem: all running reducers read from the same few servers.

## Design

| Question | Chosen | Alternatives, which were not built |
|---|---|---|
| Who knows the size? | Each attempt selects one of several plans at its first pass over the partitions. Three bits of its commit record name the plan. | The driver cannot change a handle within a stage attempt. Input statistics do not exist for RDDs, and say little after a filter or a join. Split levels only widen, and only after a server has suffered. |
| How far apart are plans? | A factor of 4, in multiples of the server count | With a factor of 2, maps of similar size more often differ, and a reducer visits one group per plan. |
| How are pushes batched? | The group that is being written may exceed its share of the memory, and is pushed when the writer moves on. | A larger `write.buffer-size` is off-heap memory that Spark does not account. |
| How are reducers spread? | The plugin renumbers the partitions: even before odd, nine levels deep. | Groups of every n-th partition need no renumbering, but repair lists a group's blocks by partition range, and would copy every block once per group. More groups make smaller pushes. |

Groups of different plans overlap. A repair of one may therefore copy blocks of the other too, if a server has both. That
wastes bandwidth, as it already did with split levels, and loses nothing. The simulation mixes plans in half of its shuffles.

The renumbering has a price: a coalesced read of *n* partitions asks up to *n* groups instead of one. It never makes more
requests than the same reducers without coalescing.

## Each change by itself

Separate machines, as in [peer-comparison.md](peer-comparison.md); one run each, in this order, on the same nodes. Seconds.

| Variant | Sort: map, reduce | Reading it again | Skewed join | 1,000 x 8,000: map, reduce |
|---|---|---|---|---|
| Plans and larger buffers | 13.8, 12.7 | 12.8 | 11.4 | 2.2, 10.9 |
| With renumbering, and passes that start at a random partition | 10.0, 12.0 | 11.7 | 11.2 | 2.5, 5.8 |
| Also 256 KiB of sort buffer per partition, not 64 KiB | 8.7, 12.1 | 11.6 | 9.4 | |
| Instead `write.buffer-size=128m`, `read.buffer-size=64m` | 7.9, 11.9 | 10.3 | 9.3 | |

In the 8,000-partition reduce stage, renumbering cut the tasks' wait from 205 s to 45 s, and the busiest server's CPU from 75%
to 37% while the mean rose from 16% to 24%. Spark's driver then limits the stage. The last two rows ran on servers that
the earlier rows had warmed up, so their gain of about 10% is not established, and the defaults stayed.

Three servers stayed at 97% CPU through a sort's map stage while the mean was 74%. The planner was one cause. Of 200 plans:

| Servers, groups | Mean copies per server | Plans with a server above the mean: each rank in rounds | With exchanges at a round's end |
|---|---|---|---|
| 6, 24 | 8 | 105 | 0 |
| 20, 20 | 2 | 112 | 1 |
| 400, 400 | 2 | 169 | 0 |
| 400, 1,600 | 8 | 200 | 0 |

The last unused servers of a round are often too near the first candidate in the upgrade order. Exchanging with only the last
16 groups still left 61 of 200 plans uneven on 400 servers. Plans for 200 partitions also had 50 groups on 20 servers, which
is 6 copies against a mean of 5; they are now multiples of the server count. Planning 1,600 groups takes the driver 5 ms.

zstd, in CPU ns per byte to compress and decompress synthetic rows, one run:

| Chunk | Spark's stream per chunk | One call, new context | Reused context |
|---|---|---|---|
| 256 B | 158 | 142 | 28 |
| 2 KiB | 25 | 24 | 12 |
| 16 KiB | 7.4 | 6.0 | 4.6 |
| 128 KiB | 4.7 | 5.3 | 5.1 |


## The rules in 0.3.0

| Registered with | Groups |
|---|---|
| `new ShuffleSpec(...)`, with `estimatedBytes` | One for each 8 MiB, at most one per partition and three per server |
| `ShuffleSpec.ofMapCount(...)` | Each attempt selects a plan by the size that it passes to `MapWriter.expectBytes`, 16 MiB by default. It adds servers while groups stay above 1 MiB and pushes above 32 KiB, or while groups exceed 256 MiB. It gives a server several groups while pushes stay above 256 KiB. |

In a fleet of over 40 servers, a shuffle has over 40 groups only while each keeps a server's disks busy for about 0.2 s, or has about 256 MiB.
An application places its groups on its own 40 servers, and on one more for each group and for each 4 s of a server's disk bandwidth that it stores.

A handle has under 80 KB at 1,000 servers.
