# A lock was granted while another domain was stopping

**Found.** An independent tester, a model, saw it once on `5005d26`. A test of the leader logic confirms it.

**Cause.** After SIGTERM a server reports `drained` only at the end of its flush, and admission looked at nothing else.

**Fix.** Admission also waits while a server of another domain refuses writes for a planned stop.

**Test.** `MaintenanceLocksTest.admissionWaitsForAServerThatFlushesAfterSigterm`.

**Cost.** A stop that cannot finish blocks the locks of other domains. Servers of 0.1.0 do not report the reason of a refusal.
