# No alert fired when most servers were down

**Found.** An independent tester, a model, on real processes of `5005d26`: with two of three servers down, reads failed and no alert was pending after 190 s.

**Cause.** The leader declares nobody dead while most servers are silent, and the metrics had only that status.

**Fix.** The gauge `faro_coordinator_unreachable_servers`, and the alert `FaroServersUnreachable`.

**Test.** `MonitoringIT.prometheusScrapesAnswersDashboardAndAlerts`.

**Cost.** Operators must install the new rules.
