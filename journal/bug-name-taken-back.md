# An old or duplicate process took a name from the server with the data

This describes 0.2.1. [server-ids.md](server-ids.md) has the design that replaced it, and closed what is open here.

**Found by** independent testers (models), with `history/replaced-process-returns`, `review/replaced-host-boots` and `coordinator/duplicate-name-wins-at-failover`.
The rightful server was locked out or told to exit, and its `disk` blocks were reported as lost.

**Cause.** The coordinator remembered one previous incarnation, and otherwise gave the name to any process while it had no live heartbeat: in every planned restart and after every failover.

**Fix.** `SuccessionCheck` ties the id to one history of disks. Empty disks at another address get it only from a dead server. The record keeps the map version of the last such takeover, and a
registration carries the version of the last map that its disks got from a leader, from the `members` file. Older disks are refused as replaced, and copy their blocks to the members.
They are accepted at the successor's own address, so that a disk that was not mounted can return. A new leader treats a server that it has not heard yet as running.

A running process may register again over one at its own address that never sent a heartbeat, which is the delayed request of a crashed process
(a tester's lead; `ServerRemovalTest.delayedRegistration...`).

**What failed on the way.** The review's rule by disk ids admits the old host whenever the successor is dead, and has to follow disks that are added or drained. A map version needs neither.

**Disks without the file.** Two more testers (models) got past the check with disks that were read-only, had all been exchanged, or had run only 0.2.0. The file is now read from failed disks too, and written to each
added one (`SavedMembersTest`). Without it, a process at the address of a replaced server counts as that server (`replacedHostWithoutAWritableMap...`).
A third tester found that a disk swapped at its path still got no file, and that the address rule refused a successor of 0.2.0 that moved to the old host's address. The checkpoint of the last planned stop now outweighs
the address (`ServerRemovalTest.successorWithoutASavedMap...`). After a crash, such a successor has to start once at its previous address.

**At a new address,** a process of 0.2.1 without the file is refused if the id has been replaced and the current disks have the file, which their heartbeats report.
The successor's version alone is no evidence, because it can crash before its first save (`SuccessionWithoutMapTest`, and a variant of `replacedHostWithoutAWritableMap...`, which failed before).

**No rule decides the rest.** After a crash, a process of 0.2.0 sends its name, ids, address and options, a random incarnation, and no stop token. None of these depends on which of the two hosts it runs on.
Any successor may be rolled back to 0.2.0, so for each such request of the replaced host there is a history in which the rightful one sends the same, and the leader must give both one answer.
A process of 0.2.1 on disks without the file could add its disk ids, but a successor of 0.2.0 never told the leader its own, and one that has stored no block leaves nothing else to compare.
The leader takes the likelier history: it refuses the former address, and accepts a new one, which every restarted Kubernetes pod has. `SuccessionWithoutMapTest` has both requests twice, once as an expected failure.

**Under a leader before 0.2.1,** no fix exists. A replaced host that runs 0.2.0 too executes no code that a later release can change. For a later host, only that leader's code could help. It gives the name to any process while it has no live heartbeat. The old host could read the map first, and would find its id at an unknown address
with a higher epoch. A rightful server sees the same if it ran an earlier version, or crashed, at another address in between, and must not lock itself out
(`EarlierLeaderTest.replacedHostDoesNotTakeItsNameBack`, expected to fail). By the code, a displaced server of 0.2.1 learns of it from its peers and copies its blocks to the members.

**Tests.** `ServerIdentityTest.replacedHostDoesNotTakeItsNameBack` and `duplicateNameWinsNeitherAFailoverNorAPlannedRestart` failed before. `earlierDisksReturnAtTheSameAddress` guards the exception.
`MembershipTest.repairEpochRisesAfterCrashLostBlocksAndEmptyDisks` took the name of a server that was not dead; it now waits for the death.

**Cost.** A replacement at a new address waits for `dead-timeout`, for `restart-timeout` after a planned stop, or for `server remove --force`. The first save of the file costs one log entry. The address rule forgets a host after 48 later removals and replacements.

**After `recover` from a backup that is older than the replacement,** the log lacks the takeover. A tester (a model) showed that the replaced host then gets its name back while its successor reboots.
The successor copied its blocks to the members, and no read failed. The manual now lists this among the lost changes. No fix was tried; `SuccessionWithoutMapTest.replacedHostIsRefusedAfterARecoveryFromAnEarlierBackup` is expected to fail.
