# Damaged coordinator storage

Ratis 3.2.2 has two behaviours that stopped the control plane.

It preallocates segments with zeros, so a torn last entry fails its checksum instead of ending the file, and the log does
not open. Its policy `WARN_AND_RETURN` would accept that, but also a corrupt entry in the middle, and it then truncates
acknowledged entries silently. With one coordinator nothing would notice. Faro therefore scans the open segment itself and
truncates only an invalid entry that nothing but zeros follows. `recover --force` also truncates in the middle. The cost is
a dependency on the segment format, which `DamagedStorageTest` checks against the real Ratis.

It also treats an unreadable snapshot as none, opens a log that starts after the snapshot's end, and retries the missing
entry forever. The coordinator now refuses to start. Rejoining automatically under a new peer id was rejected: it discards
a log that may be the last copy. Any other cause of an applied index that stays behind ends the process after 30 s; that
detector has no test, because no known input reaches it.
