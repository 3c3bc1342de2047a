# When a server splits a partition group

## Problem

A partition with 30% of a shuffle's bytes goes to two servers. On 20 servers with 5 MiB/s disks they
would write 3.7 times the mean. The target is 0.7 of the uniform throughput, with no splits under
uniform load or when the whole fleet is overloaded.

## Options

`bin/faro-bench hot-partition`: 3 GB, 20 servers, 256 MB buffers, 5 MiB/s disks. One run for each row,
on a busy shared machine; the throttled disks set the pace.

| Rule | Seed | Skewed over uniform throughput | Busiest server over mean | Splits logged: skewed, uniform |
|---|---|---|---|---|
| Overload only: one level up when a server stays much fuller than the fleet | 2 | 0.77 | 1.39 | 5, 0 |
| Skew as well: compare a group with the others of its shuffle | 2 | 0.93 | 1.06 | 3, 0 |
| The same | 1 | 0.99 | 1.06 | not recorded |

The overload rule reacts only after a buffer is full, and then again at each level, so the first few
servers each absorb a whole buffer of the hot partition. The skew rule fires at 32 MB, needs no figure
from the coordinator, and picks the level from the ratio. The overload rule stays for what a comparison
within one shuffle cannot see: a shuffle of one or two groups, or several busy shuffles on one server.

## Wrong guesses

These were in the first draft, and were corrected by calculation before any run.

- **"Twice as dirty as the fleet" as the overload test.** Write-behind leaves up to half of every busy
  buffer dirty, and one application may fill only 8/9, so it could never be met. The test is a
  difference of 35 points instead.
- **One list per server is enough.** Lists fall on servers at random. With 9 lists on 20 servers some
  server typically gets 3, which is 1.7 times the mean load. Writers now allow 5 lists per server, and
  the target level is one above what the ratio alone suggests.
- **One sample is enough.** In a burst a server's own figure rises within a second, while the fleet's is
  up to two heartbeats old, so every server would look overloaded. Three consecutive samples are required.

## The rules in 0.3.0

| Condition | New split level |
|---|---|
| The group has 1/8 of `buffer-size`, and 4 times the bytes of every other group of its shuffle on this server | Follows the ratio: 4 (81 lists) for 10 to 27 times |
| The group has `hot-group-size` bytes | One higher |
| The buffer stays 75% dirty for 3 s, and 35 points above the fleet's mean | One higher, for the busiest half of the traffic |
