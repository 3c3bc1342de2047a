# A new leader's wait for its servers had no margin

**Found by** a model, in the run [on 400 servers](scale.md) in which a new leader declared 165 live servers dead. The earlier fix, which counts from the last reconnection, would have covered that gap by one second.
It was not reproduced on real processes.

**Cause.** The wait was one `dead-timeout`, whether one server was missing or nearly half of the fleet. The second case is much more likely a leader that is short of CPU.

**Fix.** The wait is one `dead-timeout` for each 20 missing servers, and at most six.

**What failed on the way.** A leader that hears no server at all could hand over, in case only it is cut off. That was tried with a limit of 70 s and removed: when the servers
are really down, the leadership rotates for ever, and each election restarts all leases.

**Test.** `FleetSilenceTest`, which failed before.

**Cost.** If more than 20 servers fail together with the leader, and [no peers confirm it](bug-majority-loss-starts-no-repair.md), their repair starts after 20 to 60 s instead of 10 s.
