# Checks of 0.2.1

Each row is one run on one machine with 32 cores, beside other tests unless it says otherwise. The cases are the testers' scripts that showed the bugs of `5005d26`. All testers are models.

| Commit | Check | Result |
|---|---|---|
| `1061147` | All 176 cases, with Spark 3.5 | 170 exit with 0. The other six are below. |
| `a90c214` | 100 of the controls | All exit with 0. |
| `6be1ad4` | The 34 Spark cases, with Spark 4 | 32 exit with 0. The other two are below. |
| `e6c0917` | The 142 cases without Spark | 138 exit with 0. The other four are below. |
| `e6c0917` | `.ci/check-compatibility` against `5d580b9` and `5005d26`, on 8 idle cores | Both pass. |
| Before `5bb4a6d` | The same against `5005d26`, beside Maven on the same cores | **Failed:** the client of 0.2.0 missed the limit of a redirect. It passed on idle cores at `5bb4a6d`. |
| Five commits up to `e393d0d` | 5,350 simulation seeds | **Two failed:** 15001857, which is [fixed](bug-status-ignores-failed-disk.md), and [15000271](server-open-questions.md). |
| `3e94727` | A tester's record of 43,933 attempts and 17,481 reads, under 100 pairs of overlapping faults | No wrong byte, and no loss or delay beyond the guarantees. [The usage was too high](bug-repair-quota.md) once. It had no upgrade, overload, TLS or Spark. |
| `e393d0d` | Another tester's record of 17,670 attempts and 7,047 reads, under 41 such pairs | No violation. |

| Case that fails | Exit code | Reason |
|---|---|---|
| `history/unread-corruption` | 1 | Corruption is found only by a read, and the other copy is lost first. It is a known issue. |
| `history/loss-with-server-down` | 1 | A loss is not proved while a server is down. |
| `coordinator/reboot-with-one-down` | 1 | The group prefers safety to electing a leader. |
| `spark/empty-join-keeps-shuffle` | 1 | It assumes [the replaced deletion of shuffles](spark-promises-0.2.1.md). Its control fails too. |
| `leads/spark-rollback-consumed-early` | 2 | It assumes the replaced tracking of reads. |
| `scale/restart-after-out-of-memory` | 2 | [The limit on metadata](bug-metadata-heap.md) removed its trigger. |

## New bugs by tester

Every tester on the code after `3e94727` found new bugs. Those who read fixes mostly found bugs that the fixes had caused.

| Code | Part | Finds |
|---|---|---|
| `3e94727` | Core; Spark and the Java client; the operator's tools | 4; 2; 6. None was a wrong answer or a loss. |
| The first fixes | Quota and membership; storage and client; Spark | 4; 2; 4. Three of Spark's were wrong answers. |
| Their corrections, at `e393d0d` | Core; commands; Spark | 3; 6; 3. One of the core's lost data in a decommission, and Spark's were wrong answers. |
| `e6c0917` | The last corrections | At least 2, both in commands |
