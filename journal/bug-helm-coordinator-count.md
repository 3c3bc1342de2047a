# Helm accepted another number of coordinators

**Found.** An independent tester, a model, by reading. The manual says that the number is fixed, but a lower one would have stopped voters.

**Cause.** The chart compared only the disks with the installed StatefulSet.

**Fix.** It compares `coordinator.replicas` too, and fails before any change.

**Test.** `HelmChartIT.refusesAChangedDiskSizeOrCoordinatorCountBeforeAnyChange`, against a control plane without kubelets.

**Cost.** None.
