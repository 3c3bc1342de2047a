# A coordinator misjudged a damaged log, or could not continue it

**Found by** independent testers (models), with `coordinator/corrupt-entry-length`, `log-ends-before-snapshot`, `crash-during-snapshot-install` and `review/reordered-log-write`.

| Cause | Fix |
|---|---|
| A tail counted as torn if the invalid entry's own length reached the end of the data. A flipped length bit dropped every later entry. | The rest of the segment is searched for a valid entry. |
| A power loss that kept only a later sector of the last write counted as corruption. | A sector of zeros shows an unfinished write. |
| Ratis cannot append to a log that ends before its snapshot. | Segments before a gap that the snapshot covers are deleted before Ratis reads them. |
| From reading Ratis: it moves the old snapshots away before it moves the new one in, and syncs the new one never. | The old ones are moved back at a start, and the new one is synced before the exchange. |

Refusing whenever a valid entry follows would be wrong, because a follower writes several entries at once and their sectors persist in any order. A sole coordinator writes one batch at a time.
So zeros before a valid entry count as torn only in a group with peers, which restore the dropped entries through the vote gate.

Two leads were also true. Ratis renames `raft-meta` without syncing its directory, so `RaftRpc` now syncs it before a vote is requested or granted. And a log without a configuration made the
coordinator delete its identity, which `recover` needs; it now stays until a leader replaces it. A tester also found that `recover`, run as root, left an identity that the service could not read. It now keeps the owner.

The first version of the fix failed on an unreadable `raft-meta.conf`, which it reads to count the peers and which Ratis ignores. A tester found that, and it now counts as no peers.

**Tests.** `DamagedStorageTest`, `DurableVoteTest`, `GroupBootstrapTest.recoveryByRootKeepsTheOwnerOfTheIdentity` and `CoordinatorGroupIT.logWithoutAConfigurationCanStillBeRecovered`.
No test cuts the power between the added syncs.

**Cost.** One directory sync for each vote. No format changed.
