# Open questions about the coordinators

## With one coordinator down, the reboot of a second leaves no leader

`coordinator/reboot-with-one-down` shows it, and it stays. Let C be down, B reboot and A run. A cannot tell two histories apart:

1. B was off, and returns with its disk.
2. A was cut off, B and C committed entries, C then failed, and B returns with an older copy of its disk.

In both, A saw silence from B and then a B with the same log. If A and B elect a leader, the second history loses committed entries, such as a maintenance lock. A process restart differs,
because its host refuses connections at once. A boot id or a shutdown marker does not help, since a restored disk has an older one that is as plausible.

Ids no longer repeat after such a loss, but a forgotten lock can still take two upgrade domains down together. Running jobs continue without a leader, and starting the third coordinator, even empty, ends the wait.

## A leader without a majority answered for 3 minutes in `StatusPageIT`

That happened once, before the fix in `coordinator-leadership.md`, and an independent tester (a model) did not see it in 13 further tries. Reading the code again found no path: `getLeaderTerm` is 0 unless
a majority of the voters confirmed a request of the last 2.8 s, whatever Ratis's role. The group of one that the earlier entry suspects remains the only known explanation. Nothing changed.

## The lost coverage of a joining coordinator

`FileDescriptorExhaustionIT` once reached a joining coordinator only by a race, and was changed to wait for the voters. `coordinatorJoinsAfterItCouldNotSaveItsIdentity` now holds one in that state
at its limit of open files, and requires that it joins and leads afterwards. Writing it showed that a failed join logged no cause. It does now.

## One application's deletions fill the shared table

From reading the code, this loses nothing. An entry is forgotten only after every running server has applied it, so a server that was down keeps that shuffle until its application ends.
A renewal whose deletions do not fit is retried, and renews the lease before it fails. Other applications' deletions can be delayed while one keeps 200,000 unapplied. Nothing changed.

## A recovery from before `upgrade finalize` allows a rollback

It does, and by reading the code this loses nothing. `finalize` records a version and a disk format, and no server reads either: every release writes format 1.
The rollback is an operator's command, checks each host first, and does what `upgrade start --target-version` does after a `finalize` too.
Refusing it after every recovery would take it from an operator who has never finalized. The runbook now lists this lost change.
A release that adds a format must not rely on the log alone for it.

## The remaining "Also" lines of the review of root causes

| Line | State |
|---|---|
| No directory sync after the rename of `raft-meta` | Fixed: `bug-raft-torn-log.md` |
| `RequiresMountsFor` lets one dead SSD stop the service | The manual now uses `Wants` and `After`. It has not run under systemd. |
| Only 1 GiB of a checkpoint is read | Fixed: `bug-metadata-heap.md` |
| Every registration rewrites all unknown id ranges | Bounded at 1,000 ranges: `bug-reissued-ids.md` |
| Every registration rewrites all removed server ids | Unchanged. Each takes at most 3 bytes, so replacing 400 servers ten times adds at most 12 KB to an entry. Forgetting one would let its server return. |
| `NettyNetwork.connect` never calls its handler during a shutdown | Fixed: `bug-client-close.md` |
