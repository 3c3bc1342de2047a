# An attempt committed without the bytes that an `OutOfMemoryError` had dropped

**Found by** an independent tester (a model), with `client/out-of-memory-flush`: the caller caught the error of `flush`, freed memory and continued.
The attempt committed, and its read ended normally with 20,000 of 620,000 bytes.

**Cause.** `AttemptWriter.sealBuffer` removed a group's buffer before it allocated the merged one. The blocks had no sequence numbers yet, so no reader could notice the gap.

**Fix.** Whatever `write`, `flush` or `commit` throws while it changes the buffers aborts the attempt. The failure is first stored in a field, because the abort
allocates and can throw too; the next call then repeats it. A buffer stays where the abort releases it until it is sealed.

`BlockingWriter.write` had the same flaw: an interrupt between two parts of a large array left a prefix in the stream, and the caller could not know its length.
It now aborts the attempt in that case. An interrupt before the first byte leaves the attempt usable.

**Tests.** `LocalFailureTest.anErrorInAWriterMethodFailsTheAttempt`, for each of the three methods, and `AbandonedOperationTest.abortsAnAttemptAfterAPartialWrite`.

**Cost.** A caller can no longer continue an attempt after such an error, even where no byte was dropped.
