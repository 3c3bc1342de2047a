# Key commands replaced a link, or took the file from its owner

**Found.** An independent tester, a model, on real processes of `5005d26`: after `key remove` through a symbolic link, the nodes still accepted the key. A member of the group who ran `key add` left a file that the nodes could not read.

**Cause.** The new file was renamed over the given path, and got its owner only afterwards.

**Fix.** The real path is replaced, by a file that already has the owner and mode. If the user may not assign them, nothing changes.

**Test.** `FaroCommandTest.changesTheKeyFileBehindASymbolicLink`. The change of owner needs a second user, and was checked with the tester's script.

**Cost.** A member of the group can no longer edit the file.
