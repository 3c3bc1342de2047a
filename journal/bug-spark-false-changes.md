# Deterministic jobs still counted as changed

**Found by** independent testers (models) and by the author of the digest. After a loss, each job failed as nondeterministic although Spark alone survives.

**A fallback.** Spark's reader aggregates blocks as they arrive, and [one reader for each map](bug-spark-input-order.md) could not aggregate across maps, took quadratic time, and
read a range of partitions in another order than Faro. `FallbackBlocks` now fetches batches of 4 MiB with Spark's fetcher and delivers them in Faro's order. Early blocks wait in 16 MiB, and one that does
not fit is fetched again. Test: `FallbackOrderIT`. Cost: batches do not overlap, and adjacent blocks are not fetched as one. Not measured.

A tester (a model) then found that two `reduceByKey` of doubles still failed when they moved from Faro to the fallback. Spark's writer sorts combined records by hash code, and the iterator that Faro used
does not. That order decides the collisions in the reducer's table. Faro now sorts likewise (`combinesInTheSameOrderAsFromFaro`), at the cost that Spark's writer has. Not measured.

**Enum keys under Kryo.** Kryo's bytes do not delimit entries, and an entry's bytes depend on the class names and references before it, so entries cannot be hashed separately.
The plugin instead makes Kryo write JDK tables with enum keys sorted by name, in the same format. Test: `LineageRollbackIT.acceptsHashTablesWithEnumKeysInAnotherOrderWithKryo`. Cost: one sort for each such table.

**Open: other tables.** Sorting all keys would need an order of arbitrary objects. Their bytes give one, but serializing a record twice [broke custom serializers](bug-spark-digest-serializers.md). For an
unknown class no hash can decide at all: a table and a list can write the same bytes, and only the table may be reordered. `acceptsHashTablesInAnotherOrderWithKryo` is expected to fail.
A prototype sorted comparable keys too. A reader then iterates colliding keys in another order than with the built-in shuffle, without any fault: `{17, 1}` arrived as `{1, 17}`. Enum keys have no fixed order to lose.
Sorting Scala maps with enum keys, or keys that contain an enum, would not have that flaw, and was not built.

**Open: equal records with other bytes.** A tester (a model) found two more. Kryo writes a back reference for a shared instance, and input that is read from a checkpoint no longer shares it;
`acceptsEqualObjectsThatAreNoLongerSharedWithKryo` is expected to fail. The other is a Python class that a task defines, for which [an attempt failed](bug-spark-pickled-code.md).
Two prototypes of Kryo's reference resolver gave equal strings equal bytes, and both changed records without any fault:

| Prototype | What it broke |
|---|---|
| Share all equal strings | An `IdentityHashMap` with two equal keys arrived with one. |
| Share no string | A lookup in such a map found nothing, and a list of 10,000 references to one string grew from 21 kB to 10 MB. |

Leaving the bytes alone needs the extent of each object in them, which the resolver is not told. For mutable objects, sharing is part of the value: a write through one reference shows through the other.

**Not a false change: the order of a Python dict.** Python defines it as the order of insertion, so it is part of the value, like the order of a list. Let a map send `dict.fromkeys(ids in random order)` to two
partitions, whose reducers take the first and the second half of its keys. Without a loss each id appears once. With one reducer on each attempt, ids repeat, and the attempts differ only in that order.
A digest that ignores it, as that of 0.2.0 did, therefore breaks P129. A dict that is built from input in a fixed order is equal after a recomputation (`PySparkIT`).

**Open: aggregations that spill at other points.** Spark spills when the executor's other tasks leave too little memory, which a plugin cannot replay. The sums are then other numbers,
such as `(0.1 + 0.2) + 0.3` and `0.1 + (0.2 + 0.3)`, and no digest can accept them safely:

1. Let a map write the sum `x` to two partitions, and its recomputation `y`, one bit apart. One reducer has delivered `x`.
2. Another job writes a random choice of `x` and `y` to both partitions, and selects the rows equal to `x` in the first and all others in the second. Mixing its attempts returns a row twice or never.
3. The plugin sees the same records in both jobs, so a digest that accepts the first accepts the second. That excludes rounding and ignoring floats, which 0.2.0 did for PySpark.

Such a job fails only if it has used the old records. `acceptsFloatingPointSumsThatSpilledAtOtherPoints` is expected to fail.
