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

**Neither of the first two loses data.** A write whose forward is silent is unacknowledged until two servers have it. A server that an outdated file isolates acknowledges as a member does, and if it was removed,
the other holder [checks the group](bug-copy-on-former-member.md).

**The simulation's `hung-disks` fault was never detected.** It held back the tasks of the disk threads before they started, and a server times only operations in progress. The file operations now block,
with the same durations, so about one such fault in eight passes the timeout of 20 s. `HungDiskTest` checks that this starts a repair.

Seed 15000271 has [its own entry](bug-loss-during-waves.md).
