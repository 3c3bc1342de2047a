# Racks beside upgrade domains

## Problem

The cluster map carried upgrade domains only, and the first 20 servers get one domain each. With three racks of at most 20
servers, a test killed one rack and 17 of 20 shuffles lost data. With 400 servers in 10 racks, 6 to 11% of the groups had
both copies in one rack. The simulation declared no racks, so it could not notice.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| Make each rack part of one domain | It needs no client change. But three racks give three domains, so a wave takes a third of the fleet or the replicas are only a few waves apart. Existing clusters would change their domains under stored blocks. |
| Interleave racks in the candidate order | The order is part of the format. A holder of 0.1.0 would believe that it is watched while a newer peer, with another order, does not watch it. |
| Keep the order, and skip the candidates that do not fit | Writers go deeper into the list, so the watched prefix must grow. |

One predicate, `Member.isIndependentOf`, now decides for the planner, the writer and repair. The watched prefix counts at most 8
of its 12 servers in one rack, so it always contains a partner. It is a superset of the prefix of 0.1.0.

The map carries a 32-bit hash of the rack, because it is part of every shuffle handle. A collision merges two racks, which is
safe. The coordinator publishes hashes only while two racks are declared. Otherwise the last server without a rack would take
a copy of everything while the option is rolled out to a cluster of one rack.

## When only one rack is reachable

Two memory copies in that rack would be faster. But no server would know that they need a third when the other rack returns, and a
writer with an old map would keep writing such pairs after any check. The writer therefore saves a disk copy, whose single-copy mark
already survives crashes and starts a repair. The cost is disk durability's latency while one of two racks is down.

Repair does put the second copy in the same rack while no other is live. It needs no mark for that: each holder sees in the map when
a second rack becomes available, and checks the group again.

### The disk copy alone lost data

At first the disk copy was the only one, and the guarantee was narrowed from "only one domain" to "only one domain or rack". That was wrong.
The audit's seed 6111395 lost saved blocks, and `OneReachableRackTest` shows how: with racks `a b a a`, the server of `b` is in a planned stop,
and the disks of another are erased. The writer had reached three domains. The guess that repair soon adds the second copy was wrong too:
a stopped server counts as live, so it is the only partner, and repair retries it for the whole stop.

| Option | Result |
|---|---|
| Repair copies within the rack while its partners are stopped | Not built. It leaves a window after the acknowledgement. It also cannot ask the stopped server what it has, so it would copy every pending group again. |
| Two disk copies | Not built. The slice would wait for the slower of two group commits, and both holders would repair the group. |
| The disk copy, and a copy in memory in a second domain | Built. The first survives the rack's power loss and has the mark; the second survives the loss of the first server's disks. |

The disk copy alone now saves a slice only if no other domain is available after its acknowledgement. Because it can now wait for a partner,
the rules for pairs apply to it: its acknowledgement ends with its connection, and if its server is not watched, the partner must check the group.

| Check | Before | After |
|---|---|---|
| `OneReachableRackTest` | 2 of 6 cases lose data | All pass |
| Seed 6111395 | Loses data | No violation |
| 200 seeds from 6310001, `--faults rack-power-loss` | Not run | No violation |
| 300 seeds from 6111201 | Not run | No violation |
| 300 seeds from 6410001, `--racks a,b,a,a,a,a` | Not run | No violation |

The second push's cost in throughput was not measured.

## What remains

Repair still waits for a stopped server that is its only partner. A block that was written while only one domain was reachable, or
that loses a copy during the stop, has one copy until the stop ends. The status reports it as under-replicated.

Clients of 0.1.0 ignore racks. Servers could check every group that such a client appends to, but those groups would be pending
all the time, and a wave waits for zero pending bytes. That was not built.

When a rack loses power, a writer can meet several silent servers in turn. In 2,500 simulated runs with that fault among the
draws, two exceeded the 5 s limits: 5.2 s for a job, and 7.1 s for a write when 17 of 21 servers were in the rack. Those limits are promised
for one server, so the simulation counts this fault as an outage of several domains. After writers began to watch all spares at once, 5 of 400 runs
with only this fault still exceeded a limit, the worst with 7.3 s. That reclassification was wrong, and has been
[reverted](receiver-grants.md#a-racks-power-loss).

## Result

Before the change, each of the five rack layouts of `MembershipChangeTest` left both copies of a block in one rack, or lost
data. They pass now. The cost in throughput was not measured; without racks the placement is unchanged.

## Cases in 0.3.0

| Situation | Result |
|---|---|
| Every server of the other racks is in a planned restart | Repair waits for one of them, for at most `restart-timeout`. The groups count as under-replicated meanwhile. |
| Every server of the other racks is dead or being decommissioned | Repair puts the second copy in the same rack, and adds one in another rack when it returns. |
| A rack is declared or changed | Servers check their stored blocks and add the missing copies. They also check each later write that was placed under an older cluster map. |
| There are only two racks | A group may use a fourth server during an upgrade. |
