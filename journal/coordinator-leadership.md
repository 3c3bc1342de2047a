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

**The original failure was not reproduced.** The test's steps ran 88 times without the browser, three clusters at once on two
cores beside builds. The leader answered 503 after 1.1 to 2.7 s each time. The last two states were forced in
`IsolatedLeaderTest`, and in both the isolated leader still led after the test's 60 s. Only the last fits the failed test, which
adds no peer at that point, but no cause of such an exception is known.

Wrong guess: that the page had shown `Healthy` while the group still had one voter. A new leader lists only the voters until its
first tick, but that is 250 ms, and the servers must register within it. No run saw it.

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

A leadership transfer, or a candidate that is delayed between its pre-vote and its vote, can elect a leader within a lease. An
answer can then be 0.7 s old. The simulation keeps a deposed leader's lease for up to 3 s, so that no guarantee depends on it.

## Not changed

Ratis 3.2.2 does not restart the thread that replicates to one follower after an exception (RATIS-2499), and handles that
exception itself. That follower then gets no entries until the next election. It was not observed.
