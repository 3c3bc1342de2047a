# The test of a client without file descriptors failed on a busy machine

**Found by** a CI run at a load average of 300: `FileDescriptorExhaustionIT.clientWaitsForDescriptorsAndNamesTheCauseAtItsTimeout` failed its own precondition, "the operation needed no new file descriptor".

**Cause.** The test took every free descriptor once. A driver [closes its coordinator's socket](bug-open-files-collapse.md) after a renewal during a shortage, and the read rightly used that descriptor.
On a fast machine the driver has no such socket yet, because its first renewal follows a second after the registration. With a delay of 2.5 s before the read, the test failed three times of three.

**Wrong guess.** A longer exhaustion, of 12 s, did not show it. What matters is whether a renewal completes before the exhaustion.

**Fix.** The test was wrong, and the client is unchanged. The client's process now lowers its soft limit to 3 with `prlimit`, as the tests of the nodes do, so a closed descriptor cannot be reused.
The checks and time limits are the same. With the same delay it passes three times of three.
