# The held rate of a step, against the last release

Commit a396ffc8 and the release eff73624 alternated for three rounds on an otherwise idle virtual machine with 32 AMD EPYC CPUs. Each run was
`scripts/measure.sh SCENARIO RATE --seed SEED --no-full-scan --timeout 3s` with a random seed. A rate is held if two of three runs hold it. No run was dropped.

The default `--spread-size` had just fallen from 64 to 16 MiB, which spreads the 50 MiB seller of `step` before its sale. So that the gain does not rest on that
default, the new commit also ran with `CLUSTER_FLAGS="--spread-size 64MiB"`.

## Runs

Each cell has the three rounds in order. Latencies are those of the worst window, in ms; the gates are 10 for reads and 50 for writes.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Runs held |
|---|---|---|---|---|---|---|---|
| eff73624 | `step 45000` | 21608, 15290, 29974 | 282.6, 32.3, 22.0 | 340, 65.5, 35.8 | 877, 236, 219 | 368, 366, 364 | 0 |
| eff73624 | `step 60000` | 13770, 6654, 9462 | 13.7, 13.4, 20.0 | 27.9, 27.1, 52.2 | 221, 193, 623 | 299, 297, 297 | 0 |
| a396ffc8 | `step 45000` | 32112, 5889, 6196 | 4.5, 4.5, 4.9 | 12.7, 12.4, 43.0 | 45, 37, 115 | 326, 323, 324 | 3 |
| a396ffc8 | `step 60000` | 7129, 2939, 11796 | 6.5, 6.3, 6.3 | 15.4, 15.9, 16.0 | 59, 49, 72 | 273, 277, 274 | 3 |
| a396ffc8 | The same with `--spread-size 64MiB` | 12829, 10622, 9990 | 7.8, 7.7, 9.2 | 17.7, 17.2, 19.7 | 121, 98, 104 | 279, 276, 282 | 3 |

The virtual CPUs waited for the host for 34.9, 6.6 and 3.2 s in the release's rounds of 95 to 99 s, and for 11.0, 6.4 and 8.6 s in the new commit's rounds of 135 to 137 s.
The release's first round therefore had the most contended host, at 0.35 CPUs on average.

With the seller unspread, the busiest store was within 1.25 times the mean load 1.4, 1.2 and 1.5 s after the step to 60,000/s. The release took 1.5, 1.3 and 1.8 s.

The changes between the commits were not run apart here: see [store stalls](store-scheduling.md), [the reaction to a step](step-reaction.md) and [the single processor](single-processor.md).

## A second series, on a disturbed host

The next series got another virtual machine, whose CPUs waited for the host for 10.7, 6.8 and 3.4 s a second in the release's rounds, and for 8.3, 7.4 and 4.1 in the new
commit's. Every run missed, even the release's at 30,000/s, so the series decides nothing about these rates.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | Writes/s | Runs held |
|---|---|---|---|---|---|---|---|
| eff73624 | `step 30000` | 17441, 1508, 27617 | 3,080, 836, 582 | 3,539, 1,147, 606 | 4,162, 1,622, 1,024 | 10,615, 14,773, 15,009 | 0 |
| a396ffc8 | `step 75000` | 6986, 4586, 24941 | 3,113, 3,080, 369 | 3,211, 3,179, 373 | 3,506, 3,539, 512 | 18,320, 24,564, 37,430 | 0 |
| a396ffc8 | `step-15mib 60000`, whose seller is too small to be spread | 22583, 31304, 22298 | 2,916, 1,655, 393 | 3,146, 2,015, 414 | 3,310, 2,081, 606 | 20,443, 28,231, 28,751 | 0 |

`sale 90000 --ramp 60s` has no result: two runs (seeds 5593 and 32098) were stopped by their round's limit of 240 s, and the third was not started.

## After the changes for busy stores

Commit af9c20bd, with the [changes for busy stores](busy-reads.md), alternated with c0dcc573, which precedes them. The command and the kind of machine were the same. "Wait" is the time for which
the virtual CPUs waited for the host during that run of about 50 s, from the steal time in `/proc/stat`. It matched the host's own figure for each round within 0.1 s.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|---|---|
| c0dcc573 | `step 75000` | 11164, 7414, 9453 | 12.2, 8.7, 10.2 | 24.3, 19.7, 22.0 | 91, 61, 75 | 236, 235, 237 | 15.0, 7.5, 22.5 | 1 |
| af9c20bd | `step 75000` | 10690, 29666, 21895 | 6.5, 6.7, 7.4 | 19.5, 19.7, 21.0 | 64, 77, 160 | 231, 231, 235 | 6.4, 10.8, 5.1 | 3 |
| af9c20bd | `step 90000` | 7523, 8177, 12375 | 17.4, 9.0, 9.6 | 51.7, 25.1, 26.9 | 223, 106, 88 | 198, 202, 203 | 79.0, 12.5, 6.3 | 2 |

So 90,000 is held, with under 1 ms to spare. The host withheld 1.5 CPUs in the run that missed. The older commit's two misses had longer waits than any of the newer one's runs at that rate,
which favours the newer. At similar waits, the read p99 was 8.7 ms against 6.5 to 7.4. The stores' highest resident memory at 75,000 was 305 to 323 MiB before, and 314 to 388 after.

### Harder sales at 45,000 requests/s

Commit 90849759 alternated with the release, which ran only the first scenario. The lists are `step 45000 --workload varied --list-ratio 0.1 --surge 1 --hot-preload 50000 --hold 9s`.

| Commit | Scenario | Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|---|---|
| eff73624 | `fast-changing` | 6630, 28056, 9420 | 172, 28.9, 31.5 | 303, 54.3, 67.6 | 582, 377, 508 | 378, 368, 370 | 6.1, 1.2, 0.6 | 0 |
| 90849759 | `fast-changing` | 3823, 31010, 8752 | 7.7, 9.2, 10.5 | 21.0, 25.6, 30.5 | 120, 141, 221 | 343, 343, 347 | 1.1, 1.0, 0.8 | 2 |
| 90849759 | `fivefold` | 20675, 19195, 5068 | 3.1, 3.7, 3.2 | 12.0, 12.7, 13.2 | 44, 46, 50 | 330, 339, 339 | 0.6, 1.5, 0.6 | 3 |
| 90849759 | 10% lists | 162, 24973, 25480 | 17.2, 15.6, 17.9 | 46.1, 48.6, 48.1 | 381, 573, 414 | 406, 416, 428 | 1.7, 1.3, 2.5 | 0 |

The host was quiet, so the lists' miss is real. Their slow reads were not traced. Their seller ended in eight pieces without a split during the load, so it had been spread beforehand.

### A ramp of 60 s

`sale 80000 --ramp 60s` ran three times at 90849759, about 135 s each, with no other commit in between. 90,000 was not repeated after [its one miss](busy-reads.md#result).

| Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|
| 20065, 5677, 18068 | 9.7, 7.8, 8.7 | 27.1, 22.3, 25.6 | 191, 83, 154 | 224, 221, 224 | 30.3, 28.0, 19.1 | 3 |

### The order mix against MariaDB

At 90849759, `hotsplit-peers --hold 10s --precision 0.08 --rounds 1` searched each system three times, alternately. Each search used seed 1, and started at 50,000 for hotsplit and 18,000 for MariaDB semi-sync.
Limits of 80 and 62 s cut three of the six searches short.

| Round | hotsplit held | Missed, with the read p99 | MariaDB held | Missed | Wait, s |
|---|---|---|---|---|---|
| 1 | None before the limit | 50,000 (35.8), 46,297 (20.5), 39,693 (16.3) | 14,290, cut short | 16,667 | 0.9 |
| 2 | 50,000, at 135 µs | 54,000 (18.2) | 19,440, cut short | 22,674 | 0.4 |
| 3 | 50,000, at 142 µs | 54,000 (11.0) | 18,000 | 19,440 | 0.3 |

The ratio was 2.6 and 2.8 in the last two rounds, against a target of 4. With MariaDB's next missed rate, the second round's is 2.2. The first round was slow for both systems although the host withheld no CPUs.
It directly followed the build and MariaDB's installation, so the disk may have been busy; that was not checked.

## The final code, on disturbed hosts

The method was the same, on two more virtual machines. Their hosts withheld up to 9.7 CPUs, mostly during the runs with the highest load. "Wait" covers a whole run, with its preload and checks.
No run had a wrong answer or a write of unknown outcome.

Commit 490f6695 alternated with the release. `step 75000` ran after each miss of 90,000.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | Failed requests | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|---|---|---|
| eff73624 | `step 45000` | 14345, 1131, 7265 | 98, 23, 483 | 422, 43, 479 | 590, 260, 1,278 | 0 | 351, 364, 325 | 513, 69, 271 | 0 |
| 490f6695 | `step 90000` | 30516, 32417, 7219 | 53, 22, 150 | 3,080, 77, 3,113 | 3,146, 135, 3,211 | 34,194, 0, 129,632 | 227, 198, 210 | 417, 307, 447 | 0 |
| 490f6695 | `step 75000` | 2185, 18617, 14165 | 27, 24, 5.3 | 250, 111, 19 | 328, 178, 53 | 0 | 224, 231, 229 | 143, 78, 32 | 1 |
| 490f6695 | `step 45000` with 10% lists | 18568, 31393, 15570 | 3,080, 10.4, 6.6 | 3,277, 39, 30 | 4,522, 557, 500 | 209,502, 0, 0 | 610, 418, 398 | 496, 2.2, 0.4 | 1 |
| 490f6695 | `fast-changing 45000` | 30731, 19570, 11517 | 15, 8.7, 9.1 | 59, 31, 60 | 250, 182, 274 | 0 | 344, 338, 337 | 74, 15, 0.3 | 1 |

The host does not explain two of these misses: the lists' read p99 of 10.4 ms, and the write p99 of 60 ms with the changing seller. So both scenarios are at their limit at 45,000.

Commit dc59a351 then alternated with the first full version, faad8b1, which ran today's scripts with its own generator and a full final scan. By a rule that was set beforehand,
the ramp followed a step with a wait under 100 s, and `step 60000` followed any other.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|---|---|
| faad8b1 | `step 10000` | 15836, 5942, 7004 | 37, 89, 44 | 52, 82, 50 | 141, 291, 150 | 1,035, 1,121, 1,070 | 8.3, 83, 27 | 0 |
| dc59a351 | `step 90000` | 26753, 6570, 26271 | 13.8, 14.6, 22 | 46, 56, 170 | 137, 123, 299 | 207, 208, 215 | 78, 109, 158 | 0 |
| dc59a351 | `step 60000` | 6253, 1494 | 6.8, 11.4 | 24, 39 | 80, 219 | 282, 280 | 78, 149 | 1 of 2 |
| dc59a351 | `sale 90000 --ramp 60s` | 32637 | 42 | 680 | 1,147 | 212 | 572 | 0 of 1 |

No request failed; the ramp had 8,983 retries. At nine times the rate of the first version, dc59a351 had the lower read p99 in each round.

## The final code, on a quiet host

Those misses could have been a regression, so the final code, 780fc8ee, alternated with af9c20bd on a third machine. No request failed, and no answer was wrong.

| Commit | Scenario and rate | Seeds | Read p99 | Write p99 | Longest request | CPU µs a request | Wait, s | Runs held |
|---|---|---|---|---|---|---|---|---|
| af9c20bd | `step 90000` | 17354, 11846, 19283 | 13.7, 7.9, 8.0 | 35, 22, 23 | 145, 62, 75 | 206, 201, 202 | 20, 2.4, 0.9 | 2 |
| 780fc8ee | `step 90000` | 20855, 12045, 13149 | 9.3, 6.4, 6.8 | 33, 25, 26 | 174, 122, 133 | 206, 204, 206 | 12, 1.7, 2.3 | 3 |
| 780fc8ee | `read-mostly 12600 --hold 5s --preload 50000` | 5303, 22776, 27027 | 1.7, 1.7, 1.6 | 7.6, 7.6, 7.7 | 9.5, 10, 11 | 233, 228, 237 | 0 | 3 |
| 780fc8ee | `many-routers 10000`, likewise | 8936, 11558, 24109 | 1.7, 2.0, 1.7 | 9.5, 10.2, 9.1 | 15, 15, 14 | 452, 476, 442 | 0 | 3 |

In the two quiet rounds, the read p99 was 1.2 to 1.5 ms lower than af9c20bd's, the write p99 about 3 ms higher, and the longest request nearly twice as long.

780fc8ee held 90,000 in its three runs, whose waits were at most 12 s. Its near predecessors missed in their six, whose waits were 78 s or more, which is 1.4 CPUs.
So that rate leaves no slack for a host that withholds CPUs. A 60 s ramp to 90,000 has never held, and has no run of the final code on a quiet host.

Each round also ran one trial of the order mix for each system, with seed 1, at the rates that the earlier searches had found. Higher rates were not tried, so the ratio of 2.8 is not that of a new search.

```console
$ hotsplit-peers --systems hotsplit,mariadb-semisync --search=false --rounds 1 --hold 10s --first-rate hotsplit=50000,mariadb-semisync=18000
```

| System | Requests/s | Read p99 | Write p99 | CPU µs a request | Runs held |
|---|---|---|---|---|---|
| 780fc8ee | 50,000 | 7.6, 10.9, 8.6 | 26, 34, 29 | 141, 144, 145 | 2 |
| MariaDB semi-sync | 18,000 | 2.1, 1.9, 2.8 | 13, 11, 26 | 335, 348, 346 | 3 |

An earlier series of `make compare` had found 42,400, 57,700 and 53,600 requests/s for f897b38, which had no row locks.
