# Concurrent writers and unfinished reads exhausted direct memory

**Found by** independent testers (models), with `reports/concurrent-writers-direct-memory`, `reports/partial-reads-direct-memory` and `client/exhausted-read-budget`.

**Causes.** Each writer took its whole `write.buffer-size`, so 16 tasks filled the 512 MiB of their JVM. A read beyond `read.total-buffer-size` got one range for each batch.
That was 1 MiB for a large stream, which 700 unfinished reads of one task all kept, and 100 bytes for each round trip with small streams.

**Fix.** Writers keep their whole buffer until together they exceed a quarter of the direct memory limit, and then follow an equal share. A fixed share was rejected,
because thousands of open attempts with little data would shrink the pushes of a large one. No writer waits for another's memory, so an idle one cannot block the rest.

A read that starts without free memory asks for ranges of 128 KiB. Its batches double from there to 1 MiB, whatever the size of its streams.

**Tests.** `WriteMemoryTest`, `AbandonedReadTest` and `ReadMemoryTest.aReadBeyondTheTotalGetsManySmallStreamsInEachBatch`.

**Cost.** Smaller pushes while the memory is exhausted. An unfinished read still holds 128 KiB until it is closed.
