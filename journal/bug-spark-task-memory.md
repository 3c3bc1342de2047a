# Jobs ran out of memory that fit with the built-in shuffle

**Found by** independent testers (models). No fault was involved.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A sort-merge join over 4,000 partitions could not get a page | The read's index took the task's whole share, and cannot spill | It takes at most half a page of Spark's, about a sixteenth of the share or less | `BuiltInParityIT.readIndexLeavesMemoryForOtherOperators` |
| Hash maps to 2,000 partitions exhausted the heap | Each Java serialization stream keeps its last 100 objects reachable, and only their bytes were charged | A buffered byte is charged eight times | `accountsForObjectsThatJavaSerializationRetains` |
| Kryo without automatic reset exhausted the heap at 5,000 partitions | Each partition's stream has its own Kryo instance, measured at 50 KB, and was charged 4 KiB | It is charged 64 KiB | `accountsForTheKryoInstanceOfEachStream` |
| A sort that feeds Python failed or hung | The writer spilled only for its own thread | It spills for any thread. It releases its lock while it waits for the memory manager, whose monitor the other thread holds | `writerSpillsForAnotherThreadOfItsTask` |
| PySpark's `groupByKey` with one frequent key exhausted the heap | The digest kept a node for every memoized object of a 45 MB pickle | Above 1 MiB, a first pass finds the objects that are referenced again | `PickleHasherTest.retainsOnlyTheReferencedObjectsOfALargeRecord` |

The factor of eight is an estimate from boxed integers in a hash map. Objects with large transient fields exceed it.

**Cost.** Small executors read wide ranges in more requests, and Java-serialized maps push smaller blocks when memory is short. Large pickles are parsed twice. Not measured.
