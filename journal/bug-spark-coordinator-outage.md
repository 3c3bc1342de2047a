# A coordinator outage moved Spark's shuffles, and could fail jobs

**Found by** a model that compared the documents: the guarantees say that running jobs need no coordinator, and the Spark page said that their shuffles fall back.

**Symptom.** With a lease renewal 5 s overdue, every new shuffle used the executors' local disks, which may be too small. A shuffle that lost its outputs moved too,
and a move counted as changed content, which failed a deterministic job that had delivered results.

**Cause.** The driver took silent coordinators as evidence that the whole cluster was down.

**Fix.** An overdue renewal counts only after a map has made no progress for 5 s, and then until a coordinator answers. Waits that end in progress no longer add up to a stall.
A move is no longer a change, because [the built-in shuffle has a digest](bug-spark-digest-gaps.md).

**Test.** `CoordinatorOutageIT.fallsBackOnlyWithoutServersAndKeepsComparingContent`.

**Cost.** When the whole cluster is down, the first new shuffle waits 5 to 20 s before it falls back, even if the outage began long before.
