# Deleted shuffles on a stopped server counted towards the quota

**Found by** an independent tester (a model). An application near its quota deleted shuffles and wrote as much again during a planned stop, and got `OutOfSpaceException`.

**Cause.** The leader kept the stopped server's last inventory, which has no bytes for each shuffle, so it could not subtract the deletions.

**Fix.** A server in a planned stop adds nothing to the usage until its next inventory.

**Test.** `ApplicationsTest.stoppedServerAddsNoUsageBecauseItCannotReportDeletions`, which failed before.

**Cost.** During a wave, an application can exceed its quota by what it stores on the stopped servers.
