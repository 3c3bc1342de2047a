# Servers that crashed without coordinators gave clients no map

**Found by** a model that read the code, and then shown in the simulation.

**How it showed.** A server moved to a new address. Then all coordinators failed, and the other servers crashed and restarted. A reader with the old handle got `DataUnavailableException` after 120 s, although every server ran.

**Cause.** Only a planned stop left a map for the next process to serve. The `members` file, which is written at each change of an address, was used only for the membership check.

**Fix.** A server without a map answers clients and peers with that of `members`. It is a map that a leader issued, so its version orders it like any other. No leader has confirmed it to this process, so it proves no loss.
Repair and forwarding still wait for a leader, because the file does not follow changes of status. Writers send both copies themselves meanwhile.

**Tests.** `ServerIdentityTest.readerFindsAMovedServerAfterItsPeersHaveCrashed...` failed before. `serversThatCrashWithoutCoordinatorsServeReadsAndWrites` passed before, and shows that writes and their copies need no map.

**Cost.** None.
