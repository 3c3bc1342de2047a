# One application held all buffer space without using it

**Found by** an independent tester (a model), with `guards/redirect-credits-starve-others` and `slow-pushes-starve-others`. Another application's write of 1,000 bytes to idle servers waited or failed.

**Cause.** A credit or a push's header reserves space, and the writer decides when the bytes come. Fair queuing divided the grants, but nothing limited what one application held, and redirects go first.

**Fix.** The reservations of one application hold at most a quarter of the buffer, or one push. Its further requests wait in a queue of their own, so they do not block the head of the common one.

An application that marks real writes as redirects was [a separate bug](bug-false-redirects.md).

**Test.** `PushAdmissionTest.limitsTheSpaceThatOneApplicationHoldsWithoutUsingIt`, which failed before for both kinds of push.

**Cost.** An application with more than a quarter of the buffer in transit needs credits. Throughput was not measured.
