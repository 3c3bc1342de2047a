# Slow readers held all read memory

**Found by** an independent tester (a model), with `client/slow-receiver`. While 44 applications received at 20 kB/s, another's read of 1,000 bytes took 69 to 137 s.

**Cause.** A response holds its memory until it has left the process. The next turn was fair, but came only when a whole response had been sent.

**Fix.** An eighth of the read memory is for small responses, and a locate returns at most 128 KiB inline while its own part is full. Applications whose last large response took over 2 s share half of a part.

**What failed on the way.** A reserve for applications that hold nothing does not help: with more slow applications than fit, most of them hold nothing. Closing slow connections would fail reads that the guarantees allow.

**What remains.** A large read waits until each application that has just become slow has had one response.

**Tests.** The first of these passed without the eighth for small responses, because its read fitted into a gap. `ReadAdmissionTest` was added, and fails without it. The second fails without the slow applications' half.
`RangeReadTest.servesASmallReadWhileLargeReadsHoldAllOtherMemory` and `MemoryBudgetTest.slowApplicationsLeaveHalfOfTheMemoryToTheOthers`.
`aStreamOfSmallRequestsDoesNotStarveALargeOne` now also asserts that its 834 releases are the exact number, which follows from the documented factor of 16.

**Cost.** Large reads have 7/8 of their former memory. Throughput was not measured.
