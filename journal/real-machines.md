# Runs on separate machines

The figures are in scale-f897b38.md. Power loss, network cuts and clock jumps found no wrong answer. The defects were all in
liveness and speed, and none showed on one machine, where a round trip is free and all stores are equally fast.

## The large move took five attempts

A partition of 10 to 11 GiB moves over a 500 Mbit/s link under constant writes.

| Attempt | Result | Cause | Change |
|---|---|---|---|
| 1 | 15 MiB/s; stopped at 28% | The receiver asked for 256 KiB, wrote it, then asked again: 17 ms for each chunk. | Chunks grow to 2 MiB while one takes under 80 ms, and the next is fetched during the write. 36 to 43 MiB/s. |
| 2 | After a 6 s cut at 5.4 GiB the copy started over. | The leader counted the silent learner as dead after 0.8 s and cut the log to 16 MiB. The transfer resumed, but its snapshot was useless. | A learner that has copied something keeps its log for a minute of silence. |
| 3 | The copy resumed, but the catch-up failed 1.6 million writes. | The learner applied little more than the 20,000 writes/s that arrived. Lag was counted in entries, and a throttled leader writes as many entries, only smaller. The lag stayed at 124,000, and the throttle kept switching to 16 writes in flight. | Lag is counted in bytes. The admission limit halves after a period of growing lag, and otherwise rises by a quarter. |
| 4 | At 10,000 writes/s the throttle still went to its floor. | The leader measured the lag on its own log, which it had truncated up to what the learner had received, not applied. | The log is kept until the learner has applied it. |
| 5 | At 10,000 writes/s: one snapshot, no failure, longest request 0.61 s. | | |

A fixed chunk of several MiB was not tried: it would miss the 15 s chunk timeout on a slow link, and requests queue behind it.

## At 20,000 writes/s the limit was the applier

Three more moves ran at 20,000 writes/s with three voters. Each finished with one snapshot, but only single-row inserts kept
every request under 2 s.

- **Updates and orders saturate the leader's applier during the copy,** when the catch-up throttle is not active. In 4 s profiles it
  used 3.8 s and 4.0 s of CPU, while 40 to 55% of the machine was idle. Two thirds of that went to Pebble seeks for the row that a
  write replaces or must not duplicate, and a fifth to memtable inserts. The leader under updates also lost 16% of its CPU to its
  host. The orders stayed overloaded after the move, at about 13,000 writes/s with 28 million keys. More headroom needs the
  seeks of one log entry to run in parallel, or before the applier reaches it.
- **One cutover delayed requests by up to 1.9 s.** Under inserts, the new leader refused 150,000 attempts as overloaded in its first
  seconds, and p99 was above 250 ms for three seconds. The cause is not known. Four later leadership transfers under that load,
  two of them to the same store, left every request under 80 ms, so the transfer alone does not explain it. That store's table files
  were growing as in a compaction. A member counted as caught up after one 100 ms interval.

The applier now [prefetches in parallel and avoids most seeks](apply.md). For the cutover, our explanation is that a follower skips the
duplicate checks, so the new leader began with cold filters and a deep level 0. A new member now makes those checks once it has caught up,
and must stay caught up for up to 5 s. Orders and updates:

| Attempt | Result | Cause | Change |
|---|---|---|---|
| 6 | Writes queued for 3 s before any move, with the applier 70% busy. | Probably the one generator's connections: an order takes several round trips, and its machine's tunnel was 83% busy. | Two generators, each on its router's machine. |
| 7 | A 6 s cut cancelled the move at about 45%. | A move requested by statement is urgent, and the controller gave an urgent move 2.5 s of silence. | The tolerated silence grows with the bytes copied. So does the 30 min limit on a catch-up, which 200 GB would exceed. |
| 8 | 11.5 GB moved. No failure; longest request 1.9 s, and 55 ms at the cutover. The final scans were not completed. | The leader's applier was 80% busy. The partition was too large to be scanned into the key filter. | The filter takes partitions five times as large, and sooner. |
| 9 | 10.3 GB moved through an 18 s cut. No failure; 1.2 s twice, each time as a leader began to use its key filter. | The first keys touched 21,000 new pages with the replica locked. That takes 0.1 s on the development machine. | The pages are touched in the background. A 90 s run, beside full scans, then had 0.3 s at that point and up to 0.7 s elsewhere. |

Attempt 9 cut the network but reset no connection.

**Attempt 10 repeated the single-row inserts,** at cb24ed3, and the slow cutover did not recur. `ss -K` reset all connections between the
target and the other stores at 33% and 51% of the copy. 10.5 GB moved with one snapshot, in 296 s and 41 s of catch-up. None of
9.1 million inserts failed, and the final scans and `hotsplit check` found nothing. The longest request took 80 ms in the second of the
cutover, 93 ms two seconds later, and 154 ms in the whole run. The new leader refused 1,270 attempts as overloaded in its first
three seconds, against 150,000 before. One run agrees with the explanation above, but does not isolate it from the other changes.

## A hot seller's pieces fed their own load

On 24 saturated stores a 35% seller went from 1 to 184 partitions in 18 s. A list of a seller's newest orders reads every
piece, and each of those reads counts as load on the seller, so the planner saw 58 to 65% and cut each piece 16 or 32 ways
again. A further cut now keeps the total near the store count, or halves the piece.

That bounded the count (21 pieces where a comparable run had 68) but did not raise the sustained rate: at 36,000 requests/s
the run before the change failed 0.6% of the hot seller's requests, and the run after it 37%. The two builds also differed in
the pacing of log writes, and uniform load failed at a rate that it had passed, so the cause is not known. In both, the
seller's three stores saturated at a share of 5 to 8%, before the first split, and were then too busy to copy the pieces.

The first cut is still sized by the store count alone. On 300 stores the preload made the planner cut an ordinary seller
256 ways, and its lists overloaded one slow machine for 45 s. Counting a scan once, not once for each piece, and weighing
that cost when the number of pieces is chosen, are the next things to try.

## A sale on 24 stores

The method is in scale-f897b38.md. The first measurement, with a 20 s ramp and coarse steps, sustained 72,000 requests/s of uniform
load, 24,000 in a sale and 14,400 without splitting. These are all 30 runs of the second, on three sets of machines, A to C. The
base is commit a601692. "Lag" and "0.8 M" are the two changes in [hot-split.md](hot-split.md#saturated-stores), applied to it as
patches. The patch raised the limit for all pieces; the committed change keeps 0.4 M for those of a size split, which these runs
do not have. Figures are from the worst 10 s window, and no run had a wrong answer.

| Load | Requests/s | Machines | Failed | Write p99 ms | Read p99 ms | Longest s |
|---|---|---|---|---|---|---|
| Uniform | 2,000 | B | 0 | 14 | 12 | 0.06 |
| Uniform | 68,000 | B | 0 | 754 | 176 | 1.64 |
| Uniform | 74,000 | A | 0 | 770 | 180 | 1.10 |
| Uniform | 74,000 | C | 0 | 770 | 190 | 1.20 |
| Uniform | 80,000 | A | 6.13% | 4,391 | 901 | 5.05 |
| No splitting | 2,000 | A | 0 | 31 | 26 | 0.05 |
| No splitting | 20,000 | A | 0 | 150 | 80 | 0.25 |
| No splitting | 20,000 | C | 0 | 242 | 176 | 0.28 |
| No splitting | 22,000 | A | 0 | 215 | 127 | 0.27 |
| No splitting | 22,000 | B | 0 | 311 | 176 | 0.57 |
| No splitting | 24,000 | B | 58.3% | 4,260 | 4,915 | 4.98 |
| No splitting | 28,000 | A | 42.3% | 3,965 | 4,915 | 4.98 |
| Sale, base | 2,000 | C | 0 | 128 | 115 | 0.48 |
| Sale, base | 30,000 | B | 0 | 565 | 496 | 1.39 |
| Sale, base | 32,000 | A | 0 | 279 | 217 | 2.10 |
| Sale, base | 32,000 | C | 0 | 219 | 207 | 2.33 |
| Sale, base | 40,000 | C | 11% | 3,932 | 4,456 | 6.03 |
| Sale, base | 56,000 | B | 86.3% | 4,915 | 4,915 | 6.03 |
| Sale, lag | 44,000 | C | 4.95% | 3,277 | 3,572 | 6.03 |
| Sale, lag | 56,000 | B | 25.1% | 4,915 | 4,391 | 6.03 |
| Sale, lag, no lists | 56,000 | A | 34% | 4,915 | 4,030 | 5.05 |
| Sale, 0.8 M | 40,000 | C | 0 | 270 | 225 | 1.62 |
| Sale, both | 40,000 | A | 0 | 340 | 258 | 1.98 |
| Sale, both | 40,000 | B | 0 | 508 | 418 | 1.38 |
| Sale, both | 40,000 | C | 0 | 410 | 360 | 1.28 |
| Sale, both | 44,000 | A | 0 | 340 | 287 | 1.90 |
| Sale, both | 44,000 | B | 0 | 393 | 373 | 1.21 |
| Sale, both | 44,000 | C | 1 request | 381 | 340 | 3.01 |
| Sale, both | 50,000 | B | 5.85% | 2,523 | 3,932 | 5.31 |
| Sale, both | 50,000 | C | 5.29% | 2,261 | 3,932 | 5.90 |

- **The machines have no idle time long before their limit.** The busiest are at 90 to 100% from 20,000 requests/s on, of which
  the store has 30 to 45% and the host takes about 20%. A 3 MB copy then takes 0.5 to 5 s, against 0.1 to 0.3 s after the load.
- **At 50,000 requests/s the cause is open.** Both runs were balanced to about 1.2 times the mean until second 36, and then the
  stores of one or two pieces saturated. The planner isolated single orders there, probably the benchmark's contended rows, and
  those splits took up to 1.4 s. A run without contended rows would show whether they are the cause.
- **The final scan splits seller 88,** 32 ways, in the uniform runs from 68,000 requests/s up. That is after the measured load.

### The third measurement

[hot-split.md](hot-split.md#what-limited-a-sale-on-24-stores) explains the changes. Rounds 1 to 4 and 5 to 9 ran on two sets of machines, each divided
into eight clusters. Five runs are missing because their preload outlasted the start time. Only rounds 1, 8 and 9 waited for the final checks, and not
for every shard; the 87 shards that finished them had no wrong answer. "Requests" is the balancing of request load.

| Rounds | Build |
|---|---|
| 1, 2 | 13282f2 |
| 3, 4 | With long bursts and the relative catch-up |
| 5 | With list retries, the longer fan-out timeout, larger inline change checks, and scans counted by prefix |
| 6, 7 | With lists in one round |
| 8, 9 | 102d983: with "requests", and the moves in waves of 29bfb28 |

| Round | Cluster | Load and variant | Requests/s | Failed in the worst 10 s | Longest s |
|---|---|---|---|---|---|
| 1 | 2 | No splitting | 22,000 | 9,000 | 3.9 |
| 1 | 3 | No splitting | 25,000 | 0 | 0.6 |
| 1 | 4 | Sale | 56,000 | 26,444 | 4.9 |
| 1 | 5 | Sale, requests | 56,000 | 25,872 | 5.4 |
| 1 | 6 | Sale, 16 pieces | 56,000 | 2,376 | 3.3 |
| 1 | 7 | Sale, 16 pieces, requests | 56,000 | 27,534 | 5.0 |
| 1 | 8 | Sale, 24 pieces, requests | 56,000 | 162,361 | 6.0 |
| 2 | 1 | Sale | 40,000 | 0 | 1.5 |
| 2 | 2 | Uniform | 66,000 | 4,037 | 4.1 |
| 2 | 4 | Sale | 48,000 | 21,682 | 4.9 |
| 2 | 5 | Sale, 16 pieces | 48,000 | 1,124 | 3.1 |
| 2 | 6 | Uniform | 74,000 | 28,888 | 5.0 |
| 2 | 7 | No splitting | 25,000 | 16,279 | 4.0 |
| 2 | 8 | No splitting | 22,000 | 0 | 0.7 |
| 3 | 1 | Sale | 56,000 | 8,896 | 5.4 |
| 3 | 2 | Uniform | 66,000 | 0 | 1.0 |
| 3 | 3 | Sale, requests | 56,000 | 27,985 | 6.0 |
| 3 | 4 | Sale, 16 pieces | 56,000 | 14,168 | 6.0 |
| 3 | 5 | Sale, 16 pieces, requests | 56,000 | 36,174 | 6.0 |
| 3 | 6 | Sale, no long bursts, 16 pieces | 56,000 | 2,047 | 3.5 |
| 3 | 7 | Sale, no catch-up change, 16 pieces | 56,000 | 24,385 | 6.0 |
| 3 | 8 | Sale, 16 pieces, requests, no later urgent moves, no routine balancing | 56,000 | 106,730 | 6.0 |
| 4 | 1 | Sale, no lists | 56,000 | 0 | 0.7 |
| 4 | 2 | Uniform | 74,000 | 0 | 1.4 |
| 4 | 3 | Sale, requests, no later urgent moves, no lists | 56,000 | 0 | 0.7 |
| 4 | 4 | Sale, 16 pieces, no lists | 56,000 | 0 | 1.7 |
| 4 | 5 | Sale, 16 pieces, no later urgent moves | 48,000 | 4,708 | 4.8 |
| 4 | 6 | Sale, no later urgent moves | 48,000 | 6,906 | 5.3 |
| 4 | 7 | Sale, 16 pieces, no later urgent moves | 56,000 | 72,407 | 6.0 |
| 4 | 8 | No splitting | 25,000 | 7,700 | 3.7 |
| 5 | 1 | Sale | 56,000 | 2,271 | 3.6 |
| 5 | 2 | Sale, no list retries | 56,000 | 43,965 | 4.9 |
| 5 | 3 | Sale, requests, sale weight 4 | 56,000 | 10 | 3.0 |
| 5 | 4 | Sale, sale weight 4 | 56,000 | 112,350 | 6.0 |
| 5 | 6 | Sale, requests, sale weight 4, 8 times the scan limit, no later urgent moves | 56,000 | 32 | 3.3 |
| 5 | 7 | Sale, 16 pieces, 8 times the scan limit | 56,000 | 4,173 | 4.6 |
| 5 | 8 | Sale | 48,000 | 7,036 | 4.5 |
| 6 | 1 | Sale, requests, sale weight 4 | 56,000 | 0 | 1.3 |
| 6 | 2 | Sale, requests | 56,000 | 0 | 1.7 |
| 6 | 3 | Sale | 56,000 | 0 | 1.2 |
| 6 | 4 | Sale, requests, sale weight 4 | 56,000 | 0 | 2.4 |
| 6 | 5 | Sale, requests, sale weight 4 | 56,000 | 11,701 | 4.1 |
| 6 | 6 | Sale | 56,000 | 0 | 1.2 |
| 6 | 7 | Sale, requests, sale weight 4, 16 pieces | 56,000 | 0 | 1.8 |
| 6 | 8 | Sale, requests | 56,000 | 0 | 1.6 |
| 7 | 1 | Sale | 65,000 | 29,794 | 5.0 |
| 7 | 2 | Sale | 65,000 | 2,375 | 3.2 |
| 7 | 3 | Sale, requests | 65,000 | 0 | 1.7 |
| 7 | 4 | No splitting | 22,000 | 0 | 0.5 |
| 7 | 5 | Uniform | 74,000 | 0 | 1.9 |
| 7 | 6 | Sale, requests | 65,000 | 8,130 | 4.3 |
| 7 | 7 | Sale, requests | 65,000 | 119 | 3.5 |
| 7 | 8 | Sale | 65,000 | 28,864 | 5.0 |
| 8 | 2 | Sale | 60,000 | 4,822 | 4.0 |
| 8 | 3 | No splitting | 24,000 | 0 | 0.5 |
| 8 | 4 | Sale | 56,000 | 0 | 1.3 |
| 8 | 5 | Sale | 56,000 | 1,223 | 3.3 |
| 8 | 7 | Uniform | 74,000 | 706 | 3.4 |
| 8 | 8 | Sale | 60,000 | 6,635 | 3.9 |
| 9 | 1 | Sale | 50,000 | 25,230 | 5.8 |
| 9 | 2 | Sale | 56,000 | 0 | 2.5 |
| 9 | 3 | Sale | 56,000 | 0 | 1.0 |
| 9 | 4 | No splitting | 24,000 | 0 | 0.6 |
| 9 | 5 | Sale | 50,000 | 28 | 2.6 |
| 9 | 6 | Sale | 56,000 | 0 | 1.8 |
| 9 | 7 | Sale | 50,000 | 3 | 3.0 |
| 9 | 8 | Sale | 50,000 | 0 | 1.6 |

## Steps on 48 stores

[The runs of c490b9c](#the-published-runs) are below. These are the earlier ones, with 24 router machines, on data that f897b38 had loaded.

| Seller | Build | Failed | Longest request, s |
|---|---|---|---|
| 1,000 MiB | f897b38, alternating with the next row | 39, 53 and 41%; 962, 5,071 and 2,113 unknown | 4.5, 4.9, 4.5 |
| | 01cdf53 | 0 | 0.85, 0.25, 0.19; 0.87 with a piece's leader killed |
| 62 MiB | 01cdf53 | 0 | **2.29**, 1.49, 1.77; 1.61 and 1.46 with the leader or a target killed |
| 57 MiB | 4fb0133, with only 21, 14 and 14 of 24 generators after a [failed preload](overload.md#bulk-inserts-under-row-locks) | 0 | 0.96, 1.08, 0.63 |

The longest requests are lists. One that met the split probed each new piece in turn, through the saturated store's queues. A refused scan now returns the routes of all pieces.
That cause was found by reading, and the runs differ too much to give its gain. The run with 2.29 s also had an unexplained 0.41 s between the split and the first move.

In one run of 4fb0133 two shards reported wrong answers. Their final reads were still running when the next run replaced every disk with the preloaded copy; all of the reported examples
were answered after that instant.

**CPU time.** A request costs 565 µs against a target of 140. The design's roofline for sparse traffic is about 140 µs in the stores and 25 in the routers, so the distance is 3.4.
A store takes 2,500 requests/s from 40 routers, so hardly any message shares a packet or a wake-up.

| Profile at c490b9c | System calls | Go scheduler | Apply | Allocation |
|---|---|---|---|---|
| Store | 26% | 14% | 32% | 4% |
| Router | 39% | 23% | | 4% |

**Time to absorb.** The split ends 0.45 s into the step, the moves end 1.3 to 1.6 s into it, and the backlog in the clients then drains in up to 1.5 s. A step that takes 1 s
cannot be seen much sooner, and three sources need 0.15 s to send 57 MiB. So the roofline is about 0.7 s, and the moves are at twice that.

## 300 stores at 250,000 writes/s

One run of d0728a7; [The figures](#the-published-runs) are below. A rehearsal on 18 stores and 72 routers, with the same load for each, failed no request,
and its longest took 1.2 s.

| Second | Event |
|---|---|
| 5 | The seller is cut 12 ways at 1% of the load, before its ramp, which starts at 15 |
| 23 to 33 | The longest request of each second grows from 0.5 to 3.4 s on nearly all shards; the median stays under 30 ms |
| 35 | At 11%, each piece is cut 10 ways. Most of the 100 moves take under 1.5 s, but six from one source take 2.3 to 4.2 s |
| 45 | The longest request is below 2 s again, and below 0.7 s from second 60 |
| 79 | A machine is lost |

That source had the most timeouts in the routers' logs. Its machine's two stores used 2.2 of 8 cores, and the host withheld 0.5 to 1.6 more. So the queue was probably in the machine's network
tunnel; it was not observed. A value with eight pieces or more is cut again only when one of its stores is busy, by CPU time or by its own queues, and a queue in the
network shows in neither. The routers know each store's latency, but the planner does not use it. That was not changed, because no further run of this size could check it.

A request cost 900 µs, 1.6 times that on 48 stores and 5.5 times the roofline. A store took 1,670 requests/s from 1,200 routers and a router 420, so nothing was batched, and the hot
seller's lists read 120 pieces. System calls and the scheduler took 19% and 11% of a store, and 37% and 16% of a router.

## Wrong guesses

- **Throughput is limited by the store's CPU time.** On a saturated one-core machine the store had 25 to 35% of the core. The
  rest went to the kernel, the virtual network and the host. Machines saturated at 9,000 to 16,000 TCP segments sent each second,
  whatever the request rate, so the sustained rate is set by how many requests share a segment.
- **A missing repair was a planner bug.** A partition stayed at two voters beside two empty stores. With
  `--max-partition-size 100GiB` the planner reserves a tenth of each disk, which was more than those stores had free.

## The published runs

The manual had these figures up to commit eff73624.

### A step on 48 stores

48 stores and 40 routers take 120,000 requests/s of the order mix. One seller, never hot or split by hand, rises to 35% in 1 s.

```console
$ hotsplit bench flash-sale --zipf 0 --hot-preload 250000 --shard i/20 --state state --preload-only    # or 4100000; auto-split off
$ hotsplit bench flash-sale --zipf 0 --shard i/20 --state state --rate 120000 --warmup 4s --before 0s --ramp 1s --hold 9s --timeout 3s --no-full-scan
```

No request failed, and none was retried.

| Seller | Longest request of each run, s | From the start of the step until latency is steady |
|---|---|---|
| 944 MiB, which its size had [spread](../docs/placement.md#large-values) | 0.35, 0.12, 0.20 | At once; nothing moves |
| 57 MiB in one partition | 1.75, 1.13, 1.41 (the last with 19 of 20 generators) | 2 to 3 s; one split and 30 moves of 0.5 to 1.1 s |
| The same, with its leader killed after 0.7 s | 1.84 | 3 s |
| The same, with the target of two moves killed after 0.7 s | 1.52 | 2 s |
| The same at 87,900 writes/s for the seller (`--rate 140000 --read-ratio 0.2 --hot-share 0.785`) | 1.54 | 4 s |

While the smaller seller moves, its requests fill the clients' connection pools, so other sellers' requests wait up to 0.8 s too.

### 300 stores and 1,200 routers

One run, with two stores on each of 150 eight-core machines, and 12 routers on each of 100 more. The table group has 60,000 partitions, with little data.
The load is 500,000 requests/s, half of them writes. 408 routers are cut off from the controllers before the ramp, and a machine that leads a piece of the hot seller is
destroyed at the peak. The bare round trip took 6.1 ms, with a p99 of 38 ms.

```console
$ hotsplit bench flash-sale --zipf 0 --sellers 1000000 --shard i/100 --state state --rate 500000 --connections 480 \
    --warmup 15s --before 0s --ramp 60s --hold 15s --timeout 3s --no-full-scan
```

| Measure | Result | Target |
|---|---|---|
| Wrong answers; unknown outcomes | 0; 0, in 45 million operations | 0 |
| Failed requests in the worst 10 s | 0.018% of all sellers' (885, all in 4 s of the ramp) | 0.1% |
| Longest request | **3.8 s**, and over 2 s for 13 s of the ramp | 2 s: missed |
| Longest request after the loss of the machine | 1.6 s; none failed | 2 s |
| At the peak before that loss, p99 | Point reads 35 to 48 ms; writes 75 to 91 ms | |
| CPU time for a request | 530 µs in the stores and 370 µs in the routers | Within 15% of 48 stores: missed |
| `CREATE TABLE`, both tables, with the start of the stores | 19 s | |

One store's network was probably saturated. The planner now [sees such a queue](router-queues.md); that is untested at this size.
