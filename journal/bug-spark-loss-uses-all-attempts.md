# One loss used up all stage attempts

**Found by** independent testers (models), in two ways.

**A dead server.** Each request of the driver's search waited 10 s for it, and requests were sized as if every map wrote to every partition. With 2,000 maps of one partition each,
the search reached its 60 s after a fifth of the shuffle, and each stage attempt found a few more maps. The requests of a search now share one wait of 10 s, and are sized by
their actual streams.

**A replaced output.** A late task replaced a lost output, and Spark kept serving the old status to executors, because a replacement clears no cache. The driver ignored their
reports, since that attempt was no longer registered. It now clears the caches on such a report, and before a stage attempt whose input has other attempts than the last.

**Tests.** `LossSearchIT`.

**Cost.** A server that returns after the first 10 s of a search is not waited for, so maps may be recomputed whose blocks would have come back.
