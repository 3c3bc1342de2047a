# One bad disk prevented a start, a stop or the freeing of space

**Found by** independent testers (models). Each case had its own cause:

| Case | Cause | Fix |
|---|---|---|
| `review/start-with-unreadable-directory` | `Files.list` throws `UncheckedIOException`, which was taken for a bug | It is the disk's failure |
| `storage/start-on-read-only-disk` | The lock file was opened for writing | A shared lock if it is not writable |
| `storage/delete-during-stop` | No segment was deleted after a stop began | Only the stop's checkpoint ends deletions |
| `storage/delete-without-inodes` | A failed disk deleted nothing, and its probe needs an inode | It deletes every 10 s |
| `storage/compact-beside-hung-disk` | The one relocation waited for its hung source | The source's hang fails it |
| `storage/delete-after-disk-return` | Runs of two shuffles shared an id, by which the cache orders them | Recovery makes ids unique in the store |

Two leads from a review held too. A full disk that could not delete stayed `full`; it is now `failed`. A larger `buffer-size` raised the reserve of a full disk
above its free space, which stopped compaction; what compaction leaves free no longer depends on that setting.
Any other write error on a full disk still counts as lack of space, since Java gives no error code. That disk takes no pushes, and a failed read or deletion fails it.

**On the way.** `FileStore.isReadOnly` did not notice the tester's read-only bind mount. `Files.isWritable` does.

**Tests.** `DiskIsolationTest`, `LocalFileAccessTest.locksADirectoryWhoseLockFileIsReadOnly`, `DiskReplacementTest.deletionFreesADiskThatWasMissingAtTheStart`.

**Cost.** An abandoned relocation keeps one of its target's six writer threads until the source returns.
