# A server without coordinators kept refusing an application that was below its quota again

**Found by** an independent tester (a model). A `replicated` write failed with `OutOfSpaceException` for as long as one of its primaries was cut off from the coordinators.

**Cause.** A quota refusal changed only with the answer to an inventory, and one server's refusal fails the attempt.

**Fix.** A server drops its refusals when a peer has a newer cluster map, which shows that a leader works and that the others enforce the quota. A timeout would also lift all quotas in an outage of the coordinators.

**Test.** `CutOffServerTest`, which fails with the fix reverted.

**Cost.** The refusal lasts until the server is declared dead, about 11 s. It then enforces no quota until it reaches a leader.
