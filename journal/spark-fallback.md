# Fallback to the built-in shuffle, and long-lived drivers

## Problem

A Spark application could not start while the cluster was down, and full disks stalled a query for 26 minutes. A driver whose
lease had expired could run no further shuffle. A Thrift server filled its quota with finished queries.

## When to decide

Spark registers a shuffle when it creates the dependency, which may be hours before the shuffle runs, and never replaces the
handle. But it serializes the handle again for each stage attempt. The handle therefore asks the driver for its placement
during serialization. One mechanism then covers fallback, the return to Faro, and a new registration after a lost lease.

The driver's view of the cluster is some seconds old, so a shuffle can start in a cluster that has just crashed. Its maps
would wait for the 5 minutes of `write.timeout`.

| Option | Result |
|---|---|
| Renew the lease before each stage | Not built. It adds a request to every stage, and the coordinators also notice a crash late. |
| The driver fails the tasks through the task scheduler | Not built. It needs private scheduler classes. |
| **A map that has waited for 5 s asks the driver** | A new shuffle fell back about 10 s after the whole cluster was killed. |

The map ends with a fetch failure for its own shuffle, which makes Spark start a stage attempt with the new placement. A write that
is refused for space takes the same path, so the query that exceeds the quota also finishes.

A shuffle that a running job has read does not move early. The built-in shuffle has no digest, so a move counts as changed content,
and would fail a deterministic job that only had to wait for a restart.

## Executor loss

`supportsReliableStorage` looked like a constant of the application, but the scheduler calls it at each executor loss. It returns
false while a built-in shuffle exists. Outputs in Faro have a synthetic executor id and stay registered either way.

Recomputation alone is not enough for dynamic allocation: an executor that only serves files is idle, and each removal costs a slow
reducer one of its four stage attempts. Spark's shuffle tracking prevents that, but keeps executors for every shuffle. The plugin turns
it on and reports each shuffle in Faro as removed.

## Finished queries

| Option | Problem |
|---|---|
| Call `System.gc()` near the quota | Not built. It pauses a large driver, and frees nothing that a session still references. |
| Delete at the end of each query | Not built. Every second action on a Dataset would recompute it. |
| **Keep the newest queries up to a tenth of the quota** | A nondeterministic Dataset can give other rows when it is run again. |

The sizes come from the stages' metrics, because the coordinators' figure lags behind. The end of a SQL execution does not mean that its
shuffles are finished: `toLocalIterator` ends it before its first result job. A shuffle is therefore deleted only if its last job computed
a result inside a query.

30 queries that each shuffle 100,000 rows of 128 characters, on three servers with a quota of 100 MiB:

| Server | Plugin 0.1.0 | Now |
|---|---|---|
| Thrift, Spark 3.5.5 | 14 right, 16 failed | 30 right, no fallback |
| Connect, Spark 4.1.2 | Not run | 30 right, no fallback |
