# After the fleet grew, one crash delayed a read by 10 s

**Found by** an independent tester (a model). Four servers became twelve, one was killed, and the first read whose other copy was on the 11th or 12th candidate took 10 to 11 s.

**Cause.** Repair counts a copy on any watched candidate, which are the first 12 or, with racks, more. A join moves a copy to a later index without a repair.
While a holder was down, a reader searched only the 3 primaries and the 7 candidates to which repair copies first, and one more every 10 s.

**Fix.** If those do not have a `replicated` block, the reader at once asks the rest of the watched candidates. It computes them with the function that repair uses, for each split level.

**What failed on the way.** The first version did so for `disk` durability too. Each read that waits for a restart then asked two more servers, which `ClientReadTest.waitsOutANinetySecondRestart...` refused. Such blocks have no second copy.
The tester pointed out that they still move in a decommission, after which joins can give their holder any index. So a `disk` read whose group has lost a primary by removal searches all servers at once.

**Test.** `WatchedCopyReadTest`, without racks, and with racks of equal and of unequal size.

**Cost.** A read whose two holders are both down asks about two more servers, once.
