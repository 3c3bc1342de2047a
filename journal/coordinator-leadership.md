# When a coordinator may answer as the leader

## Problem

`StatusPageIT.recoversFromA503InARefreshAndInAPageLoad` failed once on a loaded machine: the leader served its status for
3 minutes after both of its peers had been killed. Its logs were not kept. The coordinator led for as long as Ratis's
`isLeaderReady` was true, and a response that changed nothing waited for no log entry.

## What Ratis 3.2.2 does

A leader steps down in `LeaderStateImpl.checkLeadership`, if no majority has responded for 1.4 s. One thread makes that check.

| State | Effect |
|---|---|
| Normal | The check runs after 1.4 s without an event, so the role lasts up to 2.8 s. The others can elect a leader after 0.7 s. |
| The leader was paused | It has the role until it handles a response with a higher term, or notices the pause. |
| A peer is being added | The check does not run. A failed attempt ends after 4.2 s, but the coordinator starts the next within 0.25 s if the peer answers polls. |
| The thread has died from an exception | The check never runs again, and nothing commits. Heartbeats continue, so no follower starts an election. |

The last two states were forced in `IsolatedLeaderTest`, and in both the isolated leader still led after the test's 60 s.
The failed test adds no peer at that point, and no cause of a dead thread is known.

## The likely cause: a group of one

A new group starts with one voter, whose leader adds the others about a second later. Until its first tick, up to 250 ms, a
leader listed only the voters. If a server had registered by then, the status had one coordinator and was `Healthy`, and
`LocalCluster.start` returned. A test that then kills the other two leaves a legitimate leader, which reports them as unreachable.

I first rejected this, because servers would have to register within 250 ms. In one log both did so within 50 ms. In 1 of 70 starts with
a late first coordinator, `start` returned 1.1 s before the page showed a healthy group. A leader now lists the intended members
from its first answer on.

**The failure itself was not reproduced.** The test's steps ran without the browser on two shared cores, 88 times unchanged and
132 times with other start orders and faster polling. The page was never healthy with one coordinator, and the leader always stepped down.

## What an outdated leader could do

From reading the code. Everything that changes the state waits for a commit, so it could not issue an id, expire a lease, declare a
server dead, take a lock or start a wave. It orders only deletions that were committed. An application id or map version of a later
leader makes it write, so it could not report such an application as ended.

It could serve an old status, map and target version, repeat or omit a drain order, confirm a lock that had ended, and acknowledge
lease renewals and heartbeats that the real leader never saw.

## Options

| Option | Result |
|---|---|
| Ratis's linearizable read for each request | Not built. It needs a round of heartbeats for the 1,500 requests a second of a large fleet. |
| End the term's logic when the lease ends | Not built. One late heartbeat would discard every server's inventory. |
| **Without a lease, a response waits for an empty log entry** | Chosen. It appends nothing while followers answer in time. |

The lease is 0.7 s from the sending of a request that a majority accepted. Ratis's own response times were not usable, because
they also count a refusal with a higher term. A leader with no such request in 2.8 s refuses requests, whatever its role in Ratis,
so that clients move on. A dead Ratis thread ends the process.

| | Before | After |
|---|---|---|
| From the kill of both peers to a 503, three clusters on two cores | 1.1 to 2.7 s (88 runs) | 1.7 to 2.2 s (39 runs) |
| The same with one cluster | 1.3 to 1.5 s (18 runs) | 2.0 to 2.2 s (17 runs) |

The empty entry is an event, so it restarts Ratis's 1.4 s. The followers' election does not depend on that. An idle group appended
no entry during 3,000 status requests in over a minute. A loaded group was not measured.

A leadership transfer, or a candidate that is delayed between its pre-vote and its vote, can elect a leader within a lease. An
answer can then be 0.7 s old. The simulation keeps a deposed leader's lease for up to 3 s, so that no guarantee depends on it.

## Not changed

Ratis 3.2.2 does not restart the thread that replicates to one follower after an exception (RATIS-2499), and handles that
exception itself. That follower then gets no entries until the next election. It was observed later, and Ratis 3.3.0 fixes it (`bug-former-leader-never-catches-up.md`).
