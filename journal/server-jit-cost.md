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
