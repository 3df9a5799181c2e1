# Sparse traffic and lists: the results on one machine

## Problem

With many routers a request cost about 490 µs of CPU time, against a target of 300, because nearly every message had its own packet and wake-up. A step with 10% lists missed its gates
at 45,000 requests/s, against a target of 60,000. Three designs for the first problem were built, and [views](list-views.md) and [cheaper lists](list-cost.md) for the second. This entry measures them together.

## Method

The released commit and 17ba2a14 ran alternately on an idle 32-vCPU AMD EPYC, three times each, with default settings. Both had the scripts, the generator and the checker of 17ba2a14;
`SERVER` selects the cluster's binary. Each pair shared a fresh seed: 31771, 20429 or 28981, plus the scenario's number in the table of all runs.

```console
$ scripts/measure.sh many-routers 10000 --hold 5s --preload 50000 --seed SEED    # and with --read-ratio 0.8
$ scripts/measure.sh step RATE --list-ratio 0.1 --surge 1 --hot-preload 50000 --hold 9s --no-full-scan --timeout 3s --seed SEED    # and with --workload varied
$ scripts/measure.sh step RATE --hold 9s --no-full-scan --timeout 3s --seed SEED
```

## Results

| Measure | 088bac11 | 17ba2a14 | Target |
|---|---|---|---|
| CPU µs a request with 6 stores and 48 routers, median | 500 | 421, or 0.84 of it | 300, or 0.62: **missed** |
| The same with 80% reads | 447 | 329, or 0.74 | |
| Runs within the gates: 10% lists of the default workload at 60,000/s | 2 of 3 | 3 of 3 | Met |
| 10% lists of the varied workload at 45,000/s | 0 of 3 | 3 of 3 | |
| The same at 60,000/s | 0 of 3 | 0 of 3 | Held: **missed** |
| `step 60000` | 3 of 3 | 3 of 3 | No lower: met |
| `step 90000` | 1 of 3 | 2 of 3 | No lower: met |

Each cell below has its runs in order. The p99 is that of the worst window; its gate is 10 ms for reads and 50 ms for writes. Withheld CPUs are the mean steal time during the load.

| Scenario | Commit | CPU µs a request | Read p99, ms | Write p99 | Longest request | CPUs withheld | Wrong answers |
|---|---|---|---|---|---|---|---|
| 1. `many-routers` | 088bac11 | 504, 493, 500 | 1.9, 1.9, 2.4 | 12, 11, 12 | 15, 19, 22 | 0, 0, 0 | 0 |
| | 17ba2a14 | 421, 444, 402 | 5.8, 5.9, 5.7 | 14, 15, 14 | 18, 19, 18 | 0, 0, 0 | 0 |
| 2. With 80% reads | 088bac11 | 447, 449, 440 | 1.7, 2.0, 1.9 | 8.6, 8.6, 8.4 | 11, 12, 16 | 0, 0, 0 | 0 |
| | 17ba2a14 | 329, 360, 325 | 5.8, 6.0, 5.8 | 14, 14, 14 | 18, 17, 17 | 0, 0, 0 | 0 |
| 3. Varied lists, 45,000/s | 088bac11 | 442, 416, 401 | 1,212, 16, 14 | 122, 54, 36 | 1,901, 614, 328 | 3.5, 0.2, 0.5 | 9,881, 8,640, 7,590 |
| | 17ba2a14 | 418, 410, 396 | 9.7, 7.0, 7.0 | 43, 30, 27 | 360, 178, 303 | 0.2, 0.1, 0.2 | 0 |
| 4. Varied lists, 60,000/s | 088bac11 | 366, 355, 336 | 3,047, 1,311, 52 | 260, 104, 83 | 3,834, 1,851, 762 | 4.7, 0.3, 0 | 8,765, 11,870, 13,508 |
| | 17ba2a14 | 326, 359, 398 | 20, **3,015**, **3,015** | 95, 283, 1,557 | 279, **4,850**, **4,653** | 0.1, 0.3, 0.2 | 0 |
| 5. Default lists, 60,000/s | 088bac11 | 280, 283, 278 | 12, 5.6, 5.8 | 31, 18, 17 | 295, 170, 121 | 3.9, 0.1, 0.1 | 52, 0, 55 |
| | 17ba2a14 | 272, 278, 269 | 5.6, 6.0, 5.2 | 20, 21, 19 | 76, 84, 75 | 0, 0.3, 0 | 0 |
| 6. `step 60000` | 088bac11 | 281, 276, 272 | 5.2, 4.5, 4.4 | 17, 16, 16 | 49, 55, 53 | 0.3, 0.2, 0 | 0, 1, 0 |
| | 17ba2a14 | 267, 270, 270 | 4.6, 5.1, 5.1 | 17, 19, 17 | 39, 46, 49 | 0.1, 0.2, 0.1 | 0 |
| 7. `step 90000` | 088bac11 | 203, 204, 204 | 12, 10.4, 9.2 | 35, 27, 25 | 139, 81, 87 | 0.1, 0.2, 0 | 16, 0, 1 |
| | 17ba2a14 | 209, 209, 208 | 9.0, 9.6, 10.5 | 33, 34, 36 | 79, 79, 86 | 0.2, 0.5, 0.5 | 0 |

- **The saving costs latency.** With 48 routers the median read takes 3.2 to 3.6 ms instead of 0.7. The changelog names the flags that undo this.
- **The lists of 088bac11 were no snapshots,** and the newer checker finds that. The violations that were kept, of scenarios 3 and 4, were all lists that show a write without an earlier one. Those of scenarios 5 to 7 were only counted.
  The first table's verdicts leave wrong answers out.
- The host withheld 3.5 to 4.7 CPUs from the first runs of 088bac11 in scenarios 3 to 5. That probably caused its miss in scenario 5, which therefore shows no gain in the held rate.
- The lists' own p99 in scenario 3 fell from 1,475, 270 and 139 ms to 51, 39 and 42.
- Requests failed only in scenario 4: 6,190 in the first run of 088bac11, and 18,162 and 8,547 in the last two of 17ba2a14, which were worse than their pairs.
- At 90,000/s a request costs 2% more than before, and both commits are within 25% of the read gate.

## The designs

Each figure is that design's own comparison, from its entry. They remove some of the same wake-ups, so the gains do not add up.

| Design | Packets a request | CPU time | Cost | Default |
|---|---|---|---|---|
| [Datagrams](datagrams.md) | 2.1 instead of 3.0 for a sparse call; 6% fewer with 48 routers | None saved on loopback, and up to 5% more | A UDP port | On, below 500 requests/s a connection |
| [Shared frames](shared-frames.md): one connection for two stores | 2% fewer | None saved | | On |
| Confirmations and held messages in shared batches | 9 to 12% fewer | 9% less with one router, 3% with 48 | A read takes 1 ms and a round trip longer | On where stores are within 500 µs |
| [Coalesced wake-ups](wake-ups.md) in stores | Not counted | 8 to 15% less in the stores at light loads, and up to 11% in the routers | A request takes 1 to 2 ms longer | On, from 1,333 requests/s a store |
| The same in routers too | Not counted | A further 12 to 21% in routers at 1,050 requests/s each | A write takes 3 ms longer | Off: `router --max-poll-interval` |

So coalescing saves the most CPU time on one machine. Datagrams are kept for networks on which each packet is expensive.

**One set of store connections for all routers of a machine was not built.** At the target load, a machine's 12 routers together send each of 300 stores about 40 messages a second. Those are 25 ms apart,
so a wait of 1 ms would let about 4% share a packet, and each would need another hop between processes. That is computed, not measured.

## What stands in the way

**300 µs with 48 routers.** The routers take 218, 236 and 211 µs a request, and the stores 197, 202 and 186. In `step 90000` each tier takes 104, for the same kinds of request. The difference is the wake-ups of processes that are mostly idle.
A router gets 208 requests/s, and [switches 3.7 times for each](wake-ups.md#what-stands-in-the-way), at 60 to 70 µs. Half of those are its client's statements, and its requests are 5 ms apart, so no interval within the read gate joins them.
The read p99 has already risen to 6 of its 10 ms. Fewer and busier routers cost less: four take 137 µs at 60,000 requests/s.

**The varied workload at 60,000 requests/s.** The routers' ten CPUs have 167 µs for a request, and the stores' twelve have 200. Scenario 4 ran again with the same seeds and `CPU_TIMES=name`, alternately with 52b78ada,
whose lists are snapshots but which has none of the changes above. No answer was wrong, and the host withheld at most 0.3 CPUs over a run.

| Commit | Routers, µs a request | Stores | Read p99, ms | Write p99 | Longest request | Failed requests |
|---|---|---|---|---|---|---|
| 52b78ada | 216, 189, 189 | 244, 215, 211 | 3,080, 3,015, 1,491 | 520, 193, 1,966 | 6,029, 4,325, 3,179 | 102,178, 30,376, 52 |
| 17ba2a14 | 162, 160, 164 | 165, 173, 181 | 44, 17, 26 | 106, 76, 381 | 1,671, 475, 1,901 | 0 |

So the routers need 96 to 98% of their CPUs, and the stores 82 to 90%. The read p99 was above the gate in the warm-up already, before any seller was hot. The default workload holds with 138 µs in the routers,
so they need about a seventh less, and [no single function has 3%](list-cost.md#what-stands-in-the-way) outside the kernel and the skip lists.

The two seeds that had collapsed did not collapse again. In the collapsed runs, routers took 173 and 189 µs for each request that they served, which is more than they have. What starts a collapse was not traced.
