# Leads about servers that changed no product code

Testers (models) raised the first two by reading the code.

**Forwarding across a cut between racks.** With `replication=server`, each pair of servers waits 1.5 s for its own silent connection. In the simulation, 20 servers in two racks took 40 maps of different shuffles in sequence, normally in 0.3 s.

| Fault | Longest map | All 40 |
|---|---|---|
| One rack pauses | 2.9 s | 3.6 s |
| The racks' servers cannot reach each other, and the writer reaches all | 1.5 s | 28 s |

The first is within the 5 s for a failed rack. In the second no server has failed or is unreachable for the writer, and no write waits 5 s, so no guarantee is broken. A writer could stop forwarding after a slow answer; that was not tried.

**A hung disk and the `members` file.** One thread writes the file to all disks, so a disk that hangs during a save, or up to 20 s before it, keeps the others' files outdated until the hang ends. This follows from the code and was not run.
Any file that the disks have saved is from after their registration, so an outdated one never makes them look replaced, and the leader relies on a file only after a heartbeat has reported it.
What remains are old addresses of peers, if the host also restarts during a coordinator outage. The server then takes writes as an isolated one.

**`ReadProgressTest` failed once on a busy machine.** In 1 of 69 repetitions its range read finished before the first progress frame. The read named one of the last blocks written, and about a fifth of the runs still had one of those in the cache, which is the probable cause.
It now names a block from the middle. The assertions are unchanged.

**Lost data, read during consecutive waves (open).** In seed 15000271 at `3ac2a86`, every disk was erased, and an upgrade with restarts of 90 s followed. Reads that spanned two waves, between which all servers ran for 0.1 s,
ended after 120 s with `DataUnavailableException`, where the checker requires the loss error. The error named the partitions, and the data was really gone. The guarantees allow this error while any member is down,
so the checker is stricter than they are. It is unchanged, and a rare seed can fail in this way. No fix was tried.
