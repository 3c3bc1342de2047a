# A killed supervisor took its server down without a flush

**Problem.** The units had `KillMode=mixed`: SIGTERM for the main process, SIGKILL for the others once it is gone. The manual promised that a node survives its supervisor.

| Option | Result |
|---|---|
| `KillMode=control-group` | Chosen. Every process gets SIGTERM, and systemd waits `TimeoutStopSec` for all. A node ignores the second SIGTERM that its supervisor forwards. |
| `KillMode=process` | Not built. The server would survive, but in the mount namespace of the ended service, so its `/dev/shm` would differ from its successor's. A `systemctl stop` between two supervisors would leave it running. |

**Checked** under systemd 252 in a QEMU guest (Debian 12), with the shipped units and `kill -9` of the main process:

| Mode | The server's log |
|---|---|
| `mixed` | None; systemd logs "Killing process ... with signal SIGKILL" 34 ms later. |
| `control-group` | `DRAINING`, `DRAINED`, `Stopped`; the service restarted 2 s later. |

`systemctl stop` still ends with `Result=success`. The guest needs minutes under emulation, so `SystemdUnitTest` only keeps the setting.

**Cost.** A supervisor's death restarts its server, as a planned stop without a lock.
