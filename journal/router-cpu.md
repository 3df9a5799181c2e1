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
  as state machines, for the scheduler's 5% and `select`'s 4%.
- **Cold connections were.** A generator that reuses the most recent connection, as `database/sql` does, changed nothing: 88 and
  85 µs against 89 and 91.
- **Congestion control delayed the frames.** See the first table.

## What is left

At 45,000 to 46,000 requests/s the router takes 65 to 79 µs a request, depending on the machine's other load, against a roofline of 25.

| Part | Share |
|---|---|
| Writing to clients, which on loopback includes their receive path, and 6% for waking them | 30% |
| Running statements, the key-value client included; no function has more than 1.5% of its own | 38% |
| Reading from clients | 6% |
| Frames to and from stores | 8% |
| Poller; scheduler | 6%; 5% |
| Allocation and collection, partly counted above | 2% |

At this machine's 11 µs a message, the 1.9 statements of a request cost 21 µs before any of our code runs. The rest is mostly cache misses.

At 2,000 requests/s a request takes 6.3 TCP segments between nodes: 2 between router and store, 1.9 for Raft, 1 to confirm reads,
and 1.4 pure acknowledgements, of which 0.9 are on the Raft connections. One connection for each pair of stores could therefore save
at most 15% of them. It needs a new wire format and was not built.
