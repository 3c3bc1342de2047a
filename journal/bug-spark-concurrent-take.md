# A `take` continued another thread's sequence of jobs

**Closed in 0.3.0** by [the seal](spark-seal.md). The rest describes 0.2.1.

**Found by** an independent tester (a model). During the first job of a `take`, its shuffle was lost, and another thread's `first` recomputed it. The `take` returned 415 rows with 340 distinct ids of 400, without an error (P129).

**Cause.** A job does not name its `take`, so the second job was compared only with the newest one that had ended at that partition, which was the `first`.

**Fix.** It is also compared with every `take` that has delivered a result since the newest one's last job started.

**Open.** The other call can start in the short time between two jobs of the `take`. The jobs then equal those of a finished `first`, a loss, and a new `take`, which must succeed (P129).
`PySparkIT.failsTakeWhoseJobsSurroundAnother` is expected to fail.

**Test.** `PySparkIT.failsTakeThatOverlapsAnotherOnNewContent`.

**Cost.** Of two overlapping calls on different contents, the one on the new content can fail too. Its rerun succeeds.
