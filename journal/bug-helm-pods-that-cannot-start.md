# The Helm job skipped some broken pods, and waited for others

**Found.** An independent tester, a model, on real processes of `5005d26`: `helm rollback` succeeded and left the failed wave's pods pending. One server with a failed volume made `helm upgrade` fail after 10 minutes.

**Cause.** The job recognized a broken pod only by a waiting container, and then required its replacement to become ready.

**Fix.** It deletes outdated pods that are pending or waiting, and unready coordinators, without waiting for them; admission of the first lock waits instead. After the last wave it deletes the outdated pods of dead servers.

**Test.** `HelmChartIT.replacesPodsThatCannotStartWithoutWaitingForThem`. The unready coordinator of `replacesACoordinatorOnlyWhileAllAreReady` is now running instead of pending; its assertions are unchanged.

**Cost.** A release succeeds although such a server stays down, as an upgrade on hosts does.
