# Missing mounts and full disks

## An unmounted disk looks like an erased one

A server created its absent directories, registered as new, and got its id back by name. It then reported its blocks as lost, and
acknowledged new ones on the root file system. A server with erased disks must still start, so emptiness alone cannot be refused.

| Evidence | Covers | Chosen |
|---|---|---|
| The directory is absent | A directory below the mount point | Yes; a first start now needs `mkdir` |
| The coordinators remember each directory's mount point | A directory that is the mount point | Yes |
| `/etc/fstab` | No mount unit, and no manual mount | No |
| The supervisor's state directory | Only supervised servers | No |

The other cases, each with a test in `IdentityTest`: a disk that is unmounted while the server runs; one erased and one absent
directory; the unassigned identity file that a refused start leaves below the mount point; and a second `assignIdentity` that
succeeded although the first had written nothing.

Segments did not name their cluster, so a directory with a corrupt identity file could join another one with its blocks. A second
copy of that file was the first idea, but the simulation flips up to 60 bits across all files. The owner is now also in a file's
name. Deleting unowned segments was rejected, because missing information must not delete data.

## A full disk freed nothing

Four applications filled the disks with small shuffles and two ended. Segments were half dead, and compaction waited for two
thirds. A lower threshold was not enough: a segment could be larger than the free space that its copy needs.

- A disk with more dead than free bytes compacts its emptiest segment. A rule by free fraction was rejected, because it would
  copy data on a large shared file system that has room.
- A segment ends at a quarter of the reserve, and flushes leave half of the reserve.
- The first version let compaction fill one disk's reserve while another disk had room. In 2 of 18 runs the next planned stop could
  not write that disk's checkpoint, which starts a needless repair. It now happens only when every disk is full; 43 of 43 runs passed.

The disks showed as `healthy` while pushes were refused, because flow control and the disk state had separate thresholds. The store now
has the only one.

## Rules for disks in 0.3.0

A disk is `full` when only its reserve is free, or when all disks together have room for less than `buffer-size` / 8 + 4 MiB.

A disk is known by the id in its identity files, so disks may swap paths between starts. The server checks that id around each batch and checkpoint, and so
never writes below a mount point or to another disk. A missing disk whose path another has taken is listed at the path that became free, or else as `PATH.absent-ID`.

An older snapshot has the same id, so the server also compares its segments' sizes with what it has written. It finds a snapshot within 30 s,
and repair restores the absent blocks. If the current disk is mounted again, its blocks are readable within 0.5 s.

A disk that is read-only at a start, also after a file system error, is `failed`, and is read.

A server without a `healthy` disk refuses pushes with the reason "disks full" or "no disk is writable", and reports it in
its heartbeat and in `faro_server_write_refusal`.

While every writable disk has been stalled for 2 s, the server refuses the pushes that would have to wait for a disk, so their writers move on without a timeout.
When one read has taken 2 s, it cancels that disk's reads for `replicated` shuffles. Their readers use the other replica, or return and wait.

A flush that fails moves to another disk. If no disk can take it, the data stays in the buffer, and a
planned restart waits until a disk takes it or peers have every block.

After `umount --lazy` of a dead disk, `faro disk add` alone replaces it. A drain that a lock or planned stop interrupts continues afterwards. Giving up a disk keeps those of its blocks that are cached.

`faro disk add` refuses another server's disk. It also refuses an empty directory whose missing disk had a mount that is still absent, or may be covered by a new mount.

A directory that was added stays in use after restarts, even if it is not in `data-dirs`, because the directories of `data-dirs` list it.
It takes no writes until one of them has stored that list. If all of them are replaced while the server is down, the coordinators refuse its start
until the added directory is in `data-dirs` too.
