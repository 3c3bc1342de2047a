# What counts towards `read.timeout`

## Problem

A read stopped charging its timeout while any of its requests was on a connection that progressed. With the only holder dead and a neighbour's connection
busy, it failed after 1,537 s instead of 120.

## First version: no progress frames

Time was not charged while a request was pending at a live server to which the blocks had been written. Requests had no timeout except one hour, and the
detection time of a failure was charged afterwards. That fixed the case above, and very slow disks.

It also narrowed the guarantee. A server that sends keepalives but never answers held a read for the whole hour, and two tests of exactly that had been
rewritten as tests of a hung disk. An audit found it. The client cannot tell a long queue from a stuck one without the server's help.

## Second version

Progress frames stay, with three differences from 0.1.0:

- Only a holder's first answer and the fetch of the awaited batch can be exempt. Progress at any other server is irrelevant.
- Time is credited when progress is seen, not while it is assumed. So a queue that advances every 20 s is exempt, and one that stops is charged from its last
  step. The first 5 s are not credited, because a server may report for that long after it has stopped.
- A server counts completed disk transfers too, not only completed requests. At 512 KiB/s a request can take a minute.

Progress no longer extends the timeouts of pushes. Both original tests are back, unchanged, and the code that charged failed requests afterwards is gone.
