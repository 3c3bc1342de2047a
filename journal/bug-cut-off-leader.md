# A leader that no server reached kept the leadership

**Found by** an independent tester (a model) as a lead. A script on real processes then dropped the packets of all servers and a driver to the leader only.

**Cause.** Raft sees only its peers. The followers kept redirecting everybody to a leader that nobody could reach.

**Fix.** Each coordinator tells its peers how many heartbeats and server registrations it has received; a fleet that has just started sends only the latter. A leader that has had none for 10 s moves the leadership to a follower that had one in the last 5 s.

Silence alone would move the leadership in circles while the fleet is down. Comparing rates would cover a partial cut, but would also depose a new leader that is still admitting a large fleet's connections.
So a leader that one server still reaches stays, and `faro coordinator transfer-leader` moves it. While it hears less than half of the servers, no lease expires.

**Test.** `CutOffDetectorTest`.

**Cost.** One additive field between coordinators.
