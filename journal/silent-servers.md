# Sharing the detection of silent servers

## Problem

After a power loss, a job's waits summed to up to 6.6 s in simulation, although no write took 5 s: in seed 6111312, and in 6310023,
6310170, 6310292 and 6310298 with `--faults rack-power-loss`.

Four of the five were traced, and had the same cause. Two stages ran on clients that had no connection to the silent server, and each waited
out the **handshake** timeout of 2.5 s, plus 0.75 s for the spares in one seed. The budget had assumed three silence timeouts of 1.5 s.
Other clients had known of the failure for seconds.

## Options

| Option | Verdict |
|---|---|
| A shorter handshake timeout | Rejected on paper. The sum still grows with the stages, and a lost SYN would count as a failure. |
| The client asks a live server to probe the silent one | Rejected on paper. Clients must agree on that server, which may be in the failed rack. |
| Clients report their timeouts to the servers | Rejected on paper. One client's bad network would mislead all applications. |
| The leader lists servers whose heartbeat is 1.5 s overdue, and the servers relay the list in `PhaseNotice` | Built. It needs no new method or timer, and names a whole rack at once. A new connection gets the list with its first response. |

A report only sets a link to down, as an old cluster map does. The server's next answer undoes it.

## Results

`SilentServerTest` runs four stages on four clients after a rack's loss. Without the list they take 10.1 s, or 8.1 s with idle connections.

| Simulation at `cd480ec` | Seeds | Delay violations | Longest sum |
|---|---|---|---|
| Rack power loss, from 6310001 | 600 | 0; 4 before | 3.3 s |
| ... from 6410001 | 600 | 0 | 3.9 s |
| ... from 8510001 | 600 | 0 | 4.5 s |
| All faults, from 6110001 and 8610001 | 3,000 | 0; 1 in the first 2,000 before | Under 5 s |

Earlier commits of this change reached 4.2 s on the first two sets. Any change of timing gives a seed a different run.

Seed 6111395 reports a loss, also without this change. The only server of one rack stops, a writer saves single copies on disk in the other
rack, and one of those disks is erased. The guarantees state that limit, but the checker allows no loss for `erased-during-stop`.

On real processes, with 6 cores of a busy machine:

| Run | Without the list | With it |
|---|---|---|
| `overload --seed 93`: redirect; attempt stall | 1.8; 1.9 s | 1.8; **5.9 s**, and 1.5; 2.5 s at the end |
| `faults --seed 8101`, before the check below | | 41 faults, no violation |
| `split-storm`: redirect, and servers of a group | 0.6 to 0.9 s and 3 in three runs | Before the check below: 0.2 to 1.3 s and 3 in four runs; **18.9 s and 13** in one. After it: 0.9 s and **5**; 1.2 s and 3; **stopped after 80 s**; 2.4 s and 3 |

On 4 cores, `split-storm` collapsed with and without the list: the load process connected to so many spares that it reached its limit of 20,000 open files.
The run that was stopped after 80 s did the same. Neither it nor the one with 5 servers had applied a report. The run of 18.9 s has no logs.

## Wrong guesses

- **A heartbeat that is 1.5 s overdue is as good evidence as a silent connection.** On 5 cores, the leader listed 5 of 20 live servers for half a second during the warm-up
  of `split-storm`, while no connection timed out. Every client that received the list already found pushes late at many servers. So a client now ignores
  the list while many servers *outside* it are late. The exclusion is needed because a failed rack also makes many servers late.
  In the next three runs the leader listed two live servers, and no client applied a report.
- **Every long wait after a rack's loss is detection.** Seed 6310146 at `48a5388` had a read of 37 s. Repair copies to the first candidates *outside* the holder's rack,
  but the reader searched the next 7 of any rack, and the next 12 were in the failed one. It now also counts the independent candidates: 1.1 s.

## What remains

- Without a leader there is no new list, and each client waits for its own timeout. The simulated rack never contains a coordinator.
- With two racks, a client that has been idle rechecks the failed rack's primaries for 0.5 s before it writes a single copy.

## The thresholds in 0.3.0

While a request is pending, the client pings a server that has not answered for 250 ms. The server is down when its connection fails or is silent
for 1.5 s, and the client then reconnects every 250 ms while a request needs it. A quiet server is also down when the coordinator has had no heartbeat from it
for 2.5 s, until it answers. Three servers relay that list to each client, so the clients of a job do not each wait for a timeout.

While every answer takes 0.5 s longer than its server's lowest round trip, as behind a saturated link, these timeouts and the [limits of a push](../docs/java-client.md#how-a-write-selects-servers) grow by four times that delay, up to 10 s.
The first timely answer ends that.

Time in which the client's own event loop is behind does not count, so a client that is paused or short of CPU takes no server for slow.

Duplicate requests, connection attempts and wider searches share one **recovery budget**, which successful requests refill by 1/32 of their bytes.
Recovery that helps is refunded. While the budget is empty, the client sends no duplicates, widens no search early, and reconnects every 10 s.
