# Idle direct buffers outlived their client and failed allocations

**Found by** independent testers (models), with `history/closed-client-leak` and `client/direct-memory`.

**Cause.** `PayloadAllocator` kept 64 MiB of idle buffers indefinitely. A closed client never freed them, and under a limit of 96 MiB they made an allocation of another size fail.

**Fix.** The allocator frees its idle buffers at `close`, and each buffer that is released afterwards. When an allocation fails, it frees them and tries once more.
Other users of direct memory cannot make it do that, so it keeps at most an eighth of the JVM's limit indefinitely.

**Tests.** `PayloadAllocatorTest.keepsNoBufferAfterItsClose` and `freesItsIdleBuffersBeforeAnAllocationFails`.

**Cost.** A JVM with less than 512 MiB of direct memory recycles fewer buffers after an idle period.
