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
| `1848d11` | `mvn verify` in a fresh clone, on 2 cores | Passes in 69 minutes. |
| `1848d11` | `.ci/check-large-upgrade`, with and without the pause | [Both **failed** on 12 cores, and passed on 32](cost-0.2.1.md#100-servers). |
| `1848d11`, `ca9aa3b` | `split-storm`, `slow-restart`, `full-buffer` and `overload` on new seeds | [`split-storm` **failed** 2 of 4 runs on 8 cores](scenarios-0.2.1.md), and none of 3 on 22. The others pass. |
| `1848d11` | A tester's 7 records of 35,222 attempts and 14,195 reads, with upgrades from both releases, overload, full disks, TLS and power loss | No bug. Two runs passed only after the tester had added an exemption to its checker, which detects 28 of 28 planted errors. Five more starts failed in the harness. |
| `2944dcb` | `faro-bench faults` with Spark jobs, seed 4001 | No violation in 41 faults, 4,944 Java jobs and 131 Spark jobs. |
| `760698c` | The 142 controls without Spark, on overloaded cores | 139 exit with 0 and **3 with 2**. Of those, `scale/remove-decommissioned-servers` and `scale/open-files-collapse` exit with 0 at `4563fd5`, under less load. The third is below. |
| `9e0135d` | All 176 cases, with Spark 3.5 | 169 exit with 0. The other seven are below. |
| `9e0135d` | Another tester's 8 records of 38,631 attempts and 15,624 reads, with a stricter checker | No wrong byte. **Four runs exited with 1.** The tester traced each to its harness or to a documented exception, without control runs, and changed the checker. [Coverage](#coverage-of-the-record) |
| `4563fd5` | The 9 other `MODE` and `DURABILITY` variants; `history/random-faults` with seeds 40101 to 40103; `review/power-loss`; `client/random-load`, `bounds` and `recomputation` | All exit with 0. |
| `8745c32` to `a827955` | 3,800 simulation seeds; 400 servers in 20 waves, twice | No failure, but seed 23000034 with `--faults erase-all,upgrade` **fails** [like 15000271](bug-loss-during-waves.md). A third run with 400 servers was stopped after 370 s. |
| `ca9aa3b` | 400 simulation seeds from 24000000; 400 servers with seed 24100000 | No failure. |
| `ca9aa3b` | The 34 Spark cases, with Spark 4 | 32 exit with 0. The other two are below. |
| `ca9aa3b` | `.ci/check-compatibility` against `5d580b9` and `5005d26`, on 8 idle cores each | Both pass. |
| `ca9aa3b` | `bin/faro demo` in a fresh clone | Passes. |

After `9e0135d`, the product changed in the exit of a removed server, the retry of a last copy, and the grouping of Spark's jobs. The cases without Spark and the records were not repeated after that, nor were the controls of the Spark cases.

| Case that fails | Exit code | Reason |
|---|---|---|
| `history/unread-corruption` | 1 | Corruption is found only by a read, and the other copy is lost first. It is a known issue. |
| `history/loss-with-server-down` | 1 | A loss is not proved while a server is down. |
| `coordinator/reboot-with-one-down` | 1 | The group prefers safety to electing a leader. |
| `client/saturated-small-streams` | 1 | Once in seven runs. It is [a known issue](bug-saturated-small-streams.md). |
| `spark/empty-join-keeps-shuffle` | 1 | It assumes [the replaced deletion of shuffles](spark-promises-0.2.1.md). Its control fails too. |
| `leads/spark-rollback-consumed-early` | 2 | It assumes the replaced tracking of reads. |
| `scale/restart-after-out-of-memory` | 2 | [The limit on metadata](bug-metadata-heap.md) removed its trigger. |
| The control of `storage/repair-bad-sectors` | 2 | In two runs, fewer than the 20 reads that it needs failed on the faulty disk; 46 do at `5005d26`. That is not traced. The case itself exits with 0. |

## Coverage of the record

Of the 187 promises, the last checker covers 61 fully and 77 in part. No record of clients' requests can show the other 49, which concern Spark, deployment, memory and start-up. These labels are model-labelled.
It does not time `disk` reads while a server is impaired, excuses every `disk` stream of a server with corrupt data, and allows 12 s for the 3 s of P30.

## New bugs by tester

Every tester on the code after `3e94727` found new bugs, except the two who checked a record against every promise. Those who read fixes mostly found bugs that the fixes had caused.

| Code | Part | Finds |
|---|---|---|
| `3e94727` | Core; Spark and the Java client; the operator's tools | 4; 2; 6. None was a wrong answer or a loss. |
| The first fixes | Quota and membership; storage and client; Spark | 4; 2; 4. Three of Spark's were wrong answers. |
| Their corrections, at `e393d0d` | Core; commands; Spark | 3; 6; 3. One of the core's lost data in a decommission, and Spark's were wrong answers. |
| `e6c0917` | The last corrections | 3, all in commands |
| `1848d11` | Record; Spark and the Java client; the operator's tools | 0; 5; 4. Two of Spark's were wrong answers, and one of the tools' lost data. |
| `0a0d53f` to `f390213` | Server and commands; Spark | 3; 5. One lost data in a decommission, and three of Spark's were wrong answers. |
| `9e0135d` | Record; server and commands; Spark | 0; 3; 3. One lost data in a forced removal, and two of Spark's were wrong answers. |
| `4563fd5` | The last corrections | 1, a wrong answer that one of them had caused |

No tester has seen the three changes of the product after `4563fd5`: `takeAsync`, the retry beside a missing disk, and the pattern for `lookup`. Each has a test that fails without it.
