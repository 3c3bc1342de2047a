# The object tier

## Problem

A shuffle that exceeds the disks was refused. With an object store, four things had to hold at once: each block is uploaded once and leaves both
replicas' disks; a GET is large; uploaded data outlives its servers without a gap in the proof of a loss; and only proof deletes an object.

## What an object is

| Option | Why not, or why |
|---|---|
| A segment, unchanged | The first plan, because segments describe themselves. But two replicas cut a group into different runs and mix different groups into a segment, so the second one can never match its segments with the first one's. Each block would be uploaded twice. A partition would be one small range for each run. |
| A run | The same mismatch, and runs can be 1 MiB or, with group commits, a few kilobytes. |
| **Several runs of a group, merged** | Chosen. It is built from blocks, so it omits deleted attempts and what a peer has uploaded, and every checksum is verified on the way. It has the format of a run, so the catalog, paging cursors, inventories, watermarks and the repair table treat it as one. |

The price: only an empty segment frees space, and an object takes runs from many segments. So uploads follow the groups of the oldest segments, objects are at most 1/8 of the
disks, and compaction does not copy partly dead segments while uploads advance.

## Who uploads

A fixed owner for each group fails when only the other holder is short of space. Instead a holder marks the group, then asks its peers, and gives way if one has marked it too.
The same request exchanges references. No lease is needed: an unreachable peer costs at most a duplicate. With the answer "uploading" ignored,
`OverflowTest.uploadsEachBlockOnceAndFreesBothReplicas` finds 40,048 bytes in objects for a shuffle of 20,000.

The peer frees a run only after it has synced the reference and found every block in the objects' indexes, which it reads from the store itself.

## Where the manifest is

| Option | Why not, or why |
|---|---|
| A manifest object for each server | It is rewritten for each upload, needs a writer's lease, and can disagree with the objects after a crash. |
| In the checkpoint | Each upload would wait for a checkpoint, which takes a second for a million runs. |
| A header in the object | A takeover of 1 TB would take 16,000 small GETs. |
| **In the key** | Chosen. The 86-byte descriptor fits. A listing is then the manifest, a PUT publishes data and manifest atomically, and the local file and the request between peers are lists of keys. |

## How data outlives its servers

References are copied as blocks are: to the peer after an upload, and by repair and decommission. That alone keeps reads going through a restart or one loss, needs no listing, and works for clients of 0.2.1.
Without it the decommission test ends with no reference on any member. It does not cover `disk` durability or the loss of both holders, so listing is the second line:

| Option | Why not, or why |
|---|---|
| A server lists a shuffle's prefix when it is first read | One LIST for each server and shuffle, and a server that holds nothing does not know the groups. |
| The reader asks for a listing in its proof | Every member would list for every reader, and clients of 0.2.1 would never ask. |
| Every server lists a lost server's objects | The cost follows the fleet. |
| **One heir lists them** | Chosen. Repair then moves the references to the leading candidates. |

An heir answers `incomplete` until it has listed, or a reader gets a loss error for data that exists (seen with the flag removed). A reader can know of a removal before the heir does, so a locate
carries the version of the last removal. A client of 0.2.1 sends none, and could report a loss until the heir's next heartbeat. But before the last pass of its proof, it asks each server for a map
that is newer than its own. A server now keeps that version for the session, and answers incomplete while its own map is older.

## Deletion

The sweep deletes nothing. It adds references, the next inventory lists their shuffles, and the coordinator answers with the deletions as for any late block. So there is one path of deletion, with one kind of proof.
That proof holds only for [this cluster's own objects](object-tier-checks.md#a-copy-of-a-cluster).

A wrong first idea was to delete the object of a failed PUT. It may have been stored, found by a sweep, and become the only copy.

## Reads

Every failure of the store fails the request. Marking the page incomplete, as for a failed disk, is not enough: a locate can succeed from a cached index while each fetch omits the blocks, and two such passes prove a loss.

The simulation, in which 2% of the requests fail, showed two faults of the first version:

- A read needs all its requests. With many objects and no retry, one read stayed unavailable for 120 s. A request is now tried three times, unless three in a row have failed.
- Indexes shared the small cache of local indexes, and concurrent misses were not merged. That is the probable cause of one read of 176 s. They now have their own cache, and one request; 500 seeds then had no violation.

The first simulated disks also counted the file of references against their 48 KiB, which filled them. That limit now applies to segments only.

## Measurements

`faro-bench overflow` with its defaults, on 8 cores of a loaded machine, one run each. On large disks the write took 41.6 s and the read 23.4 s. Each byte is written twice and read once for its upload,
so the disks allow no write below about 60 s.

| Version | Write | Read | Uploaded ratio | Downloaded ratio | Mean PUT | Mean GET |
|---|---|---|---|---|---|---|
| First | 77.3 s | 33.4 s | 1.01 | 2.67 | 515 KB | 241 KB |
| Objects of 1/8 instead of 1/32 of the disks, no upload of young runs after a peer's upload, smaller windows | 68.8 s | 26.4 s | 1.01 | 2.62 | 688 KB | 333 KB |
| One holder for reads, and more uploads at once only as the disks fill | 67.7 s | 11.8 s | 1.03 | 1.53 | 3,773 KB | 973 KB |

The changes of one row were not measured apart. After the second row, two causes remained:

- Readers chose a holder by its disk queue, so every holder downloaded every window. A server now says when the uncached data is in objects, and readers then ask in list order.
- **Splits.** A server that uploads flushes more slowly than its peers, so it probably splits more groups. In the 70% of the objects that were inspected, 48 unsplit groups had 943 MB in objects of 2.5 MB. About 1,260 split ones had 750 MB in objects of 260 KB,
  and 700 of those objects together had under 2 MB. Each object costs an index request on each holder, and again after each restart.
  Eight uploads started together at the limit, and the dirty bytes that they caused raised the excess further. With one upload at the limit and eight only at full disks, 12 split groups with 9 MB remained.

## Index requests

A log of every request in one run (mean GET 791 KB) showed 3,693 GETs of indexes, of about 1 KB each, beside 2,444 of data, of 2 MB. There were 906 objects when the write ended. So a peer's first read of each index explains only a quarter of them.
The others follow restarts, which emptied the cache.

| Option | Why not, or why |
|---|---|
| Send the index with the key | It saves that quarter, for an estimated 930 KB. The peer would also free its runs without having read the object. |
| Fetch it with the first window | A peer that only frees runs needs no block, so this would raise the mean with unused bytes. |
| Keep every index on disk | Each rewrite of the references would copy them. |
| **Save the cached ones in a planned stop** | Chosen. Up to 4 MiB are appended to the file of references, and the checksum in the key verifies each. |

## Duplicate uploads

With 1 GiB disks the uploaded ratio was 1.14 and 1.18. In the second run, 522 MB of 3,823 were in two objects, 217 MB of them from the same server. The cause was inferred to be restarts: up to eight PUTs
end without a record, and a holder that is down cannot tell its peer of them. Waiting for that holder would stop the freeing of every segment with one of its groups.
Instead the key now names the group, and one LIST finds its objects while a holder does not answer or has not swept. The next run had one duplicate, of 45 MB.

Both changes, on 6 cores of a machine with a load average of 50 to 225, so the times are unreliable:

| Disks | Seed | Write | Read | Throughput ratio | Uploaded ratio | Downloaded ratio | Mean GET | LISTs |
|---|---|---|---|---|---|---|---|---|
| 128 MiB, before | 901 | 73.4 s | 19.3 s | | 1.04 | 2.16 | 791 KB | 123 |
| 128 MiB | 7411 | 65.4 s | 11.5 s | 0.92 | 1.01 | 2.01 | 1,224 KB | 298 |
| 128 MiB | 7521 | 72.8 s | 12.1 s | 0.82 | 1.01 | 2.16 | 1,278 KB | 355 |
| 128 MiB | 7631 | 63.6 s | 21.2 s | 1.35; the load slowed its baseline | 1.01 | 2.18 | 1,264 KB | 272 |
| 1 GiB, before | 902 | 36.7 s | 11.4 s | | 1.14 | 1.42 | 2,744 KB | 53 |
| 1 GiB, saved indexes only | 903 | 32.9 s | 8.7 s | | 1.18 | 1.74 | 3,279 KB | 59 |
| 1 GiB | 904 | 61.3 s | 8.0 s | | 1.03 | 1.44 | 3,070 KB | 180 |
| 1 GiB | 7741 | 43.3 s | 16.9 s | | 1.02 | 2.10 | 3,375 KB | 85 |
| 1 GiB | 7851 | 45.5 s | 19.5 s | | 1.05 | 2.57 | 3,393 KB | 96 |

The writes on 1 GiB disks were slower after the change. Whether the listings or the load caused that was not determined.

## The limits of 5 s

The simulation with an object store used to check none of them. With all of them checked, 5 seeds failed, with writes that waited up to 17 s; that run of 150 seeds was stopped before its end. Each simulated disk has 3/4 of a buffer,
so writers fill them, and then wait for uploads. No limit can hold there: the store's speed is then the fleet's.

The check now omits only the writes during which a server had no room for a push, and the reads during a fault of the store. Writes during such a fault are checked, because the store is off the path of acknowledgements.
In 150 seeds it omitted 572 of 7,014 waits for writes, and found no violation.

## Not done

- Small groups could stay on disk and be compacted, which would raise the mean GET.
- A restart discards the cached windows, which is probably why twice the uploaded bytes are downloaded during rolling restarts.
- A reference costs an estimated 750 bytes of heap on each holder, of which the heap budget counts 512.
- An object with deleted attempts is not rewritten.
- "Coldest" is the oldest. Nothing predicts which data is read next.

## A full disk that counted as failed

`ObjectTierTest` once saw a 2 MiB disk marked as failed after ENOSPC, and its assertion against that was dropped. The disk's free space is read after the error, and an upload can free a segment in between.
The check now subtracts the segments of the last two maintenance intervals, and the assertion is back. The cause is inferred: 150 runs without the change did not repeat the failure.

## The runs on 1 GiB disks

They have `--servers 3 --disk-size 1g --fill-factor 1.2 --buffer-size 256m --disk-bandwidth 0 --skip-baseline`.
