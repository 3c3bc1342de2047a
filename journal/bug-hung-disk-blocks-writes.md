# With two racks, one server's hung disk stopped writes for 14 to 19 s

**Found by** an independent tester (a model). A map stage wrote 20 MB/s to six idle servers. The only disk of one hung, and its buffer filled.

**Cause.** A writer that waits for a credit may move to the third primary, but not to a spare, because that would scatter the groups of an overloaded fleet.
With two racks, or with a dead primary, there is often no third one. The server kept the request in its queue until the disk counted as hung, after 20 s.

**Fix.** Only the server can tell a stall from a queue. While every writable disk has had an operation in progress for 2 s, it refuses the credit requests of applications for which it has no room.
Writers of every version treat that as a failed push, and use a spare or a single disk copy. Pushes for a disk acknowledgement were already refused in that state.

**What failed on the way.** The first version refused only at the next check, four times a second. With two servers, each attempt then asked twice and lost 0.5 s, or 16 s in all.
A test in the simulation could not show the bug's fix: its hung disk never starts the operation, so the server sees no stall.

**Tests.** `StalledDiskCreditTest`. Two existing tests block a disk to keep a credit waiting. They now turn off the detection of stalls, so that a busy machine cannot fail them; their assertions are unchanged.
In the tester's case no attempt took over 0.4 s with two racks, with a dead server, or with two servers.

**Cost.** A full server whose disks take over 2 s for one operation sends its writers to spares, so their groups use more servers.
