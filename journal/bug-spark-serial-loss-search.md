# Concurrent jobs recover from a dead server one at a time

**Closed in 0.3.0** by [concurrent searches](spark-seal.md#concurrent-recoveries). The rest describes 0.2.1.

**Open.** It is a delay; all results were right.

**Found by** an independent tester (a model). With `durability=disk` and one dead server, ten concurrent queries of one driver finished after 16, 26, ... 106 s. One alone takes 16 s.

**Cause.** The driver's endpoint has one thread, as in 0.2.0. Each search blocks it, and waits 10 s for the same dead server.
By reading, reports of a refused write wait in that queue too, and beyond about 30 queued searches a report times out and costs its stage an attempt.

**No fix was tried.** The single thread is also what makes the reports of one stage's tasks share a search, and what orders searches, extra attempts and fallbacks of one shuffle. Concurrent searches need a lock for each shuffle.

**Test.** `LossSearchIT.searchesTheLossesOfTwoJobsConcurrently` is expected to fail.
