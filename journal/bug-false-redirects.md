# An application that marked all its writes as redirects starved the others

**Found by** an independent tester (a model), as the rest of [the reservation bug](bug-reservations-starve-others.md). While the disks were the limit, such an application got all freed buffer space, and its syncs went first.

**Cause.** Redirects precede all other pushes, and the writer alone says what is a redirect. A server cannot verify that the writer has lost another server.

**Fix.** The priority has a budget. Each redirected byte is charged to its application, and is repaid as the virtual time of the fair queue advances, that is, by each application's share of ordinary pushes.
While an application owes a quarter of the buffer, its redirects count as ordinary pushes, for admission and for the order of syncs. It thus gets that quarter once, and then at most two shares: its own and the repayment.

**Rejected.** Clearing the debts whenever the buffer has room would leave the order of syncs open to a writer that paces itself. A budget of one reserve (a tenth) is within reach of a real application with many executors.

**Tests.** In `PushAdmissionTest`: `doesNotStarveAnApplicationWithTheEndlessRedirectsOfAnother`, which was expected to fail, `givesAnApplicationThatSendsOnlyRedirectsAtMostTwoShares` and `restoresThePriorityOfRedirectsAfterOrdinaryPushes`.

**Cost.** An application that really redirects over a quarter of one server's buffer at once waits its turn with the rest.
