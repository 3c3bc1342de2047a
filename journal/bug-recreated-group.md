# The repair pass of a deleted group settled its successor

**Found by** an independent tester (a model), with `leads/recreated-group`. A shuffle was deleted during its repair, written again and damaged again. The status became clean with one copy.

**Cause.** A pass found its queue entry by the group's key, and compared a counter that starts at 0 in each entry.

**Fix.** Entries have ids, and a pass finishes, fails or releases only the entry that started it.

**Test.** `RepairQueueTest.passOfADeletedGroupDoesNotSettleItsSuccessor`, which failed before.

**Cost.** None.
