# A redirect that waited long was charged at each repetition

**Found by** reading [the budget of redirects](bug-false-redirects.md) (a model), and then shown in a test.

**Cause.** A credit request is charged to its application when it joins the queue. After 10 s without space it expires, and the writer repeats it. Each repetition was charged again.
While disks stalled, an application could thus use up its budget without getting a byte, and its redirects then waited behind the ordinary pushes.

**Fix.** A request that leaves the queue without space is refunded.

**Test.** `PushAdmissionTest.doesNotChargeARedirectThatExpiresAndIsRepeated`.

**Cost.** None. A writer gains nothing from the refund, because the request got nothing.
