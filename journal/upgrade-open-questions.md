# Questions about upgrades that changed no code

All are decided by reading.

## Two planned stops without a registration pause the upgrade

The coordinators know only the first process, and the checkpoint is the second one's. They cannot tell that from a disk image, so the start counts as unclean: repair checks the server, and the upgrade pauses.
That costs a `resume` and loses nothing. The same holds if a leader of 0.2.1 records a released lock and one of 0.2.0 then sees the restart.

## A version that has served is left only with the coordinators' consent

The manual of 0.2.0 promised both that three crashes on trial return to the previous version, and that a rollback or `finalize` lasts. Both cannot hold: after `finalize`, the previous version may not read the disks.
A supervisor cannot know of a `finalize` without asking, so the second promise wins. A version that never served still falls back without asking.

## A `maintenance run` that fails without a leader keeps its lock

It cannot tell the coordinators that it has ended. The next run waits for the lock's expiry, and names the command that ends the lock sooner.
Taking the lock over unasked would be unsafe, because the first run may still be stopping servers.

## `acquire` directly after a forced release

It can see the `drained` flag of the previous lock. That flag is still true: a server [takes writes again only after the leader has recorded its resume](bug-disk-copy-under-lock.md), and the answer to that heartbeat carries the new drain order.

## A terminating coordinator pod may count as ready

If the Helm job is interrupted just after it has deleted a coordinator's pod, its repetition may delete a second one. The quorum is then lost for one restart, which delays new applications. This was not reproduced.

## Contradictions in the manual

| Statements | Decision |
|---|---|
| No job fails in an upgrade, but Java jobs failed on 400 servers | That was [a bug](bug-open-files-collapse.md). The figures stay, as those of 0.2.0. |
| No restart after exit code 2, but a supervisor retries | A supervisor that already runs must retry, or a corrected file or a rollback would not reach the node. `server.md` says so. |
| A group splits under two conditions, or three | The comparison measured a build without the third. It says so. |
| Java 17 or later, or 17 to 25 | Nodes and commands need 17 to 25. The plugin runs in Spark's JVM. |
