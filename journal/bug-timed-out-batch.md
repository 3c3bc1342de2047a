# A read ended normally after `orTimeout` had dropped a batch

**Found by** an independent tester (a model), with `client/timed-out-batch`: `readBatch().orTimeout` expired while the server restarted,
and the next call ended the read with 0 of 300,000 bytes.

**Cause.** `BatchQueue` closed a batch that it could not hand over, and recognized only a cancelled future as the reason. It then asked the read to fail,
but `fail` ignores a queue that has its last batch and is empty. So the last batch could vanish without an error.

**Fix.** The queue remembers a delivery until it has completed the future itself, with that batch. Any other completion fails every later call.
Reading the other entry points found two more ways to drop bytes:

- `readBatch` took a batch and could then throw an `OutOfMemoryError`. The reader now records the error, and later calls fail.
- `Blocking.await` never ran the cancellation check if each wait was under 100 ms. It now also runs before the wait.

Keeping the batch for the next call was rejected: `cancel` has always ended the read, and one rule for all completions is simpler.

**Tests.** `AbandonedOperationTest.failsAReadWhoseCallerHasCompletedItsFuture` and `checksCancellationBeforeAShortWait`, and `LocalFailureTest.anErrorInReadBatchFailsTheRead`.

**Cost.** None in speed or format. A caller that uses `orTimeout` must start a new read.
