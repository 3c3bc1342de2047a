# Supervision and side-by-side versions

## Problem

A drained server exits, and something must start the target version. A crash must upgrade nothing. And
a rollback is an order in a heartbeat response, which a server whose new version cannot start never
receives.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| The init system restarts `/opt/faro/current`, and the operator switches the link | After the switch, every crash is an upgrade outside the lock and without verification. |
| A shell loop around the JVM | Small, but the rules below would exist twice, because tests need an API to hold, kill and restart nodes. |
| The supervisor asks the coordinators before every start | Each restart would wait for a timeout while the coordinators are down, and the broken version would crash until an operator noticed. |
| One Java supervisor, with files as its protocol | Chosen. A local cluster runs one thread for each node, and a host runs one small JVM. |

## Design

The node writes `target-version` just before a planned exit, and `ready-version` when it serves. A new
version is on trial for 2 minutes. If it is missing, fails three times or is not ready by then, the
previous version starts. The server is then back with its data, and the upgrade pauses with "wrong
version".

Only a server that fails to start outside a trial makes the supervisor ask the coordinators.

## What failed

- **The trial alone was not enough.** A canary that passes its trial and breaks later cannot receive
  the rollback. Returning to the previous version on any failed start would let an unmounted disk
  downgrade a server, so that case asks the coordinators.
- **Asking after every failed start defeats the fallback**: while the wave is open, the answer is the
  broken version. Found by reading, before it ran.
- **The rollback reported success without reaching that canary.** The coordinator answered only for
  steps that had failed verification, declared the server dead after 10 s, and skipped it.
  `UpgradeIT.rollsBackServerWhoseStableVersionNoLongerStarts` found it.
- **`maintenance release` right after `reboot` is a race**, found by following the runbook. If the
  server is still up, the release verifies the old process and ends the lock before the reboot.
  `--after-restart` waits for the new incarnation.
- **`maintenance run` waited 30 minutes for a pod that could not start**, found by upgrading the Helm
  chart to a broken image. It now fails when the lock expires.

## The runbook

`docs/upgrading.md` was followed on a local cluster of 8 servers and 3 coordinators, from one commit to
a later one: canary, resume, rollback, upgrade, finalize, rolling restart, and a restart under a lock.
SIGTERM stood in for the reboot. `faro-bench record-load` ran throughout, with the older commit's
client: 812 jobs, no violation, failed job or recomputed map, and a largest job delay of 0.69 s.

## Local clusters

- **Ports.** A restarted node needs its port back, so ports lie below the ephemeral range. Concurrent
  launchers exclude each other by holding the UDP port of the same number, which needs no lock files
  and no clean-up.
- **Orphans.** A shutdown hook does not run after SIGKILL, and a node that watches its parent cannot
  react while it is stopped by SIGSTOP. One `sh` process reads the pids from a pipe, and kills those
  that remain when the pipe closes.
- **Liveness** is a file lock that the node holds. A pid alone can be reused, or belong to a zombie.

## Kubernetes

Pods have no supervisor, because the image is the version. `coordinator init` is a pre-install job on
the first coordinator's volume: as an init container, it would create a second cluster whenever that
volume was lost.

The chart ran against kube-apiserver 1.34 with the StatefulSet and Job controllers and RBAC. A script
stood in for the kubelets, and ran each pod's command as a local process. The sequence was install,
upgrade to an image whose servers do not start, rollback, upgrade, and finalize. Only one server was
down during the failed upgrade.
