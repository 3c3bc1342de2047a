# JVM options and start-up time

## Problem

Every wave waits for a JVM to start, and a local cluster runs up to 100 of them. `faro --help` took
0.75 s.

All figures are from a shared 32-core machine with a load average of 50 to 120, so CPU time is the more
reliable column. Variants alternated.

## Server options

An empty server, from process start to registration, before it had a warm-up. Medians of 4 runs.

| JDK | Option | Wall, s (range) | CPU, s | RSS, MB | Decision |
|---|---|---|---|---|---|
| 17 | None | 2.34 (1.67-2.95) | 2.29 | 105 | |
| 17 | Serial GC | 2.12 (1.47-2.58) | 2.18 | 91 | No: a small gain, and full collections of a large heap would delay pings |
| 17 | C1 only | 1.81 (1.48-2.03) | 1.50 | 96 | Commands and supervisors only: the data path needs C2 |
| 17 | `-Xms64m` | 2.42 (1.70-2.85) | 2.09 | 86 | Yes |
| 17 | Netty's JFR events off | 2.80 (1.53-3.49) | 2.26 | 103 | No gain |
| 17 | Class data archive | 1.31 (0.64-1.64) | 1.21 | 81 | Yes |
| 25 | None | 2.23 (1.79-3.28) | 2.68 | 109 | |
| 25 | Class data archive | 1.72 (1.19-2.16) | 1.65 | 91 | Yes |

## Who writes the archive

An archive is valid for one JDK and one set of jars, so the distribution cannot contain it.

Letting a server write it at its first exit (`ArchiveClassesAtExit`) looks free. But that exit took
2.3 s instead of 0.65 s, and in an upgrade the archive is for the version that has just been replaced.
So `faro archive-classes` writes it ahead of time, from a coordinator, a server and two commands that
run in one JVM. That took 14 s. `bin/faro` does it after each build.

With the server's warm-up, medians of 3 runs on JDK 17:

| Archive | Wall, s (range) | CPU, s | RSS, MB | `faro status` CPU, s |
|---|---|---|---|---|
| None | 2.62 (2.47-2.87) | 4.31 | 166 | 2.10 |
| Dynamic | 1.61 (1.54-2.25) | 2.36 | 138 | 1.73 |
| Static, from a class list (chosen) | 1.56 (1.35-2.04) | 2.14 | 140 | 1.71 |
| From another JDK, and so ignored | 2.30 (2.14-2.72) | 4.03 | 164 | |

Writing the archive first crashed JDK 17.0.15, in `adjust_lambda_proxy_class_dictionary`. The wrong
guess was that a dynamic dump cannot cope with running threads: the static dump crashed too. The cause
was a lambda that implemented an interface of picocli, whose class files have the Java 5 format. Named
classes fixed it.

## An archive without an operator

The run on 400 machines had no archive, because the step was optional, and a start on one core took 3.4 s. The
supervisor now writes archives by itself.

| Option | Result |
|---|---|
| Ship a class list from the build | Not built. Every build would need the training run. |
| Run the new version's training in the background | Not built. It runs code that nobody has ordered yet, for 14 s. |
| Let the running node list its classes, and dump that list from the new version's jars | Chosen. It takes 4.8 CPU-seconds, and the list fits the host's configuration. Classes that are new in a version load from its jars. |

An empty server pinned to one core of a loaded machine, from process start to its open port. Medians of 3 runs:

| Archive | Wall, s | CPU, s |
|---|---|---|
| None | 2.45 | 2.38 |
| From `faro archive-classes` | 1.42 | 1.37 |
| From the node's list | 1.31 | 1.29 |
| The same, verifying the archive's checksum and listing classes again (chosen) | 1.27 | 1.25 |
| From the node's list, C1 only | 0.83 | 0.75 |

Nearly half of what remains is the JIT compiler, which the data path needs. On separate one-core machines under load,
the median start fell from 3.4 s (400 servers) to 1.7 s (40 servers).

## Commands

`faro status` on JDK 17. Each row adds to the one above; three alternating rounds of two runs, at a load
average of 150 to 200.

| Change | Wall, s | CPU, s |
|---|---|---|
| JVM defaults | 2.13-2.82 | 4.7-5.4 |
| C1 only, serial GC, small heap | 1.57-1.81 | 2.1-2.3 |
| picocli reflects only on the named command group | 1.40-1.55 | 1.8 |
| Class data archive | 0.81-0.87 | 1.1 |

## 100 servers

`faro local start --servers 100 --coordinators 3` took 34 s at a load average of 160. An idle server had
a proportional set size of 88 MB and 36 threads. A rolling restart in 20 waves took 104 s, and the stop
6 s. One run.

## Twenty starts at once

The [audit](audit-0.2.0.md) measured a read wait of 98.3 s in `slow-restart`, against a target of 95 s and 92.8 s for 0.1.0. That looked like a
regression, but 0.1.0 had run on 40 machines, and the audit ran 20 servers on 8 shared cores. `slow-restart --seed 610940` on 6 cores:

| Build | Longest read wait, s | First and last server's start, s |
|---|---|---|
| 0.1.0 | 97.3, 100.0 | 2.3 to 6.7, 1.0 to 9.0 |
| `2ef1a41`, with a log line for each disk operation | 99.3, 98.8 | 0.8 to 9.6, 0.8 to 8.6 |
| `b0c434a` | 99.7 | 0.8 to 9.2 |
| The same with 6 servers, whose disks each serve 3.3 times the reads | 95.2 | 1.4 to 2.6 |
| 20 servers with `-XX:CompileThresholdScaling=5` | 95.9 | 0.6 to 5.5 |
| 20 servers with `Tier3InvocationThreshold=2000`, `Tier3MinInvocationThreshold=1000` and `Tier3CompileThreshold=15000` | 95.9 | 0.7 to 5.4 |

With 20 servers, the wait is 90 s, plus the last start, plus about 0.5 s. All servers start within 3 s, and the cores have no idle time until the
last one listens. A start takes 0.75 to 0.9 CPU-s in both versions, about 40% of it in the JIT compilers. The servers that are up first then compile their read
path on the same cores, and the load generator's waiting readers use 0.85 cores.

The higher thresholds are not the default. Each ran once, neither met the target, and their cost for the first requests after a restart and for the
TLS warm-up was not measured.

## The archives in 0.3.0

The supervisor keeps a JVM class data archive, of about 25 MB, for the running version and the two newest installed ones in `class-archives` of its state directory. It writes one when a version, a jar or the JDK changes. That takes about 5 CPU-seconds at low priority, and runs none of the version's code. A JVM ignores an outdated archive, and the supervisor deletes its archives when a node fails to start.

Any class sharing option in `FARO_JAVA_OPTS` turns the archives off.
