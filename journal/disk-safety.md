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
