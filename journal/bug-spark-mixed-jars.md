# An executor with another jar failed without naming the cause

**Found by** an independent tester (a model). The jar of 0.2.0 was replaced under a running application, which then started an executor. Its tasks failed with a bare `OptionalDataException`.
In the other direction, they failed with a `NullPointerException`. No page said that a driver and its executors need the same jar.

**Cause.** The serialized form of `FaroShuffleHandle` had changed, but not its `serialVersionUID`.

**Fix.** It has a new one, so both directions fail with an `InvalidClassException` that names the class. `spark.md` says how to upgrade the jar while applications run.

**Not done.** Mixed jars in one application still fail. An executor of 0.2.0 neither checks pinned content nor reports its tasks, so accepting it would give wrong answers.

**Test.** `FaroShuffleHandleTest`.

**Cost.** None for an application with one jar.
