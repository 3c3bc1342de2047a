# Repair state in the catalog

## Problem

Repair listed every group under the store lock, and kept about 350 bytes of its own for each (estimated from the fields). A server that had inherited more groups than its
heap budget could not hold that list, so it [skipped its largest applications](bug-full-heap-stops-all-repair.md). Every server also repeated the list
four times a second while a spare or split group took pushes.

## Options

| Option | Problem |
|---|---|
| A cursor, and a bounded queue that pauses it | Groups whose passes keep failing fill the queue and starve the rest. The marks of hidden last copies have no bound. |
| An entry only for each pending group | After a crash every group is pending. |
| Five fields in the catalog's group, and queues of references | Built. |

A deletion now corrects the totals at once, so the timers that looked for deleted groups are gone, and so are the version counters that told a
deleted group from its successor. A scan takes the lock for 1,024 groups at a time, and only an event starts one.

The first draft kept a timer for each failed pass. 160,000 groups without a target would have filled the heap with timers, so one timer now offers them all.

## Stops and locks that waited for repair

- **A failed flush with a full rack.** The goal of two copies in two racks had no fallback, so the server never exited. One copy on a peer's disk saves a block,
  and the stop counts as a crash, after which that peer repairs. A decommission does not finish on this weaker goal.
- **A bad sector during a decommission.** The byte that holds back the decommission also held back the lock's exit check. It stays in
  `under_replicated_bytes`, because a leader of 0.2.1 would otherwise finish the decommission, and a new field tells later leaders to subtract it.
- **A hidden single copy** failed its pass forever, which blocked every lock. It now counts as hidden bytes.

## Replaced tests

| Test | Reason |
|---|---|
| `RepairQueueTest` | The class is gone. `RepairTableTest` and `RepairPolicyTest` have its cases. |
| Two cases of `FullHeapRepairTest` | They required that large applications wait. The former expected failure now requires their repair. |
| `FullHeapIT` | Its groups are now `replicated`, and each must get a pass in the full heap. |
| `SyncedGroupsTest`, two cases of `RepairTest`, two of `EarlierClientTest` | They covered nodes and clients before 0.2.1. |
| `CreditTest.reportsAFillingBufferBeforeItIsFull` | The flag was for 0.1.0. The test checks the grant at the same threshold. |
