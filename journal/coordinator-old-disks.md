# Keeping a coordinator with an old or empty disk from voting

## Problem

Raft assumes that a member remembers its votes and acknowledgements. Suppose that A and B commit an entry
while C is down, and B then returns with an older copy of its disk. B and C are a majority without the
entry. Ratis elects one of them, and it also formats an empty directory without asking.

## Empty disks

A peer id is random and lives in the data directory, so an erased coordinator is a different member. The
leader polls each intended address and replaces the peer through a joint configuration. `init` creates a
group of one, on one host. Initializing all three with fixed ids was rejected: a start script that repeats
`init` on an erased disk would recreate a voter without its promises.

## Old disks

From the inside, an old disk is the same as a crash at the time of the copy. Only peers can tell.

| Option | Result |
|---|---|
| Vote only after catching up from a leader | Rejected on paper: after a restart of all three there is no leader. |
| Compare with the map version that servers know | Rejected on paper: it covers only the entries that change the map. |
| Hear from both peers, and vote only for a log as new as their newest | Built. It is safe, but with one coordinator down, any restart of a second stops the control plane. |
| Also accept one peer that polled this one without a gap since before it stopped | Built on top. It covers a process restart, not a host reboot, whose silence looks like a partition. |

The gate sits in a Ratis `RpcType` over Faro's transport, which also gives Raft the cluster key, TLS and
the same port. With the gate's check disabled, `CoordinatorGroupIT.oldDiskDoesNotVoteAndCatchesUp` fails:
the restored and the lagging coordinator elect a leader.

## What Ratis 3.2.2 did

- **A leader does not refill a follower below its match index** while it only sends heartbeats. The first
  fix threw an unchecked exception, because the appender's thread calls `restart` after one. That was
  wrong: `restart` returns at once for an appender that has failed, and the follower stayed at entry 13
  of 37 until the test timed out. Calling `LeaderState.restart` directly looked wrong too, because the
  commit calculation caches the old follower objects. The fix lowers the match index.
- **A heartbeat reply counts as replication** up to the end of the follower's log, stale entries
  included. We found this by comparing the sources of 3.2.2 and 3.3.1, and did not reproduce it. The
  transport rewrites the reply.
- **A follower notices silence after up to twice the election timeout**, because it checks once for each
  timeout. With 1 to 2 s, failover under the `control-plane` load took 4.1, 2.4 and 4.6 s. The timeout is
  now 0.7 to 1.4 s; `coordinator-state.md` has its figures.
- By default it closes itself after a 60 s pause, and does not stand for election for 10 s after losing
  its majority. Both are overridden.

## Recovery from quorum loss

Recovery reads one log offline and starts a new group from it. Adding a constant to the next application
id was the first idea, but two recoveries from one backup then repeat ids, so ids continue from the clock.
The skipped range is recorded. Otherwise "issued and not running" would mean "ended", and servers would
delete the data of a live application whose registration was lost.
