# Repair from the cluster map, without replica records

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
