# Checks before an upgrade, and the target of a rollback

## Problem

Three operator mistakes on 0.1.0 ended badly. A version that was not installed, or a misspelt option, showed only
when the first wave did not return. A rollback after a rolling restart reported "completed: wave 0 of 0", because it
inverted the last plan, and the restart had replaced that plan. And a misspelt option within 2 minutes of a rollback
made the supervisor fall back to its stable version, which was the rejected one.

## The check

| Option | Result |
|---|---|
| A first phase of the stored plan, which pauses on a refusal | Not built. The refused plan would replace the previous one, and `upgrade start` without `--wait` would exit with 0. |
| Installed versions in each heartbeat | Not built. It says nothing about the configuration, which only the target version can judge. |
| The command asks each host, and fails with `UNAVAILABLE` until all have answered | Chosen. It needs no stored state, and a refusal changes nothing. The client's retries already wait in this way for `coordinator add`. |

The node runs the check, not its supervisor: a supervisor has no port, and stays at its old version until the host's
service restarts. For the running version the check is a function call. For another one it is a JVM with that version's
class path and default options. `FARO_JAVA_OPTS` is left out, because it may open a port or commit a large heap.

A supervisor of 0.1.0 does not tell its node where the versions are, so the node derives that from its class path. Such
a supervisor starts 0.1.0 from its own class path, which need not be in that directory, so that version always passes.

## The rollback

The plan now carries the last finalized version from one record to the next, and a rollback is a plan for every process
with that target. For a record that 0.1.0 wrote, the version follows from the steps.

Looking for other ways to succeed with the wrong versions found four: a server that joins during an upgrade, one whose
supervisor falls back after its step, one that returns from a rolling restart with another version, and `finalize` with
the coordinators not yet upgraded. Each has a case in `UpgradeVersionsTest`.

The supervisor ends a trial when a version that has served stops as planned or refuses a changed configuration. It still
returns to the rejected version if the earlier one crashes three times within its trial. `faro status` then shows both
versions, and another rollback corrects it.

## The checks and waves in 0.3.0

`start`, `resume` and `rollback` make the same checks on every host, and change nothing if one fails:

- The version is completely installed, and accepts the configuration. A node without a supervisor checks only its own version.
- The key, the TLS files and any added data directory are usable, and a changed `listen-address` is free. A changed `advertised-address` accepts a connection from its own host; where NAT prevents that, restart the server under a [lock](../docs/upgrading.md#host-reboot).
- The certificate is valid for the advertised host, also under the trust file that the node started with.
- A call to the coordinators with this configuration succeeds. A rollback to 0.2.1 skips this.

If the checks take longer than 20 s, raise `--request-timeout`.

A wave lasts as long as its slowest flush and [handover](../docs/storage.md#process-overlap), in which reads continue. The first one flushes everything that is dirty. Later waves flush ahead, and new shuffles avoid them; the other servers meanwhile take up to 1.4 times their usual writes. Of the next five waves, one with a shorter flush may go first. Estimates use the mean of the finished waves, or of the last upgrade.

A server that joins during an upgrade is upgraded too. In a rollback, failed servers go first, and one that stays dead is skipped after `--restart-timeout`.
