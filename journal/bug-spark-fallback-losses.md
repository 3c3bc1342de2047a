# In a fallback, four lost executors failed a job

**Found by** an independent tester (a model). Four of six executors lost their shuffle files, and the job aborted after four stage attempts. Spark alone and 0.2.0 survived that.

**Cause.** Since [readers fetch in the order of the maps](bug-spark-false-changes.md), they all fail at the first lost one, and Spark unregisters only its executor. Spark's own readers fetch in a random order, and so name different executors.

**Fix.** A reader of the built-in shuffle reports a failed fetch to the driver, as a reader of Faro does. The stage thus gets the [extra attempt](bug-spark-last-attempt.md), before which all maps run again, however many executors are lost.

**Rejected.** Probing the other executors after a failure would find several in one attempt, but only by chance. One after another, the probes of dead hosts would also end after the next attempt has started, when Spark ignores them.

**Test.** `FallbackLossIT`.

**Cost.** Such a loss takes one attempt for each executor, and from the fourth on recomputes intact maps too. Without the digest, a stage with two such inputs can still abort, because only one of them runs again.
