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

## Failure handling in 0.3.0

While one coordinator is down, the remaining one can accept an old disk that was copied in the last second before the stop.
It can also be misled by an earlier partition that refused its connections instead of dropping them.

An undetected old disk loses the same changes as a recovery. Ids do not repeat even then: server ids are random,
and each leader starts its application ids from the clock, or at a random offset if the clock is behind the log.

| Situation, of three coordinators | Result |
|---|---|
| One cannot write its log or its vote, as on a full disk or at its limit of open files | It exits with code 1, at once for the log and after 10 s for a vote, and its supervisor restarts it. |
| One's disk hangs in a write of the log or the vote | It fails after 30 s, or after 10 s if it leads, and exits with code 1 at most 10 s later. |
| A power loss tore the last write of one's log, or it crashed while it installed a snapshot | It drops what was incomplete and starts. |
| One applies no committed entry for 30 s, or one of its Raft threads dies | It exits with code 1, and its supervisor restarts it. |
| No server has reached the leader for 10 s, and one reaches a follower | The leadership moves to that follower. |
| One is down, and the process of a second restarts | A leader is elected when the second is back. |

A leader answers a request only if a majority has confirmed it in the last 0.7 s, the shortest election timeout, or does so
after the request. After 2.8 s without a majority, it refuses requests and its status page answers 503.
Followers that cannot connect to the leader start an election after those 0.7 s, and otherwise within 2.8 s.

A coordinator that refuses a credential, such as one that missed a key rotation, is skipped. A request fails at once only if most addresses refuse it.

`/ready` answers 200 on a voter whose log is known to be current, and 503 once it has been behind the leader's for 5 s without advancing.

A removed coordinator redirects drivers to the leader for 3 to 30 s before it exits. `faro coordinator remove` is refused if the rest would have no quorum, and does nothing for an address that is not a member.

After `recover`, upgrades treat a recovered application as one with `disk` durability, a server whose registration was lost may get another domain, and a rolling restart may restart a server again.

The log has a snapshot every 5,000 entries. An entry for an application with 10,000 repaired shuffles has about 120 KB, which gives the 600 MB between two snapshots.
