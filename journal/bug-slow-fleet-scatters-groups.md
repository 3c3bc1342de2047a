# A slow fleet scattered a group over many servers

**Found by** the developers (models): `split-storm` beside other load once redirected in 18.9 s and spread a group over 19 servers ([silent-servers.md](silent-servers.md)).

**Cause.** When the primaries and then the spares are silent, a writer probes ever more candidates, and used whichever answered first. If all were silent for one reason,
such as a lack of CPU, that order is random. In a test that pauses 20 servers and resumes them in reverse order within 200 ms, a slice went to candidate 16.

**Fix.** A spare that was itself silent takes no copy for 500 ms after its answer, so the primaries get their turn. A spare that answers at once, as after the loss of a rack, is not delayed.
The first version counted only silences of 750 ms, and missed spares whose connection had been opening for less. A connection that takes over 250 ms to open now counts too.
Pings keep the longer limit: with the shorter one, a spare on a slow link would never be ready.

**Test.** `SlowFleetTest`. This did not fix the original run, which had [another cause](bug-split-storm.md).

**Cost.** A redirect to a spare takes 500 ms longer if that spare was silent or slow to connect.
