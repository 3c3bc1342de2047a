# A deleted shuffle was reported as lost

**Found by** an independent tester (a model), with `client/read-deleted-shuffle`: a read after `deleteShuffle` threw `DataLossException`, which tells the caller to recompute.

**Cause.** A server omitted deleted blocks exactly as it omits lost ones.

**Fix.** A locate response carries the shuffle's deletion watermark. A search that lacks an attempt below it fails with a plain `FaroException`.
An error code would also have reached older clients, but repair asks for all attempts, and a read may already hold the blocks in question.

A second tester, a model, got the loss error again after the holder was removed. Each read now first applies the cluster's recent deletions, as a push does (`WriteAfterDeletionTest`).

**Tests.** `LossProofTest.reportsDeletedAttemptsAsNoLoss` and `LossEvidenceTest.namesTheDeletedAttempts`.

**Cost.** One additive field. Clients and servers of earlier versions still report a loss.
