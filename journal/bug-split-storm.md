# A split storm on a busy machine scattered groups, and delayed writes by 33 s

**Found by** the developers (models), with `split-storm --seed 403122` beside other load. It showed in both runs after [the first attempt at a fix](bug-slow-fleet-scatters-groups.md):
redirects of 33 and 18 s, groups on 10 and 12 servers, and the load process at its limit of 20,000 open files.

**Cause.** Counters for each second, in a temporary build, showed that the drain itself passed in 3 s. The collapse began 6 s later, when the server *returned*:

1. 1,600 sessions connected to the new JVM at once, and hundreds of handshakes timed out. No other server ever timed out.
2. Each such session took that for the start of a rack's loss, in which any server that leaves a probe unanswered for 250 ms is suspect. On the busy machine, most did.
3. So it connected to the five spares, and then to all servers: up to 3,200 new connections a second. They slowed every answer, which made more servers suspect. Saved slices fell from 9,000 to 200 a second.

**Fix.** A timeout of a server that has drained, or is in maintenance, is no evidence about other servers. And the failure detector notices when its suspicions are wrong:
while answers of two servers *arrive* late, a short silence starts no search of the spares, and only a timeout moves a write past the primaries. A rack's loss produces no late answers, so its detection is as fast as before.

**What failed on the way.** The first rule wanted late answers of two servers within 1.5 s. It lapsed just when needed, when one of a writer's two servers died. The second server may now be 10 s old.
Counting only probes missed busy connections, which send none. A slice with two acknowledgements also went to a spare, because their confirmation takes further round trips; it now waits.
A test that paused the servers in turns caused real timeouts everywhere, in which scattering is right. The test now adds latency instead.

**Tests.** `SlowFleetTest.probesNoSpareBecauseARestartedServerIsSlowToAnswer` and `keepsAGroupOnItsPrimariesWhileAllAnswerLateAndOneIsSilent`.

**Result.** On 8 cores beside a load average of 50 to 200, every group stayed on 3 servers, and no descriptors ran out. The longest redirects with seed 403122 were 3.9 s (first rule, with the counters), 2.4 s and 2.7 s.
With seeds 7311 (first rule), 7312 and 7321 they were 1.6 s, 3.2 s and 3.6 s. The target of 1 s is still missed. In the warm-up, which the scenario excludes because all 22 JVMs are cold, they reached 6.6 s.

**A new bug.** A tester, a model, lost one of two racks while the other answered after 550 ms. Its servers timed out one after another, and writes took over 10 s. Late answers no longer excuse the rack of a server that has just timed out.
Suspecting and probing that rack gave 6.5 s in `SpareSearchTest.savesWithinTheLimitIfOneRackIsSilentAndTheOtherAnswersLate`. The test passed its 5 s once the slice also stopped waiting for their timeouts.

That was not enough: the tester's case on real processes still took 7.0 and 7.7 s. [Its own entry](bug-rack-loss-with-latency.md) has the rest.

**Cost.** If servers without a common rack fail while the others answer late, they time out one after another. Servers that are really silent for 1.5 s are still left, so a fleet that stalls that long can still spread a group.
The lead about [the location hint](bug-deep-location-hint.md) concerns reads, and played no part here: no read had begun when the collapse did.
