# When a wave starts

## Problem

On 400 servers, 383 s of an upgrade's 551 s were one timeout: each wave waited 20 s for standby loads that never finished
([time-breakdown.md](time-breakdown.md)). Waves also started under sustained overload. An operator could learn neither
whether an upgrade would start nor how long it would take.

## How early to order a successor

The real leader logic with modelled servers, in virtual time (`SuccessorOrdersTest`). A successor starts in 3 s, and a
handover takes 1 s. In the second column, the last ten servers need 7 s, as on a busy host.

| Waves that are ordered ahead | 1,000 servers, 60 waves | 20 servers, half of them slow |
|---|---|---|
| 1, the first plan | 182 s | 101 s |
| 3 | 66 s | 39 s |
| 3 at the start, then up to 8 (chosen) | 66 s | 24 s |

One wave of notice is too little as soon as a wave is shorter than a start. Each host runs one successor however early
it is ordered. The window grows from three, because the first wave waits for its successors, and on a shared machine
eight waves' starts would slow those. A window by time was not built: it shrinks when a wave is slow, and would cancel successors.

A new leader derives the orders before its first heartbeat, because a response without one ends the successor. A failed
successor pauses the upgrade without failing its step, since the server never stopped. A rollback goes on without the overlap.

## Headroom

The old limit, a mean of 90% dirty, was where flow control holds a buffer, so overload never reached it. A lower mean
would not do: full servers block writers before the others fill, and the mean can stop at 65%, while `full-buffer`
must admit a wave at 74%. A wave now waits while over a third of the other servers, and at least two, are over 80% dirty.
One slow server therefore blocks no upgrade. The rule needs no new report, so it also holds for servers of 0.2.1.

## The dry run

It has its own method: a leader of 0.2.1 would ignore a flag, and start the upgrade. Estimates are the mean of the finished
waves without the first, plus the first wave's dirty bytes over its disk bandwidth. Without any finished wave they assume 3 s.

## Void runs

`offered_load_ratio` counts the bytes that servers received. Runs that keep up have 1.05 to 1.07, because of failed and
speculative attempts and block headers. A void run keeps its exit code, because the compatibility checks use
the scenario for its answers, on machines that are too small for its load.

## Replaced tests

`DiskPacerTest.waitsForACacheHandoffUpTo20Seconds` went with the wait.
