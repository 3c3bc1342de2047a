# The plugin forced frequent full collections on a shared driver

**Found by** an independent tester (a model): 62 collections with 7.7 s of pauses in 29 s, on a Thrift server with 16 users and a quota of 600 MiB.

**Cause.** The driver collected at every start and end of a query while recent shuffles exceeded a tenth of the quota. The running queries alone exceeded that, and no collection could free them.

**Options.** A fixed minimum interval suits no heap: 10 s lets small queries fill a small quota, and is still too short for pauses of 5 s. Collecting only beyond half of the quota would make a query of 45% and then one of 70% fall back, even on an idle driver.

**Fix.** `CollectionPolicy` charges each pause. Up to half of the quota, the next collection waits for 100 times the last pause. Beyond it, and on full disks, pauses may take 5% of the time and one more second.

The same load on PySpark 4.1.2's Thrift server in local mode, alternately, on a busy machine. No run had a fallback.

| | Collections | Pauses (s) | Duration (s) |
|---|---|---|---|
| 0.2.1 | 27, 28, 28 | 4.0, 3.4, 3.9 | 41.5, 29.2, 34.2 |
| With the policy | 10, 10, 10 | 1.4, 1.3, 1.3 | 27.4, 26.5, 28.3 |

**Tests.** `CollectionPolicyTest`. `LongLivedApplicationIT` still requires that finished queries do not fill the quota.

**Cost.** A driver that fills its quota within 20 pauses' time falls back instead of collecting.
