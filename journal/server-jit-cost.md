# The JIT compiler's share of server CPU

## Problem

The target of `throughput --shape large` is 1.5 server CPU-s/GB. With `--size 3g`, on a shared 32-core
machine with a load average of 80 to 200, the servers used 4.9.

## Profile

async-profiler on all six servers, without the first 10 s of each process:

| Part | Share of CPU |
|---|---|
| JIT compiler | 41.5% |
| Storage: append, flush, direct write, read, checksum | 28% |
| Socket reads and writes | 14% |
| Transport, Netty and Protobuf code | 10% |
| Server module: admission, authorization, hot groups | 2.6% |

The guess was that the locks of admission would matter; they do not. Each server sees only 1 GB per
run, so the code that runs once per push reaches C2's threshold during the measured runs. The most
expensive compilations were large inlining trees with little run time of their own: Netty's
`directBuffer` (6.2% of all CPU), `runAllTasks` (3.7%) and `FrameDecoder.decode` (3.5%).

## Options

Two alternating rounds; the median of three runs each.

| JVM options | Server CPU-s/GB | CPU-s of the warm-up run |
|---|---|---|
| Default | 4.89, 4.86 | 32, 37 |
| A compiler directive that excludes Netty, Protobuf, transport and server classes from C2 | 3.90, 3.72 | 34, 32 |
| `-XX:MaxInlineLevel=4 -XX:FreqInlineSize=60 -XX:InlineSmallCode=600` | 3.98, 3.89 | 29, 26 |

Both save about a fifth in a process that is a minute old. Neither was measured in a steady state or on
the per-block loops of the `tiny` shape, where less inlining may cost more than it saves. A server runs
for weeks and compiles once, so these figures alone do not justify changing the default.

## Inlining boundaries

A global limit was measured again on a quiet machine. `-XX:MaxInlineLevel=9 -XX:FreqInlineSize=50
-XX:InlineSmallCode=500` halved the compiler's time, but made the I/O threads' user code of `tiny` 15 to 17% slower.

`-XX:+LogCompilation` then showed that ten compilations took more than half of C2's time. They were the same call chain,
from Netty's `fireChannelRead` to the store, inlined again into each of its members: these become hot at the same moment, so
none is compiled yet when its caller is. `node.jvm-options` now has `dontinline` commands for code that runs once per
request. The loops that run once per block keep their inlining.

The variants of each row ran at the same time on 8 busy cores: `throughput --shape tiny --size 200m --partitions 100
--servers 3`, in which requests dominate.

| Variant | Compiler CPU-s, against the default | I/O threads' user CPU-s in each late run, against the default |
|---|---|---|
| 18 patterns, mostly of single methods | 29.5 against 45.0; 19.2 against 24.8 | 1.12 against 1.13; 0.64 against 0.66 |
| **12 patterns, mostly of packages and classes** | 16.3 against 24.8 | 0.64 against 0.66 |
| `-XX:MaxInlineLevel=7 -XX:InlineSmallCode=1200` | 31.6 against 45.0 | 1.18 against 1.13 |

The patterns are kept. They help a server in its first minutes, and do nothing for an old one. A renamed class makes
its pattern match nothing, without an error.
