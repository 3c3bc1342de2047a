# Keeping the buffer across a restart

## Problem

When shuffles outlive the buffer, the fleet caches one copy of each unread block. A restart discarded that copy, so its reads went
to disks that were already busy. The restart must stay as safe as before, start no later at 100 GB, and leak no memory: a
leaked buffer is as large as the next one.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Copy the cache to a tmpfs during the drain | Needs the memory twice, and tens of seconds at 100 GB. |
| An unlinked file, passed through a process that holds its descriptor | The kernel would prevent every leak, but no process outlives a container. |
| A named file that the supervisor deletes | After an upgrade from 0.1.0 the supervisor is still that of 0.1.0, and so is the server after a rollback. |
| A checksum of each run, computed at the exit | Reads 100 GB while the server is down. |
| **A named file, a reaper process, and verification against the checkpoint** | |

## Decisions

- **Nothing in the file is trusted.** The checkpoint has the checksum of each run's index directory, the index names each block, and
  each block has a checksum. The only unchecked bytes were the block locations, so the verifier follows each one and compares the
  block's header with its index entry. A run that fails is dropped, and is never reported as corrupt.
- **A read does not wait for verification.** It goes to disk. Waiting would have needed a fallback inside each read, to save
  misses for the seconds in the table below.
- **The file is named after the stopped incarnation**, which only a complete checkpoint of that stop reveals. Erased or rolled-back
  disks, another cluster's data and a version in between therefore all miss it.
- **A lock until the process exits.** A stopping process can still write to pages that it has not listed, and its successor would
  put acknowledged blocks there.
- **Zeros are written before a slab is mapped.** A full tmpfs then gives an error instead of SIGBUS.
- **Unverified runs are evicted first**, or a fast writer could grow the buffer beyond its size during the verification.
- **The reaper watches the checkpoint.** Any version that opens the directories replaces it, so a rollback frees the file without
  the old version's help.

## Measurements

An otherwise idle 32-core virtual machine, `buffer-size=24g`, 8 KiB blocks. A program filled one store, with segment writes replaced by
holes, and three real server processes then took the buffer over in turn. One fill for each column, in this order, so the later ones
may have gained from memory that the host had already provided. The private buffer had no huge pages.

| 25.5 GB cached | Private | tmpfs | tmpfs with `huge=within_size` |
|---|---|---|---|
| First fill, CPU-s/GB | 1.30 | 1.40 | 0.65 |
| Exit of the process that filled it, s | 2.6 | 2.4 | 0.13 |
| Start to open port, s | 1.20 (one start) | 0.66 to 0.70 | 0.63 to 0.67 |
| Verification in the background, s | | 3.0 to 3.1 | 1.8 to 1.9 |
| SIGTERM to exit of a successor that hands over again, s | | 1.1, 1.3 | 0.21, 0.22 |

Without huge pages, unmapping delays the exit by 0.05 to 0.1 s for each GB, so the systemd unit mounts a tmpfs with them.

A full 100 GB buffer was not measured: its fill did not finish within the 200 s that it was given. A sparse file of 100 GiB, with a
manifest of all 1.6 million pages, raised the store's start from 0.16 s to 0.45 s on a busy machine. Verification would take 8 to 13 s
(extrapolated).

## Checks

- Simulation: a kill, a power loss, a corrupt buffer and a rollback before each of the last 40 steps of a restart (`SimulationTest`).
  600 further seeds with restart, buffer and disk faults had no violation.
- `faro-bench faults --kinds crash_in_buffer_handoff,buffer_bit_flips`: 27 faults under 948 jobs, no violation.
- A rollback to the real 0.1.0 under 693 recorded jobs, by SIGKILL at seven points: running, flushing, handed over, exited, before the
  claim, after it, and ready. No violation, and each time the file was gone before 0.1.0 was ready.
- A 64 MiB `/dev/shm`, and one that another process filled under load: a warning, and no failed job.
- The unit passed `systemd-analyze verify`, and the chart was rendered. Neither ran under a real systemd or kubelet.

## Wrong guesses

- The first reaper made every exit 300 ms slower. The JVM waits for threads in native code, and one sat in `waitpid` for the
  reaper. The reaper now forks and exits when its pipe closes.
- The cache hid the damage of the tests that flip bits on disk. They now delete the buffer too.
- The first systemd unit deleted the file in `ExecStopPost`. A tmpfs of the unit's own needs no cleanup, and has huge pages.

## Lifetime and huge pages in 0.3.0

| The process ends by | Its buffer |
|---|---|
| An upgrade, or SIGTERM under a maintenance lock or a running supervisor | Is kept for 60 s |
| `faro local stop`, a stop of the supervisor, any other SIGTERM, or its removal from the cluster | Is freed at once |
| A crash | Is freed at once by its reaper |

The **reaper** is a shell process that deletes its server's buffer file, early if the supervisor ends or the
data directories are erased. If both are killed, the next server start on the machine deletes the file.

The Helm chart mounts a memory volume, which survives a restart of the container and is freed with the pod. A Helm upgrade
replaces the pods, so it keeps the cache only if `server.bufferHostPath` names a tmpfs of the node. No reaper outlives a pod:
if a drained pod does not return to its node with that volume, delete `faro-buffer-*` there.

If the tmpfs fills up, the rest of the buffer is private. A private buffer gets huge pages from `GLIBC_TUNABLES` with glibc 2.35 or later, if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise`.

On a virtual machine that returns free memory to its host, the first fill of the buffer can be several times slower with huge pages.
