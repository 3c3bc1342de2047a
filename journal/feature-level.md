# The feature level, and the refusal of releases before 0.2.1

**Problem.** `finalize` stored a `disk_format` that no server received, so no release could change a format, an id or a message that its predecessor would misread.
And five known losses needed a node or client of 0.1.0 or 0.2.0, which nothing refused.

## The level

One number for the cluster, with one value for each release. A flag for each feature would multiply the states to test, and no operator wants half of a release.
It reuses the field numbers of `disk_format` and `max_disk_format`, which every earlier release set to 1. So a cluster that 0.2.1 created or finalized is at level 1.

| Case | Behaviour |
|---|---|
| Rollback before `finalize` | Nothing of level 2 has been written. |
| A server that was dead at `finalize` returns with 0.2.1 | Its registration and heartbeats are refused, so it stays dead and still serves reads. A supervisor of 0.3.0 [asks for the finalized version](bug-ids-and-finalization.md) when it starts. |
| A server of 0.2.1 starts on finalized data | The level is the format version of the `identity` file, which every release checks before it writes. |
| A coordinator of 0.2.1 starts on finalized data | It checks no version. So the identity is enclosed in one whose address and group id are a text that its errors quote. A wrong checksum would also stop it, but that error says to erase the directory. |
| A coordinator of 0.2.1 with other data joins | Its Raft requests are refused, and it gets none. The status shows it as unreachable, with the reason. |
| Recovery from a backup older than `finalize` | Registrations and heartbeats carry the level of the server's directories. The leader adopts a higher one and discards the backup's plan, which could name 0.2.1. A registration alone would miss servers that the backup knows with their current incarnation. |

A connection's level is what both builds support, not the cluster's. A rollback ends the connection anyway, and otherwise `finalize` would have to renegotiate each one.

**Checked on real builds.** Clients of 0.1.0 and 0.2.0 fail with the message before and after `finalize`, and those of 0.2.1 work. A server and a coordinator of 0.2.1 refuse finalized data and leave its files unchanged. A direct upgrade from 0.1.0 pauses at its first server and rolls back; one from 0.2.0 does not start.

## Telling 0.2.0 from 0.2.1

Their handshakes and application registrations are equal, so refusing a client at its registration, the first guess, is impossible.

| Peer | Recognized by |
|---|---|
| Client | A push without `failure_hash`, or a locate without `awaits_former_members`. Both releases treat `PERMISSION_DENIED` as final. Sync pushes are equal in all releases, so an old client can write a `disk` shuffle, but not read it. |
| Server, coordinator | The version in its registration or peer state |
| Leader, seen by a server | A heartbeat response without `records_resume_count` |

A server under an old leader does not exit, because its supervisor would restart it and the upgrade would only time out. It takes no writes and fails its probe, which pauses the upgrade with the reason.
A first version also reported the reason as the heartbeat's `failure`. The leader took that for a failed drain, so the rollback failed.
From 0.2.0 the upgrade does not get that far, because the check that 0.3.0 runs for each coordinator refuses it.
