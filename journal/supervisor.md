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

## The choice of a version in 0.3.0

| Event | Next version |
|---|---|
| First start | The supervisor's own |
| Crash, exhausted heap, SIGTERM to the node, reboot, or a change of `/opt/faro/current` | The same as before |
| An upgrade drains the node | The target version, from `/opt/faro/faro-VERSION`, on trial for 2 minutes. If it has served and then exits for a planned stop or a configuration error, it has passed the trial. |
| The target version is not installed, fails 3 times on trial, or is not ready when the trial ends | The previous version. The upgrade pauses, because the node returns with the wrong version. |
| The same, after the target version has served | The previous version, only if the coordinators confirm that no rollback or `finalize` has chosen the target. While they do not answer, the version stays. |
| A server fails to start at any later time | The same, until a rollback names another. The supervisor asks the coordinators after each failed start. |
| The host of a server went down in its upgrade or trial | The version of a rollback that has started since, if the coordinators answer. After a further upgrade or rolling restart, only if the server was dead or in its wave at the rollback. Otherwise the target version. |
| A server's supervisor starts with another version than the recorded one | The version of a rollback or `finalize` that the server has missed, if the coordinators answer. Otherwise the recorded one. |
| The configuration is invalid when the supervisor starts | None. The supervisor exits with code 2. |
| The cluster has removed the node | None. The supervisor exits with code 3. |

If a supervisor is killed, systemd stops its node with SIGTERM, which loses no data, and restarts the service. Elsewhere the next supervisor takes over the running node.

## The Helm jobs in 0.3.0

The pre-install job runs until it has succeeded once. Servers advertise their pod's IP address, so a client's DNS cache does not delay it after a pod is replaced.

`helm upgrade` and `helm rollback` start a job. It replaces the servers with `faro maintenance run`, which locks a wave, waits for the flush, deletes the pods, and verifies the new ones. It then replaces the coordinators one at a time, each only while all are ready. A draining server is not ready, so the disruption budget allows no eviction during a wave.

It first replaces outdated pods that cannot start, without waiting for them, and the pods of dead servers after the last wave. The job `RELEASE-upgrade-check` refuses a `server.replicas` that would stop a member.

## What was tested for 0.3.0

| Part | Checked | Not run |
|---|---|---|
| Archive, `supervise`, `init`, version changes | By the integration tests, with real processes on one machine | |
| systemd units | Start, an upgrade and a rollback with the process overlap, a killed supervisor and a stop, under systemd 252 in a virtual machine: `.ci/check-systemd` | A cluster of several hosts |
| Dockerfile | Built with Buildah 1.28 from substitute base images (Debian 12, OpenJDK 21, kubectl 1.34). Under `buildah run --isolation chroot`, as user 10001, a coordinator and three servers ran Spark jobs through a restart of each server. | With Docker or another container runtime, with a node as process 1, or from the default base images |
| Helm chart | By the integration tests against a real API server and controller manager (Kubernetes 1.34, Helm 4.2): a failed installation, a reinstallation, and the replacement of coordinators | On a cluster with kubelets, volumes and DNS |
| Prometheus files | `promtool`, and a real Prometheus that scrapes a cluster, in the integration tests | |
| Grafana dashboard | Each query returns data from that Prometheus | It has never been opened in Grafana |
