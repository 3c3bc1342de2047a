# Fair admission with one rule

## Problem

10,000 connections share a 256 MB buffer in front of a 5 MiB/s disk. A fixed window per connection
would be 26 KB. One application with many writers must not delay a small job by a flush, which takes
3 s for one 16 MB run.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Problem |
|---|---|
| One queue of credit requests | A small job waits behind 10,000 requests: over 30 minutes at 1 MiB each. |
| Round robin over applications | The buffer is still full, so each push of the small job waits for a flush. |
| A fixed quota per application | It depends on the number of applications, and wastes the buffer when there is one. |
| Dynamic threshold: an application may grow while its usage is at most 8 times the free space | One application alone leaves 1/9 of the buffer unused. |

The threshold needs no state beyond each application's dirty bytes. Waiting applications are served in
order of least usage. The same class bounds the memory of reads, with a factor of 4.

`MemoryBudgetTest` measures it with 1 MiB requests on 256 MiB: 10,000 writers of one application get
between 220 and 230 grants, a second application is then admitted without waiting, and under continued
competition their shares differ by at most 4 MiB.

## What the first draft missed

When disk space rather than the buffer is the limit, no flush frees anything. The store still called
its disk writable while no push fitted, so writers would have waited for credits indefinitely. The
server now sends the split signal as soon as disk space keeps a 4 MiB push out.
