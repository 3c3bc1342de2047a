# A disk copy from before an unregistered process passed as current

**Found by** a model, as the remainder of [the disk copy under a lock](bug-disk-copy-under-lock.md). A server stopped as planned, started without a leader, took writes, and was restored from a copy of that stop.
Its registration was clean, and the blocks had one copy under a clean status.

**Cause.** The coordinators notice a rollback by comparing the checkpoint with the last process that they know. They never knew this one.

**Fix.** A copy on a process that has not registered settles no group. The process says so in its phase notice. A writer then has the other holder check the group, as for a copy on a dead server.
That holder keeps the group pending, and checks it every 2 s, until the process or its successor has registered. An unregistered sender of repair copies has the receiver check too.

Two passes still count such a process. A last copy cannot be repaired in any case. A failed flush must finish without a leader, and its server's next start has all groups checked.

**What failed on the way.** The first version did not count such a copy at all. A tester (a model) showed that whole groups then got a third copy in an outage of the coordinators, which put an application over its quota
(`restartWithoutALeaderMakesNoThirdCopy`).

**Rejected.** The coordinators cannot tell this history from an ordinary restart, so they would have to check all groups after each one.
Having the process make two more copies, or tell its peers, fails if it is cut off from them or stops first.

**Test.** `ServerIdentityTest.diskCopyFromBeforeAnUnregisteredProcessStartsARepair`, which was expected to fail, now also with peers that reach no server for a while.

**Cost.** One additive field, and one request for each new repair connection. While the coordinators are down, the groups that a restarted server takes count as under-replicated. Clients before 0.2.1 do not ask for the check.
