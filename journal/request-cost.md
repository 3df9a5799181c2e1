# The CPU time of a request

## Problem

Three targets were missed: 150 µs a request at 4,200 requests/s a store, 300 µs with 48 routers, and four times MariaDB's rate on the order mix. Three rounds of
[local](store-cpu.md) [tuning](router-cpu.md) had [given little](single-processor.md), so this one counted events first.

| For each request: stores + routers | 3 stores, 12,600/s, 80% reads | 6 stores, 48 routers, 10,000/s | 3 stores, 45,000/s | 12 stores, 4 routers, 90,000/s |
|---|---|---|---|---|
| System calls | 13.8 + 6.6 | 9.3 + 17.7 | 1.5 + 5.4 | 4.5 + 7.4 |
| Socket writes | 2.85 + 2.26 | 2.36 + 3.74 | 0.26 + 2.21 | 1.14 + 2.85 |
| Of the routers', those to clients | 1.36 | 1.9 | 1.9 | 1.9 |
| Context switches | 2.3 + 0.2 | 1.4 + 3.6 | 0.4 + 0.3 | 0.6 + 0.3 |
| Disk syncs | 0.38 | 0.09 | 0.01 | 0.03 |

Without sharing, the protocol needs 5.5 messages for a request of the mix: 1.9 replies to the client, 1.3 round trips to a leader, and 0.5 to a follower. Raft's come on top. So with 48 routers, which can
share nothing, no message is spare. Two counts were too high: the syncs of a lightly loaded store, each with about four context switches, and the writes between a busy router and many stores.

## Method

"Idle" is a 32-vCPU AMD EPYC (family 25) that ran nothing else, with two commits alternating three times. "Side by side" is two or three clusters on the same CPUs of a busy EPYC (family 26), once
unless stated. There, CPU time repeats within about 3%, and latency does not. The loads are `scripts/measure.sh read-mostly 12600`, `many-routers 10000` and `mix`, measured for 5 to 8 s.
`perf record -p` distorts these profiles, because it programs a timer at each context switch; `-C` does not.

## Deferrable writes

Both counts fall if writes wait for other requests. Earlier attempts were dropped, or left off, because a closed-loop client pays each millisecond in throughput. The store cannot tell who is one:
eight such clients and a thousand idle ones give the same rates and batch sizes. The router can, for each connection.

A write is deferrable if its connection's previous write started at least 25 ms earlier, and its transaction has locked no existing row. Any other write flushes whatever waits, so it is never delayed.

The leader's and the followers' log writes wait until 3 ms after the previous one (`store --min-log-interval`), while they hold only such writes. A follower that is catching up does not wait, nor does a write whose lock has waiters.

On the idle machine, before and after (bf5c590e, which also deferred the transactions that lock existing rows; these loads have none):

| Load | CPU µs | Of that, stores | Write p50, ms | Read p99, ms |
|---|---|---|---|---|
| 3 stores, 12,600/s, 80% reads | 287, 271, 269; 258, 231, 219 | 161, 166, 165; 147, 132, 127 | 3.4, 2.7, 2.6; 4.9, 4.5, 4.4 | 2.5, 3.4, 2.0; 2.4, 1.9, 1.6 |
| 48 routers | 597, 476, 477; 502, 484, 435 | 262, 220, 220; 231, 225, 212 | 9.7, 6.1, 6.1; 6.8, 6.1, 5.2 | 8.0, 1.8, 2.3; 2.4, 1.9, 1.7 |
| The mix at 50,000/s | 146, 135, 140; 136, 144, 142 | 63, 59, 63; 60, 66, 63 | 18, 11, 12; 11, 14, 13 | 24, 6.3, 7.2; 6.6, 11, 7.9 |

The last two gain nothing, because their CPUs are busy enough for the [older pacing](store-cpu.md).

One closed-loop client is never marked. On the busy machine it made 202 checkouts/s before and 212 after, and with the clusters started in the other order 254 and 252 (means of 12 alternating seconds).
An earlier series of eight, in which the load of the machine varied more, gave 329 and 192.

The rule has two limits. A pool that reuses its most recent connection under a high rate never looks idle, and gains nothing; the generator rotates its connections. And closed-loop threads
that rotate through a pool many times their number look idle, and pay the delay.

## Deferred frames: built and dropped

The same writes can share socket writes. An order's first lock request, its commit and the response waited up to 2 ms for another frame, if their connection had carried two in the last 2 ms.
A prototype for the requests cut a router's writes to stores from between 0.71 and 0.95 to 0.58 a request. Side by side it saved 10% with twelve stores, but both clusters were overloaded. With three stores it saved nothing.

| `step 90000`, idle machine | CPU µs | Read p99, ms | Write p99, ms | The host withheld, s | One client's checkouts/s |
|---|---|---|---|---|---|
| No deferral | 216, 212, 210 | 15.1, 10.5, 9.5 | 203, 38, 34 | 28, 12, 21 | 441, 433, 400 |
| Deferred log writes and frames | 209, 206, 206 | 10.8, 15.5, 11.1 | 40, 50, 45 | 23, 70, 46 | 397, 406, 375 |

2.5% of the CPU time did not raise the held rate, and the writes came closer to their gate. The host was worse in the second row, which may also explain its last column: that client sends no deferrable write.

## What gave nothing, or too little

| Option | Result, side by side unless stated | Outcome |
|---|---|---|
| Profile-guided optimization, again, because cold code might gain more | 48 routers: 453 µs without, 456 with. The mix: 156, 154 | Dropped |
| Huge pages for the heap and the executable, collapsed from outside | 48 routers: 448, 422. A random load from 256 MB takes 185 ns instead of 313 | Dropped: a collapse stops the process, and an idle router grows |
| The leader confirms every read, so the router sends no second message | 48 routers: stores 216 to 232, routers 254 to 236. The mix: 153, 149, with a worse read p99 | Dropped: the message only moves |
| Followers apply every 100 ms instead of 25; every 400 ms | Stores in the mix: −8% in one run, +2% in another; 0%. With 48 routers: −3%; −3% | Dropped: longer runs delay the store's own partitions |
| No deduplication record at all, as the bound of one for each batch | Stores: −4% in the mix, −3% with 48 routers | Not built |
| Interleaved searches of Pebble's skip list, which overlap their cache misses; [the second attempt](busy-reads.md#wrong-guesses) | Stores: 82 and 83 µs in the mix. With a speculative load of the level below: 210 and 207 with 48 routers | Dropped: the second search costs what the misses did |
| One event loop for each CPU of a router, bounded by running several routers | Four routers: 62 µs against 79. Five on the idle machine: 72 against 76, and the stores 69 against 63 | Not built: the gain depends on the processor |
| A router tries one Go processor again when it uses under 1.3 CPUs on two | At 12,600/s: 61 µs against 96, read p99 6.1 ms against 3.6. At 14,500/s: 82 against 103, and **13.8 ms** against 7.6 | Dropped: it spends the read gate on CPUs that are idle. `GOMAXPROCS=1` selects it |
| Data on disk: no yield before a read that waits; a raw system call for the page cache; both | One run changed them every 250 ms. Stores: 419 µs before; 414; 402; 420 | Dropped |

`TCP_INQ` would save the read that returns `EAGAIN`, about 2%. It reports a pending end of stream but, as far as we know, not a reset, so it was not tried.

## Distance from the roofline

A C program sent only the messages between clients, routers and leaders, and a leader's confirmations: 128 bytes each, one `epoll` loop in each process, with no SQL, Raft, disk or rows.
On eight CPUs of another idle machine of that kind:

| Load | Messages alone, µs: routers + stores | hotsplit, median | Ratio | Target |
|---|---|---|---|---|
| 3 stores, 12,600/s, 80% reads | 45 + 49, 45 + 51, 46 + 54 | 231 | 2.4 | 150 |
| 48 routers | 93 + 51, 106 + 57, 111 + 59 | 484 | 3.0 | 300 |

The [roofline of the mix](router-cpu.md#what-is-left) is 63 µs, and it takes 2.2 times that.

| µs a request on the busy machine, stores + routers | 48 routers | The mix |
|---|---|---|
| System calls, with the wake-ups of idle CPUs | 93 + 85 | 12 + 31 |
| Memtable inserts | 19 | 13 |
| Go's scheduler, allocator and collector | 30 + 30 | 12 + 9 |
| All other user code | 64 + 60 | 32 + 31 |

What stands in the way:

- **48 routers.** Each is woken 3.5 times for a request, with cold caches. The same user code takes a router 26 µs when it runs in batches, and 90 to 145 here. No function has 3% of that.
  Reaching 300 µs needs fewer messages than the protocol has, or warm code.
- **4,200 requests/s a store.** Most of the stores' remaining messages confirm reads, nearly one round for each. Only delaying reads would share them, and reads are the gate.
- **The mix.** Four times MariaDB is 72,000 requests/s, or 95 µs with the CPUs 85% busy. Replies to clients and three memtables alone take a third of that, and the rest is cache misses on the state of 2,000 connections and of the stores.

## Wrong guesses

- **Cold code is mostly TLB misses.** Huge pages saved 6%.
- **The first attempt at overlapping the memtable's misses was badly built.** The second had a branch-free pass for the loads, and 16 keys still cost 1.9 µs each against 1.6.
- **Thread handoffs around a disk read are easy to save.** They are 14% of a store's profile, but neither call that causes them could be dropped with a gain.
