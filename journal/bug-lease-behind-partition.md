# A driver that was cut off with its rack lost its lease while it read

**Found by** a model that checked the lease promise against the code. The guarantees say that pushes and reads keep a lease.

**How it showed.** A driver and one server of three are cut off for 12 minutes, and the driver reads from that server every minute. When the network returned, its data was deleted.

**Cause.** Only a server's report tells the leader of a read. The leader took a missing report for no activity, as long as it heard half of the fleet.

**Fix.** A lease does not expire while a server that the application may be using owes a report: one that stores its data, or one that became silent together with its driver.
A new leader knows neither, so every absent server counts for a driver that it has not heard. A server in a planned stop serves nothing, and counts only once it is dead: by then it may have started again behind a partition.
The first report after an absence renews the leases of all applications in it.

Keeping the activity on the server until a leader acknowledges it would be more exact, but a restart forgets it, and servers of 0.2.0 do not keep it.
Waiting for every absent server would let one dead host keep the data of every driver that dies later.

**What cannot be had.** A dead driver and a dead server look the same as a running job behind a partition. So either that job loses its data, or the dead driver's
data outlasts its lease. I chose the second. An application that first uses a server after that server has long been cut off is still not seen.

The same holds for a server that stays in a planned stop beyond `restart-timeout`, which a tester (a model) reported. The leader hears the same from one that has started again behind a partition and serves a job there.

**Tests.** `UnreachableServerLeaseTest`, and the simulation's `LeaseExpiryTest.driverThatIsCutOffWithAServerKeepsWhatItReads`. Both fail without the fix.

**Cost.** A dead driver's data stays until such a server is removed, or for one `lease-timeout` after its return. `faro app evict` deletes it at once.
