# The first requests after a restart, and the exit

## Problem

During an upgrade every server runs in a new JVM once. Writers return to it as soon as it answers, and
the target for the added job delay is 0.5 s.

## Measurement

A warm client started one server process with about 20 MB of recovered data, connected as soon as the
port opened, pushed 256 KiB, read up to 1 MiB from disk, and sent SIGTERM. The builds alternated, five
runs each, on JDK 17 and a shared 32-core machine with a load average of 70 to 90. Milliseconds; median
(worst).

| | Start to open port | Handshake | First push | First read | SIGTERM to exit | CPU until then |
|---|---|---|---|---|---|---|
| Before | 1,167 (1,748) | 119 (138) | 58 (92) | 130 (699) | 493 (745) | 3,100 |
| Warm-up; network closed before the exit | 2,065 (2,637) | 15 (27) | 8 (19) | 42 (60) | 186 (314) | 4,070 |
| The same with a class data archive | 1,172 (2,528) | 16 (25) | 7 (17) | 23 (109) | 162 (206) | 2,150 |

## Decisions

- **Warm up before the port opens.** Eight small pushes and reads, and one read of a recovered block, go
  through the real handlers over a private loopback port. The first three requests take 65 ms instead
  of 307 ms. The server is down for longer, which no job notices while the other copy answers. TLS is
  not warmed up.
- **Close the network before exiting.** The log showed the planned stop complete after 84 ms, and the
  process alive for over 300 ms more. The wrong guess was the drain's own timeouts. HotSpot's exit
  waits for threads in native code, and the I/O threads were in `epoll_wait`.
- **Load Micrometer at the first scrape**, not at the start.
- **A class data archive** (`-XX:ArchiveClassesAtExit`, then `-XX:SharedArchiveFile`) halves the CPU time
  of a start. It is a JVM option, so it belongs to the launcher.

## A shorter start

With the buffer handed over, the other copy is usually on disk, so the time without reads now costs jobs. A log of class loads showed:

- The training run's server had no identity, so its warm-up was refused, and the archive lacked the push and read paths.
- Warm-up rounds 2 to 8 took about 25 ms each on a busy machine and loaded almost no class. Two rounds remain, and the transport's part starts
  during recovery. The read of a recovered block is gone, because it could wait a second for a disk.
- A Protobuf map field in the registration loaded the descriptors, for about 75 ms. It is now a repeated message.

Together, on an idle 32-core machine with an empty store, nine starts each: start to open port fell from 0.72 s (0.66 to 0.78) to
0.53 s (0.48 to 0.62). The changes were not timed separately. The first read after a planned restart with 10 million blocks
(`faro-bench recovery`) fell less, from 0.99 s (0.92 to 1.09) to 0.92 s (0.81 to 0.97), where the ranges overlap. What remains is mostly the start of the
JVM, Logback and Netty.

## Descriptors on an event loop

Removing the map field above moved the cost into the request path. A watchdog on the I/O threads showed restarted servers loading the descriptors at their first
`WaitReport`, which had two map fields. Pushes waited 0.2 to 0.5 s on 6 busy cores. The fields are now repeated messages with the same encoding, and the warm-up includes a
standby request. The next trace, on 8 cores, had no write over 0.3 s.

That moved the client's load of the descriptors to its first drain notice, whose phase it formats: in one run, many jobs of that second were delayed by 0.2 s. Enums are
now formatted from their Java names. Neither change lowered the [added p99](cache-policy.md#alone-on-one-machine) measurably.
