# Repair from the cluster map, without replica records

This describes 0.2.1. Holders now [record their peers](repair-peers.md), and these rules apply only to groups without that record.

## Problem

A writer sends a block to the first two available candidates, and may replace either after a failure.
No server knows where the other copy is. After a loss, the holders must still find every block that
has one copy left.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Problem |
|---|---|
| The push names the other server | It is wrong whenever the writer replaces that server afterwards. |
| Check every group after every loss | One crash makes all 400 servers compare all their indexes. |
| Check groups whose three pinned servers include the lost one | It misses copies beyond them, which a restart of many servers at once produces. |
| Watch the first 12 live candidates, and keep both copies within them | One crash checks about 12/n of the groups. |

A holder beyond the first 12 is not watched by anyone. It therefore does not count its own copy, and
makes two on the first 6. That is the goal of a decommission and of a failed flush too, so all three
share one code path.

## Surviving the holder's restart

A loss can happen while the holder is down. Checking every group after each start would make an upgrade
compare all indexes of the fleet, and each wave would wait for that. A planned stop instead saves the
cluster map under which nothing was pending, and the next start compares it with the current one. A
missing or stale file means a full check, so it needs no `fsync`. `RepairTest` covers both sides: a loss
during the restart is repaired, and a plain restart sends no index request.

## Two failed flushes

If the flushes of both holders fail, each sees the other's copy in memory and could exit. A server that
is leaving therefore counts a peer's copy only if the peer is still serving after it listed the block:
that peer's own stop comes later, and will not count on this server.

## A server that is still writing its identity

On two busy cores, the test that refills an emptied server once found that server empty. A new server's
repair epoch rises at its registration, a few milliseconds before it serves, and a repair that starts in
that interval skips it for the next candidate. That is the probable cause, read from the code. The blocks
then still have two copies, so the system is unchanged. The test keeps its assertions, and now publishes
the cluster map only after the server is ready.

## A join displaces a holder

Only the first server of each domain is among the leading candidates. A server that joins can therefore move a holder from the second
position to the 21st. That holder was meant to make two copies on watched servers, but skipped it if any earlier pass had succeeded. When it
was then erased, nobody noticed, and the status showed no under-replicated bytes.

Resetting the displaced holder's state would fix that run, but not one in which it is erased or stopped before it has copied. Now every holder
checks a group when any server ceases to be watched. A join thus costs as many index comparisons as a loss, without the flush.

A first test with 100 random lists passed on the faulty code. A holder is in front because its hash is low, so a new server rarely displaces
it. The test now selects the lists in which that happens.

## Writes under the previous map

Holders checked their groups once, when the map changed, but an active writer keeps the previous map for up to 5 s. Two tests reproduced what
a reading of the code had suggested:

- A writer used a server 4 s after a join had displaced it, and that server was erased at once. The status said that repair had finished,
  and the block had one copy (`MembershipChangeTest`).
- A block was pushed to two servers just after they were declared one rack. A minute later no other rack had it (`RepairTest`).

| Option | Problem |
|---|---|
| The displaced server refuses the push, or copies before it acknowledges | Its own map may be outdated too, and it does nothing for racks. |
| Repeat the check once, 10 s after the change | Until then, the status says that repair has finished. |
| Check the appends to an affected group for 10 s after the change | Built first, and replaced. It missed an idle client with an old handle, a holder that restarted, and a writer that used an unwatched server because no watched one answered. |
| Each slice names the server of its other copy | Every redirect and hedge would have to tell the first holder about the replacement, and wait for its answer. |
| Each slice carries a hash of the members' ids, domains and racks, and a mismatch starts a check | Built. |

The hash states that the other copy goes to a server that is watched under this topology, whichever servers are dead. A member's status is not
hashed, so crashes and waves cause no mismatch. If a writer selects a later candidate, or adopts another topology between two copies of a slice, it
sends a value that matches no map, and sends the slice again to a holder that had the earlier value. Ordinary redirects send nothing more. Repair's
pushes carry the hash too. A mismatch makes the writer refresh its map.

`MembershipChangeTest` fails on the timer with a map of 120 s, and with a writer that reaches only one watched server. The second case also fails
with the hash but without the resend.

Any join makes holders check every group that an outdated writer appends to, not only those whose order changed. That cost was not measured under load.
Clients of 0.1.0 send no hash, and have lost the 10 s of the timer. Checking all their writes would keep the status above zero, and a coordinator of 0.1.0
would then admit no wave.

## Recent writes starved a wave

A wave needed zero under-replicated bytes on all its servers at once. A single-copy write counts for up to 250 ms until the next scan, and then for
one pass, so the chance falls exponentially with the wave's size. In the simulation, each server of the first wave got 10 such writes a second:

| Servers in the wave | Before | After, until all had exited |
|---|---|---|
| 1 | Exited after 0.01 s, with the only copy of a block | 0.08 s |
| 3 | Not exited after 120 s | 0.16 s |
| 5 | Not exited after 120 s | 0.15 s |

With one write in 50 ms and waves of one, a first test passed on the faulty code: a pass is shorter than that, and its end triggers a heartbeat.

| Option | Problem |
|---|---|
| Ignore a few bytes, or young ones | The wave takes their only copy. |
| Require that each server has reported zero at some time | The same, and one busy server still starves. |
| Always drain first, and then wait for repair | After a loss, the wave refuses writes for minutes, and its lock expires. |
| Admit despite recent writes, and order the exit when the draining server reports zero | Built. The drain ends new writes, so the wait is finite. It adds a heartbeat, in parallel with the flush. |

A loss or a failed pass still blocks admission, and only those are logged. Servers of 0.1.0 do not report which bytes are recent, so their waves wait as before.

The scan was not the cause. With 400 members, `RepairQueue.update` took 0.6 ms for 5,000 groups and 13 ms for 50,000, at most four times a second. After a loss it
took 0.11 and 0.86 s once, on the repair thread. The time to list the groups is not included. Whether the writes of the run on 400 servers were single copies or
copies on unwatched servers is not known; both count as recent.

## The status of a server that cannot check

A stopped server keeps its last report of zero bytes, although a loss elsewhere may have left it with the only copies. The coordinator now
counts all that a server stores until it reports under the map of the last failure. A separate flag alone would have left older commands
and the alert at zero.

## Counting the copies

The simulation used to wait for the status, and relied on a later fault to expose a missing copy. It now lists every server's index whenever the
status says that repair has finished, also while a server is dead or stopped, and requires an independent pair for each committed block.
