# The loss of the larger of two racks started no repair

**Found by** a model, as a contradiction between two documents. Repair was promised after 10 s of silence, but no server became dead while more than half were silent. The blocks kept one copy until an operator removed the rack.
After a failover, the [wait for many servers](bug-false-deaths-after-election.md) likewise delayed repair by up to 60 s.

**Cause.** From silence alone, a leader cannot tell failed servers from its own network or load. Both rules guessed from the number of silent servers.

**Fix.** It asks. Each server that has been silent for half of `dead-timeout` is probed by three that the leader hears, which report in their heartbeats. If all three fail, neither rule applies to it.
One witness that reaches it, or that runs an earlier version, leaves the rules in force. So does a single survivor, which has no peer to copy to.

A partition that leaves the coordinators with the smaller rack looks the same, and now starts a repair there too. Jobs on the other side keep their leases, because their servers' reports are overdue.

**Tests.** `MassFailureTest`: the larger rack, a majority that only the leader cannot reach, the leases in a partition, and 22 of 50 servers that fail with the leader.

**Cost.** Two additive fields, and three probes a second for a silent server until it is dead. The smaller rack then stores both copies of every block, as it already did if it had half of the servers.
