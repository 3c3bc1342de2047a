# The upgrade controller and failure detection

## Problem

Twenty waves must take under 120 s, restart no server twice across a failover, and start no repair for a
planned restart, while a crash starts one quickly.

## Decisions

- **Events, not periods.** With a 1 s heartbeat, a wave would wait for a period at the order and again
  at the verification. The leader instead asks a server for a heartbeat when it has news, and runs the
  controller 20 ms after a relevant one. In virtual time, 400 servers with 1 s restarts take under 21 s
  (`UpgradeTest`). Over sockets, 1,000 synthetic servers with 0.5 s restarts took 12.5 to 16.5 s.
- **The lock names the incarnation.** A new leader repeats the drain order, and a server that has
  already restarted ignores it. A resumed step keeps the old incarnation if the server runs the target
  version, so it is verified again and not restarted.
- **A leader's clock** starts at its election and advances at most 0.5 s between two readings. That one
  rule keeps failovers and pauses from expiring servers, leases and locks.
- **Coordinators are not part of a rolling restart.** With 90 s restarts they would add 270 s, and a sole
  coordinator would refuse new applications for 90 s.

## Wrong guesses

- One wave of flush-ahead seemed enough. On 40 machines with 5 MiB/s disks at peak load, drains took 2 to
  11 s and the upgrade 199 s, because a wave's time cannot clear 60 to 90 MB at 2 MB/s of spare
  bandwidth. Four waves were not enough for 400 servers either; see [wave-duration.md](wave-duration.md).
- A lock first suppressed repair until it expired. A server that crashed during its flush then left
  blocks with one copy for 5 minutes. Now only a server that reported its flush gets that time, or one
  that the current leader has never heard.
- A rollback first named the previous version only for servers that had failed verification. A canary
  that passed and crashed later was skipped as dead.
- The default quota was half of the space in the heartbeats received so far, so it shrank after each
  failover. It now changes only when every server has reported.

## Domains and racks

A domain is permanent and is chosen when a server first registers, without knowing the later servers.
Giving each rack one domain would leave a one-rack cluster with no second domain. So balance comes first,
with a quarter of the mean size as slack for rack affinity. For 400 servers in 40 racks:

| Assignment | Domains that a rack spans, mean | Domain sizes |
|---|---|---|
| Ignoring racks, random arrival | 7.9 | 20 |
| Rack affinity, random arrival | 2.4 | 18 to 22 |
| Rack affinity, rack by rack | 4.7 | 18 to 23 |

A domain of more than 20 servers takes two waves at the default wave size.
