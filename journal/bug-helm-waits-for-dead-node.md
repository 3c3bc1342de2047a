# A node without power hung `helm upgrade`

**Found.** An independent tester, a model, on real processes of `3e94727`: the job deleted a dead server's pod and waited until Helm's timeout, so no coordinator was upgraded. The control plane was real, and the kubelets were a stand-in.

**Cause.** `kubectl delete` waits for the kubelet's confirmation.

**Fix.** The job does not wait for the deletion of pods that cannot start or are dead. It no longer counts a terminating pod as outdated, because its successor gets the new revision.

**Test.** `HelmChartIT.doesNotWaitForAPodWhoseDeletionIsNeverConfirmed`.

**Cost.** Nothing.
