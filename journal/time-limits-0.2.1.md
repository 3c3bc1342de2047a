# The exceptions to the limits of 5 s and 120 s

The manual excludes some cases from its time limits. Each was rerun for 0.2.1, to see whether it breaks the brief or is forced by the hardware. The decisions are a model's.
All runs are single runs on one busy machine, and every byte was checked. None had a failed job or a wrong answer.

## A stop under overload

The brief requires that writes are redirected within 5 s. The manual adds that a map attempt may save nothing for longer, because only 256 KiB of a group's backlog gets priority.
`faro-bench overload`, maxima on the wire:

| Run | Redirect | An attempt saves nothing for |
|---|---|---|
| Seeds 7301, 7304 and 7322, four kinds of stop | 1.7 s, 1.8 s, 1.5 s | 2.0 s, 3.4 s, **5.0 s** |
| Seed 7307, 64 applications, a restart and a pause | 1.5 s | 4.5 s |
| Seed 7306, 16 MiB buffers, the throttle's constant lowered to 512 KiB/s, no stop | | 11.3 s |
| The same with a restart | 0.8 s | 14.2 s |

Redirects keep the limit. The stall is the wait for the disks: 32 attempts that each save one slice of 256 KiB twice need 16 MiB, which is 5.3 s of six such disks under perfect rotation.
The measured stall is twice that without any stop, and the restart adds a quarter, with a sixth of the disks gone. Priority for the whole backlog cannot add bandwidth. It would only use up the reserve that keeps the redirects fast. **No change.**

## Reads in an advancing queue

128 readers fetched 480 MiB from three disks of 1 MiB/s (`faro-bench throughput --servers 3 --disk-bandwidth 1m --buffer-size 16m --durability disk --size 480m --maps 16 --partitions 128 --task-slots 128`).
That took 156 s, against 160 s for all bytes at the disks' rate. The brief bounds the delay that an upgrade adds, not the time of a transfer. Counting this time would fail jobs without any fault,
as [0.1.0 did at first](slow-networks.md#reads-that-failed-while-every-server-was-up). **No change.**

## A server and the leader fail together

One of four servers and the leader of three coordinators were paused at once, under eight writing and eight reading threads. The longest map attempt took 0.6 s, and the longest read 0.6 s.

Without a leader nobody [shares the detection](silent-servers.md), so each client that meets a silent server can wait for its own timeout of up to 2.5 s, and a job's stages can sum to over 5 s.
Each write keeps the brief's limit, which covers planned upgrades, and those never stop a server and a coordinator together. The manual promises the sum only with a leader. **No change.**

## Slow and lossy links, and the JDK's TLS provider

Four servers went through a rolling restart under load. Attempts wrote 128 KiB on the limited links, and 400 kB with TLS.

| Condition | Longest redirect | Longest attempt |
|---|---|---|
| Client's uplink at 5 Mbit/s, two attempts at once | 1.1 s | 1.4 s |
| The same at 1 Mbit/s | **6.6 s** | **7.8 s** |
| 1% loss in both directions | 0.5 s | 0.5 s |
| New JVMs with P-521 node keys and a P-256 authority, no system property | 0.2 s | 0.9 s |
| New JVMs with Ed25519 keys, so with the JDK's provider on all sides | 1.0 s | 2.4 s |
| The same with RSA-PSS keys | 0.8 s | 2.3 s |

The documented range keeps the limit. At 1 Mbit/s, two copies of two such attempts take 4.2 s on the wire, and resending one copy of each makes that 6.3 s. **No change.**
The delay of over 5 s with the JDK's provider did not show. The manual keeps its warning for machines that are short of CPU.

## The bound of 834 releases in `MemoryBudgetTest`

The test once allowed a large read to wait for 50 releases. The new number bounds how long *small* reads may pass a *large* one: until 16 times its size has been granted. That passing is what keeps
small reads from waiting behind large ones, as the manual promises. A real read has at most 4 MiB, so it waits for about 64 MiB of grants, and only among applications that hold equally much.
The promise of equal shares is about the write buffer, which this class does not govern. The test asserts the number from both sides. **The bound is right.**
