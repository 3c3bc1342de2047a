# A driver whose renewals failed quickly never asked for the coordinators

**Found by** reading the fix of [lost coordinator addresses](bug-lost-coordinator-addresses.md) (a model), and then shown in a test.

**Cause.** The lookup ran on a timer of two renewal intervals, which ended with the renewal. A renewal that fails sooner never reached it: when another cluster's coordinator
has taken the old address and refuses the credential, or when `request-timeout` is shorter than those intervals. The lease then expired although the coordinators ran.

**Fix.** Every failed renewal also starts a lookup.

**Test.** `ClientLeaseTest.asksTheServersForTheCoordinatorsIfRenewalsAreRefusedAtOnce`, which fails without the fix.

**Cost.** One short connection to a random server for each failed renewal.
