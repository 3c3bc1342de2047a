# An evicted application registered again after a leader change

**Found by** a model that compared the documents: the Spark page says that an evicted application cannot use Faro again, and the client's page said that a leader change turns an eviction into an expiry.

**Cause.** The log recorded only that the application was removed. That it was evicted stayed in the leader's memory, so the next leader answered the renewal as after an expiry,
and the driver registered a new application.

**Fix.** The cluster's record holds the ids of the last 1,000 evicted applications, and the renewal's error is derived from it.

**Test.** `ApplicationIdentityTest.nextLeaderTellsAnEvictionFromAnEnd`.

**Cost.** One additive field, of at most 9 KB, in a record that each registration writes. A leader of 0.2.0 keeps the field but does not use it.
