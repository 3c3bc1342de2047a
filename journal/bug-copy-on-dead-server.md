# A copy on a dead server started no repair

**Found by** an independent tester (a model), with `history/dead-spare` and `history/dead-primary` (2 of 3 runs). A server that was cut off from the coordinators took writes and crashed.
The status said that repair had finished, while those blocks had one copy.

**Cause.** The crash of a dead server does not change the map. A timer rechecked groups every 20 s, but only for dead servers among the leading candidates, and the status was clean in between.

**Fix.** Each slice carries a second hash, of the repair epochs and the dead servers of the writer's map. The other holder checks the group, and counts it as pending from the append, if its own hash differs.
A writer that knows the server to be dead sends the unmatched topology hash. For a client without the hash, every write counts while a watched server is dead. The timer is gone.

**What failed on the way.** Counting all appends as pending while a watched server is dead needs no new field. But under steady load the status would never be clean until the operator removed the server.

**Tests.** `ServerIdentityTest.copyOnADeadPrimaryIsReplacedBeforeTheStatusIsClean`, which is deterministic, `copyOnADeadSpareIsReplaced`, and
`RepairTest.writeWithoutAFailureHashIsCheckedWhileAWatchedServerIsDead`. Each failed before, the first in one of its two variants. They replace the unit test of the timer.

**Cost.** One additive field of 6 bytes in each slice. After a failure, the writes of a client cause checks until it has the new map. Under writes of older clients, a dead server keeps some bytes pending.
