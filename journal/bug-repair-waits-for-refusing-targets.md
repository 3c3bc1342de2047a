# Repair waited for targets that refused, while other servers had room

**Found by** an independent tester (a model), with `history/repair-ignores-new-servers`, `unwritable-rack` and `repair-waits-for-rack`. Blocks kept one copy for as long as the preferred partners were full, failed or stopped.

**Cause.** The targets were the first six live partners in other racks, whatever they answered.

**Fix.** `GroupRepair` tries those, then all watched partners, and then stores an interim copy in any other domain. The interim copy does not end the repair: it may share the rack,
or be on a server that nobody watches. Which servers are watched still follows from the map alone, or holders would disagree about whose loss matters.

**Tests.** `RepairTargetTest.copiesPastTheFirstTargetsIfTheyRefuse` and `copiesWithinItsRackAndStaysPendingWhileTheOtherRackRefuses`. Both failed before.

**Cost.** An interim copy is a third one once the repair finishes. A failing pass asks up to 36 further servers.
