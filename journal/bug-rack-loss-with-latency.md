# The loss of a rack delayed writes by 7 s while the other servers answered late

**Found by** an independent tester (a model), with two racks and a round trip of 550 ms to the surviving one. It was a regression of [the split storm's fix](bug-split-storm.md): a client of 0.2.0 took 3 to 4 s.

**Cause.** We suspected the round trips that confirm [two acknowledgements](bug-paused-writer.md). Traces of a simulated writer showed that to be the smallest of three causes:

1. While answers were late, a copy went to any idle connection, also to the lost rack. Each cost a timeout of 1.5 s, one after another.
2. The writer connected to the server for the second domain only after the timeout. That takes four round trips, and then it gave the primaries another 0.5 s.
3. A confirmation first waited for a ping in progress, which was too old to count. So it took up to two round trips.

**Fix.** A server in the rack of a timeout must answer before it gets a copy. After a silence of 0.75 s, a slice connects to its primaries and at most one spare, whatever the other servers do.
A disk acknowledgement ends the wait for the primaries. A confirmation sends its own ping, at most four times a second for each connection. The rule by which two acknowledgements count is unchanged.

**Tests.** `RackLossWithLatencyTest` has the load, fault and limit of the earlier expected failure, with the default push size. It fails without the fix, as do the three tests of the causes.
The original, with pushes of 2 KiB, is [still expected to fail](#the-send-limit), for another reason.

**Result.** The longest attempt in six rounds of the tester's case, on a busy machine, beside clients of 0.2.0 that took 3.0 to 3.8 s:

| Before | 5.1, 4.7, 7.1, 4.6, 4.6, 4.0 s |
|---|---|
| After | 3.4, 3.9, 3.7, 4.1, 3.6, 4.0 s |

`split-storm` kept every group on 3 servers. Its longest redirects were 0.64 s (seed 403122) and 1.9 s (seed 7312), after 2.4 to 3.6 s before.

**What remains.** One round trip more than 0.2.0. Without it, a server could have failed and been repaired before the second copy arrived, and no answer would show that. In 8 simulated layouts with two racks, the longest time from the fault
to a saved block was 5.0 s at a round trip of 800 ms (before: 9.1 s; 0.2.0: 4.2 s), and 5.7 s at 1 s (10.0 s; 5.2 s). The test at 1.2 s is expected to fail.

**Cost.** While answers are late, up to two more connections for each group.

## The send limit

While every round trip exceeds 250 ms, the send limit falls to its minimum: one block with pushes of 2 KiB, and 32 KiB with any value of `write.buffer-size`. A larger load builds a backlog, with or without a fault.
The longest of 100 attempts in simulated time, one every 300 ms, at a round trip of 800 ms:

| Pushes | No fault, one slow rack | No fault, both racks slow | The fast rack is lost |
|---|---|---|---|
| 2 KiB | 8.5 s (0.2.0: 8.8 s) | 212 s (210 s) | 179 s (179 s) |
| Default | 3.2 s (3.2 s) | 4.0 s (3.2 s) | 4.4 s (4.3 s) |

So the original test misses its 5 s without its fault, and cannot judge a redirect. `RackLossWithSmallPushesTest` keeps it unchanged as an expected failure, beside one attempt every 4 s, which passes with 3.9 s.

Users can meet the same limit. With the default size, 300 kB/s and no fault, attempts took up to 1.0 s at a round trip of 200 ms to all servers, but 61 s at 300 ms (0.2.0: 60 s).
Losing the fast rack under that load gave 2.8 s at 300 ms, and 4.5 s at 550 ms. A fix would have to tell a link's own latency from its queue, which is a new congestion control. **We did not try that.**

It was [done in 0.3.0](client-speed-selection.md#the-send-limit), and the expected failure passes.

## A deadline for the second rack

At 1.2 s, a slice spent 1.15 s after the timeout on showing that the lost rack's other servers were silent too, and then needed two more round trips. It now stops waiting for that rack when those two round trips
would end later than 4 s after its start. On a fast network the silence is known long before. The slice still waits for a second domain, because a missed limit is better than one copy.

The longest attempt around the fault, in simulated time, over four orders of the primaries, each with a steady load and with a single attempt:

| Round trip to the remaining rack | 0.8 s | 1.0 s | 1.2 s |
|---|---|---|---|
| Before | 5.6 s | 5.4 s | 6.0 s |
| After | 4.5 s | 4.5 s | 4.9 s |

The expected failure at 1.2 s passes. **One case remains, as a new expected failure:** the fault comes 6 s after the client's start instead of 9 s, and two primaries are in the lost rack. The handshake with the second domain,
3.3 s in all, is then still in progress, and the attempt takes 5.6 s. Neither connecting at the first long round trip nor allowing for the round trip in a server's last answer changed that by itself, so both were dropped.

**A third attempt made that test pass, and was dropped too.** It connected to the spare as soon as a handshake with a primary had taken 0.75 s. The test fixes the time of the fault, so we varied that.
The longest attempt in seconds, in simulated time, with two primaries in the lost rack:

| Fault after the client's start | 0 s | 1.8 s | 2.7 s | 3.6 s | 4.5 s | 5.4 s | 6 s | 6.9 s |
|---|---|---|---|---|---|---|---|---|
| Round trip of 1.2 s, as released | 4.8 | 4.9 | 5.3 | 6.2 | 7.1 | 5.9 | 5.6 | 4.8 |
| ... with the early spare | 7.2 | 7.1 | 7.2 | 7.4 | 8.7 | 4.8 | 4.8 | 4.8 |
| Round trip of 0.8 s, as released | 3.3 | 4.0 | 4.9 | 4.5 | 4.2 | 4.3 | 4.5 | 4.2 |
| ... with the early spare | 4.7 | 5.2 | 5.7 | 4.3 | 4.3 | 4.5 | 4.3 | 4.3 |

It moves the miss to earlier faults, and enlarges it. With only one primary in the lost rack, the released client takes up to 5.7 s at 0.8 s, 7.0 s at 1 s and 8.4 s at 1.2 s if the fault comes during its first handshakes.
So the limit is also missed below a round trip of 1 s. A first write takes four round trips without any fault, and only a shorter handshake would leave time for a redirect.
