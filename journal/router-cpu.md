# From the client's socket to the store's handler

## Problem

On eight shared CPUs the order mix had a point-read p99 of 7 to 15 ms at every rate from 22,000 to 42,000 requests/s, and the
router used as much CPU as the three stores: 83 µs a request, half of it in system calls.

## Method

All figures are from a busy 32-vCPU AMD EPYC virtual machine, where the cost of one build drifted by half within minutes. So the
two variants ran at the same time, and swapped CPUs between runs. Measured parts last 4 to 8 s, and every answer is checked.

- **Two clusters:** each has three stores, three controllers and a router on six CPUs, and a generator on four. CPU time repeats
  within about 5%. Read p99 does not, so only differences with one sign in all runs count.
- **Two routers:** each has four CPUs, in front of one cluster and one generator.

What the machine charges, from a C microbenchmark: waking a thread on an idle CPU costs the waker 16 to 18 µs, and a load that
misses the caches and the TLB takes 300 to 550 ns. A loopback message costs 11 µs even on one warm thread.

## The tail: huge-page faults in the stores

Timers in the handlers showed no slow reads. So a temporary build put timestamps into each frame, at enqueue, write and receipt.
One run each, 32,000 requests/s on twelve CPUs, p99 in ms:

| | Router's write to the store's handler | The same between stores | Read, at the client |
|---|---|---|---|
| Huge pages | 6.1 | 0.9 | 9.0 |
| Huge pages, Reno instead of BBR | 7.7 | 1.0 | 10.6 |
| No huge pages | 1.2 | 0.6 | 5.2 |

The goroutine that reads the router's connection stopped for 7 to 9 ms about four times a second, and all requests behind it waited.
It allocates most, so it was the first to touch new heap pages. Presumably the host backs each 2 MiB on demand.

Stores no longer ask for huge pages. That reverses a [change](store-cpu.md) that had been measured only in overload. Store CPU at
24,000 requests/s was 106 and 103 µs with them, and 110 and 102 without. Faulting in 450 MB at start gave 95 and 95 µs against 102
and 101, but makes every store that large from its first second. Faulting ahead of the heap was not built: it would still stop a
store that has one CPU.

## Changes that were kept

Two clusters, router µs for each request:

| Change | Requests/s | Before | After | Other effects |
|---|---|---|---|---|
| `recvfrom` and `sendto`, which skip the kernel's file layer | 25,000 | 82.0, 76.8, 82.5 | 80.0, 77.7, 76.4 | |
| [Our own poller](mysql-listener.md) | 29,000 | 77.8, 76.6, 77.2 | 77.5, 75.1, 74.7 | An idle connection takes 2.4 KiB instead of 8.6 |
| A busy router's heap grows by 64 MiB between collections | 25,000 | 85.0, 78.7, 80.4 | 80.6, 81.9, 74.7 | A third as many collections; 45 MB more resident under load |
| Recycled memory for point reads and commits | 29,000 | 76.4, 72.6 | 73.6, 69.8 | 580 bytes a request instead of 1,340 |
| `GOMAXPROCS` sized for 45% utilization instead of 70% | 27,000 | 80.1, 80.3, 78.0, 80.0 | 84.9, 85.1, 81.1, 82.7 | Read p99 12.9, 19.5, 18.2, 12.3 ms before; 12.2, 13.4, 8.6, 11.5 after |

The first and third rows are inside the noise. A collection takes the router 13 to 30 ms, much of it in assists. At 25,000
requests/s there was one every 0.6 s; at 42,000 there is now one every 2 to 3 s. No run isolated what that gains in p99.

The last row spends what the others saved. On shared CPUs the router's threads wait for a CPU for more than half as long as they run,
and hold their processors meanwhile. Processors that were 70% used by CPU time were therefore full.

Together with the changes to the stores that were made meanwhile, at 25,000 requests/s:

| | Router µs | Store µs | Read p99 ms |
|---|---|---|---|
| Before | 81, 80, 80 | 103, 105, 102 | 27, 32, 23 |
| After | 83, 83, 83 | 94, 95, 92 | 7.6, 11.5, 10.1 |

## What was dropped

| Option | Result |
|---|---|
| Polling all sockets every 250 µs, to batch wake-ups | Router 81, 78, 81 µs without and 77, 78, 74 with; read p99 11, 9, 14 ms without and 20, 16, 16 with |
| The same for client sockets only | 4% less router CPU in seven runs, and no consistent change in p99. It adds 0.3 ms to every statement, which a closed-loop client pays in throughput. |
| Waiting for a store's reply without a timer or `select`, with a sweep for slow requests | Two routers: 93, 92, 87, 87 µs without and 88, 90, 88, 87 with |
| Huge pages for the router's heap | Two routers: 120, 122, 126 µs without and 112, 116, 122 with. Not worth the faults above. |
| Profile-guided optimization | Router 76, 73, 78 µs without and 77, 75, 78 with; stores 88, 88, 91 and 89, 86, 89 |
| A 100 µs kernel time slice for the stores | Read p99 9.1, 7.0, 10.4, 9.9 ms without and 12.3, 10.2, 7.9, 9.7 with |
| `GOMAXPROCS=2` for all nodes | At 18,000 requests/s, 9% less CPU in stores and router, and the same p99. It would cap a store that has more work. |

Pinning the router to three CPUs and the other nodes to the other three saved the stores 10 to 13% at 31,000 requests/s. Read p50
fell from 4.5 and 2.6 ms to 1.6 and 2.1; p99 went from 33 and 15 to 10 and 26. That is a choice of deployment, not of code.

## Wrong guesses

- **Goroutines and the empty read were the router's main cost.** Removing both gained 2%. A router on one thread, with 1 ms batches,
  still spent 46% of its time in user code. So event loops with asynchronous calls were not built: they would repeat the retry logic
  as state machines, for the scheduler's 5% and `select`'s 4%. That underestimated their cost [at saturation](#at-saturation).
- **Cold connections were.** A generator that reuses the most recent connection, as `database/sql` does, changed nothing: 88 and
  85 µs against 89 and 91.
- **Congestion control delayed the frames.** See the first table.

## At saturation

`scripts/measure-saturation.sh` offers more than the servers can take, on 2,048 connections. A point read cost the router 41 µs, 24 of
them in user code, and no user function had over 2.1% of its own. Each statement had a blocked goroutine with a stack, an execution,
buffers, a slot and channels. With thousands in flight, all of that was cold when the statement started, and again when its reply came.

Two clusters on separate CPUs differed by up to 20% from noise alone. Two clusters that **share** eight CPUs are far steadier: builds
that did the same work differed by under 1%. The first three rows used four CPUs for each cluster; the others used shared CPUs. Each cell has both runs, of 3 to 4 s of offered load, in
router µs for each request unless it says otherwise.

| Change | Point reads, before | After | Mix, before | After |
|---|---|---|---|---|
| A store times only reads that reach Pebble (store µs) | 8.8, 9.4 | 8.4, 8.0 | | |
| One queue of ready connections | | | 74.3, 66.5 | 58.8, 54.7 |
| Pending statements | 34.1, 30.0 | 26.1, 27.0 | 62.0, 62.0 | 46.9, 53.3 |
| Arrays instead of maps for a connection's statements and grants | 32.3, 35.2 | 30.6, 32.2 | 61.7, 65.7 | 59.6, 64.0 |
| TLS connections are suspended too (clients with TLS) | 46.3, 48.0 | 36.5, 34.3 | 83.1, 82.0 | 67.6, 65.8 |
| The same, plaintext clients | 32.0, 30.3 | 31.8, 30.3 | | |
| Prefetching a resumed connection's state (removed) | 29.4, 27.4 | 27.5, 26.0 | 51.4, 54.9 | 49.0, 50.1 |

- **Cold reads.** A store took any read of 150 µs for a disk wait, and gave each read of the next 20 ms a goroutine. A preemption
  or an inline write was enough to trigger that.
- **The queue.** A worker takes ready connections until none is left, and keeps one spare worker runnable in case it blocks. Statements
  that need no store, which is 0.9 of the mix's 1.9, then follow each other on a warm stack. No code has to declare that it may block.
- **Pending statements.** A point read, an autocommit write or a one-partition `COMMIT` sends its first attempt and returns its goroutine
  and buffers. The reply, or the attempt's timeout, queues the connection again. The blocking retry loop then adopts that attempt, so
  there is no second retry logic. A stale schema restarts the command from a copy. Commands over 1 KiB, multi-statements, long data,
  generated AUTO_INCREMENT values, scans and a transaction's validated reads still block.
- **Prefetching** saved 5 to 9% of the router's CPU time with a `PREFETCHT0` loop. It was removed because that needs assembly, and the
  project is written in Go. Go exports no prefetch intrinsic. Plain loads were not measured: they must complete before the socket read
  that the prefetch overlapped, and they would race with the goroutines that write the timer and the socket's state.

Not built:

| Option | Bound on its gain |
|---|---|
| A sweep instead of the attempt's timer, and a sharded latency histogram | Deleting both outright: 31.4, 29.0 µs before and 30.0, 27.9 after |
| Many requests in one frame | Frames already share system calls; writing them is 2% of the router's profile |
| `io_uring` | System call entry, descriptor lookup and `epoll` are about 7% of the profile, and TCP's work would remain |
| Replying from the goroutine that reads the store's frames | The queue is under 3% of the profile, and one slow client would stall that store's replies |

## What is left

Eight server CPUs, eight for the generator, 10 s of offered load, alternating, while the machine's other CPUs were overloaded. "After"
also includes the stores' new admission control and the removed prefetch. The machine's speed drifts: the router's system time for a request of the mix ranged from 22 to 30 µs.

| Load | Roofline µs | Before, µs over all servers | After | Router, user + system | Stores |
|---|---|---|---|---|---|
| Point reads | 23 | 43.8, 53.0, 50.5 | 30.4, 34.2, 33.1 | 11 + 14 | 7 |
| Mix | 63 | 86.9, 125.5, 115.3 | 92.4, 109.0, 104.6 | 23 + 28 | 53 |
| Inserts | 53 | | 72.2, 77.9, 84.0 | 15 + 16 | 46 |

The last two columns are of the median run. The mix's first "before" run was offered only 2% more than it served, and is better than
its "after". Side by side on shared CPUs, the mix took 129 and 126 µs before and 96 and 97 after. At 45,000 requests/s its read p99 was
11.8, 19.2 and 12.4 ms before, and 9.0, 6.3 and 9.2 after.

| Part of the saturated mix | µs of 99 |
|---|---|
| Router: writing to clients, which on loopback includes their receive path and waking them | 19 |
| Router: reading from clients; other system time | 4.5; 4 |
| Router: user code, mostly cache misses | 21 |
| Stores: memtable inserts; the rest of applying entries | 10; 13 |
| Stores: flushes and compactions; reads that reach Pebble; the log; the rest | 5; 4; 2.5; 14 |

A loopback message costs 11 to 15 µs without any of our code, so the 1.9 statements of a request use up the router's whole roofline of 25.
At 2,000 requests/s a request takes 6.3 TCP segments between nodes: 2 between router and store, 1.9 for Raft, 1 to confirm reads,
and 1.4 pure acknowledgements, of which 0.9 are on the Raft connections. One connection for each pair of stores could therefore save
at most 15% of them. It needs a new wire format and was not built.
