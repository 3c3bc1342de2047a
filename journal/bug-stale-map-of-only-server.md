# A client whose only reachable server had a stale map never asked the coordinators

**Found by** reading the code (a model), and then shown in tests. One known server answered but was cut off from the coordinators, and the server with the blocks had moved to another address.
A read waited for its whole timeout, a write found no server, and `findMissingAttempts` named intact attempts, although the client could reach the leader.

**Cause.** A client asked the coordinators only while no server was connected. Any answer counted as a refresh, however old its map.

**Fix.** A read or write that has had no usable server for 5 s asks the leader, if no server has given it a map that a leader confirmed in that time. A search does so once before it ends.
The leader's answer also counts as the confirmation that a loss error needs, as it already did for servers before 0.2.1.

**Rejected.** Asking at every stale answer. Servers before 0.2.1 report no age, so each of their planned restarts would send all writers to the coordinators.

**Tests.** `StaleMapTest`, which also checks that a read waits 60 s for a restart without any request to a coordinator.

**Cost.** On servers before 0.2.1, an application whose reads wait for a restart asks the leader every 5 s from each client. If no coordinator answers, a search that found a server down ends 2 to 5 s later.
