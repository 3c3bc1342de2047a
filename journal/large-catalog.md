# A million runs

## Problem

A group that is being written makes at least one run a minute, so a server can hold a million. Each checkpoint listed them all
under the store lock, and recovery missed its 1.5 s.

## Measurement

The data of `faro-bench recovery --groups 400`: one shuffle, 400 groups, a million runs, one disk, a 98 MB checkpoint in the page cache.

| | 0.1.0 | Now |
|---|---|---|
| Process start to open port, idle 32-core machine, three runs | Stopped after more than 2 minutes | 1.35, 1.46, 1.48 s |
| The store's recovery, busy machine, one run | 124 s | 0.90 s |
| Longest wait for the store lock in each of three checkpoints, busy machine | 143 to 148 ms | 14 to 17 ms |

This shape is the old code's worst case: with few groups for each shuffle, its recovery of a million runs took 3 to 4 s.

## Changes

Times for single changes are from the busy machine, where they vary by 30%.

| Change | Gain |
|---|---|
| Runs are added by ascending id, so the search of every group for a duplicate id is skipped. A segment's runs are an array. A start overwrites the 25 bytes of the checkpoint that claim a planned stop, instead of writing it again. | Together, 106 s to 1.4 to 2.1 s |
| Equal placements are decoded once, and heap buffers are transferred in 1 MiB parts | None in recovery beyond the noise; a stop fell from 1.6 s to 1.1 s |
| A group's runs are a sorted list instead of a tree | 1.7 s to 1.1 s |
| A checkpoint copies one segment's arrays at a time under the lock, and encodes outside it | The lock wait above |

Segments need no common instant: a run that moves between two copies is listed twice, or lies beyond a listed length, where recovery scans.

## Rejected

- A 2 GB initial heap, or huge pages for the heap, gained about 0.1 s. Both together doubled the time, probably because the virtual machine's
  host had to provide that memory first.
- Writing the first checkpoint in the background. The server would have had to refuse pushes meanwhile.
