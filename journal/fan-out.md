# The scenario `fan-out`

## Problem

Client processes with many applications collapsed on 400 servers, which took 80 machines to see. The scenario shows the same on one machine.

## Design

- The servers share five JVMs in both fleets, so that 20 and 1,000 servers run equally warm code. One JVM has 5% of the servers, and SIGSTOP stalls it.
- The client is a process of its own on two CPUs. Stopping it for 75 ms of each 100 ms imitates a CPU quota, and needs no cgroup.
- CPU times omit the JIT compilers and the rate of an idle interval, which is 2 cores for 1,000 servers.

The first version gave each server its own pools of threads. 1,000 servers then reached the machine's limit of 32,768 process ids, and other programs could not fork.
The servers of a JVM now borrow their blocking threads from one pool.

## Runs

One run each, not alternating, on a machine that other tests also loaded. The first had the thread pools above, although no log shows a refused thread.

| | 0.2.1 | `5a6934f9` | Target |
|---|---|---|---|
| Sockets on 20 servers | 1,054 | 22 | |
| Sockets on 1,000 servers: undisturbed; at most | 4,381; 7,934 | 854; 959 | 1,100 |
| After the stall | Jobs timed out after 210 s, and the run was ended | Usual times after 0.4 s; no job failed | 30 s |
| Client CPU, s/GB: 20 servers; 1,000 | 20; 41 | 28; 49 | **Ratio 1.5: missed with 1.7** |
| Server CPU, s/GB: 20 servers; 1,000 | 37; 50 | 59; 107 | **Ratio 1.5: missed with 1.8** |
| Groups checked over groups of the crashed server | Not reached | 2 of 2 | Ratio 2 |

The collapse is gone in this run. The CPU times are higher than those of 0.2.1 in all four cells. Whether the code or the machine's other load caused that is not known, and needs alternating runs on idle cores.
The crashed server had only two groups, so the last row says little; [repair-peers.md](repair-peers.md) has other runs.
