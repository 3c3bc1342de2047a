# Copies on a server that had been empty counted as written

**Found.** A tester, a model, on real processes of `e393d0d`: a new server got repair copies and restarted before it had reported them. The application's usage became 25.2 instead of 16.8 MiB, and its writes failed. It came with `5bb4a6d`, and is in no release.

**Cause.** The leader took every report for a server's first until one had a shuffle's size, which an empty server never sends. In a first report, all bytes that are not marked as copies count as written, and a restart removes the marks.

**Fix.** Only a report that follows bytes without sizes counts as a first one again.

**Test.** `ApplicationsTest.copiesOfAServerThatWasEmptyMakeNoSurplusCountAfterItsRestart`.

**Cost.** Nothing.
