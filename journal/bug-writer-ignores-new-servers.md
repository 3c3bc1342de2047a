# A writer whose known servers all refused never learned of new ones

**Found by** independent testers (models), with `history/writer-ignores-new-servers` and `leads/full-disks-with-unwritable-server`.

**Causes.** A client asked for a newer cluster map after a failed connection or with a wait report. A server that refuses writes keeps its connection, and a wait is reported only when it ends.
So a writer with an old handle waited for `write.timeout`, or reported full disks, beside new and empty servers.

Second, only a dead server was exempt from the check that all disks are full. One decommissioned server, or one without a working disk, turned the `OutOfSpaceException`
after 3 s into a plain failure after `write.timeout`.

**Fix.** A slice that has considered every candidate and has no copy refreshes the map, at most twice a second for each application. The check for full disks
waits only for servers that may return from a restart.

**Tests.** `WriteDiagnosisTest.findsNewServersIfAllKnownOnesRefuse` and `doesNotWaitForAServerThatWillTakeNoWrites`.

**Cost.** A write fails after 3 s if the only server with space has failed disks, even if they would have recovered.
