# A deleted shuffle counted as repair backlog

**Found by** a model, as the lead for the upgrade that stalled [on 400 servers](scale.md). The stall itself was not reproduced.

**Cause.** Servers hear of a deletion with their next inventory, up to 6 s apart in that fleet. A pass failed if the peer had heard first, or if the group disappeared under it.
A failed pass is backlog, and a wave is admitted only while none of its 20 servers has any.

**Fix.** An ended application needs no copy. When a peer refuses a batch as deleted, the pass pushes one attempt at a time from the highest, and drops those from the first refusal down.
That needs no new field, so it works with peers of 0.1.0. A failed pass becomes backlog only if its group still exists at the next scan.

**Tests.** `RepairTargetTest.attemptsThatAPeerHasDeletedNeedNoCopy` and `applicationThatHasEndedOnAPeerNeedsNoCopy`. Both failed before.

**Cost.** Backlog is reported up to 250 ms later.
