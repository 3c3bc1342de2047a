# Deleted shuffles on a stopped server counted towards the quota

**Found by** an independent tester (a model). An application near its quota deleted shuffles and wrote as much again during a planned stop, and got `OutOfSpaceException`.

**Cause.** The leader kept the stopped server's last inventory, which has no bytes for each shuffle, so it could not subtract the deletions.

**Fix.** Inventories have the bytes of each shuffle, and a stopped server's count until their deletion. At first it added nothing to the usage, which let an application pass its quota during a wave.

**Test.** `ApplicationsTest.stoppedServerAddsNoUsageBecauseItCannotReportDeletions`, which failed before, and `shufflesOfAStoppedServerCountUntilTheirDeletion`.

**Cost.** A stopped server of 0.2.0 or earlier adds nothing, because it reports no such sizes.
