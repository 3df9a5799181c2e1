# Fewer wake-ups for sparse traffic

## Problem

At the target load a store gets 4,200 requests/s from 1,200 routers, so nearly every message wakes it. On [300 stores](where-the-time-goes.md), wake-ups and polling took more CPU time than
sending and receiving. [Timed polling](single-processor.md) had saved the most of all options, and was dropped because it delayed every client at every load.

## Design

A store on one Go processor that has nothing to run sleeps in `nanosleep` without releasing the processor. No thread then waits in `epoll`, so a message wakes nobody.
After the sleep, the runtime's own poller finds everything at once. TCP, TLS, datagrams, the sync thread and timers need no code for it.

- **Only for deferrable requests.** The store [cannot tell](request-cost.md#deferrable-writes) a closed-loop client, but its router can. A point read counts as deferrable if its connection's previous one started
  at least 10 ms earlier. A quicker one, a write that is not deferrable, and a follower's append of such a write each end the sleeps for 5 ms. Probes, lists and retries count as neither. That covers the request's further messages and the client's next request.
- **The interval is the time in which two requests arrive,** from 0.33 to 1 ms (`store --max-poll-interval`). Below 1,333 requests/s it is off. Work counts against the interval, so a saturated store never sleeps.
- **No sleep while other work needs the idle time:** a task that has yielded, a blocking disk call, or the collector's marking.

## Results

An idle 32-vCPU AMD EPYC, three stores at 12,600 requests/s with 80% reads on eight CPUs, six alternating runs of 8 s with fixed intervals. Cells are the median and the range.

| Routers; interval | Stores, CPU µs a request | Routers | Read p50, ms | Read p99 | Write p50 |
|---|---|---|---|---|---|
| 12, with a hot seller and the feed; off | 152 (150-159) | 140 (135-155) | 0.9 | 2.5 (2.3-2.8) | 4.8 |
| 600 µs | 113 (108-131) | 130 (125-151) | 2.3 | 4.5 (4.4-5.3) | 6.2 |
| 1 ms | 105 (101-118) | 126 (120-141) | 3.0 | 6.1 (5.8-6.2) | 7.0 |
| 1; off | 143 (140-147) | 119 (100-124) | 0.8 | 2.0 (1.8-2.1) | 4.7 |
| 400 µs | 103 (95-109) | 91 (84-112) | 1.9 | 3.7 (3.4-4.1) | 5.8 |
| 600 µs | 90 (87-107) | 87 (84-115) | 2.3 | 4.4 (4.3-4.8) | 6.3 |
| 1 ms | 82 (77-87) | 81 (78-86) | 3.3 | 6.0 (5.9-6.3) | 7.3 |

With three stores most reads are confirmed by their leader, and so wait for three polls. Routers gain too: their sends wake nobody, and their replies arrive together.

The adaptive interval, after datagrams and [shared confirmations](shared-frames.md) had removed some of the same wake-ups. Three alternating runs of 6 to 10 s on such a machine, with a second cluster on other CPUs except in the last load.

| Load | Coalescing | Stores, CPU µs | Routers | Read p99, ms | Write p50, ms |
|---|---|---|---|---|---|
| 3 stores, 12 routers, 12,600/s, 80% reads | Off | 135, 120, 124 | 163, 147, 150 | 6.7, 3.3, 3.8 | 6.5, 5.8, 5.9 |
| | **Stores** | 123, 106, 108 | 160, 137, 140 | 5.3, 4.5, 4.8 | 7.6, 6.8, 6.9 |
| | Routers too, up to 1.3 ms | 109, 102, 96 | 128, 121, 110 | 6.5, 6.1, 6.0 | 10.6, 10.4, 10.1 |
| 6 stores, 48 routers, 10,000/s | Off | 249, 237, 239 | 297, 259, 264 | 7.4, 4.0, 3.8 | 10.0, 8.1, 8.3 |
| | Stores | 229, 218, 203 | 275, 261, 236 | 7.4, 6.3, 6.1 | 11.4, 10.6, 9.5 |
| | **And fewer samples of the load** | 210, 217, 200 | 241, 253, 226 | 6.5, 6.1, 6.0 | 9.6, 10.1, 9.2 |
| `step 70000`, 12 one-CPU stores | Off; it missed the gate once | 130, 126, 127 | 124, 124, 123 | 10.8, 9.2, 8.3 | 13.8, 12.7, 12.9 |
| | **Stores** | 116, 120, 117 | 120, 121, 121 | 6.7, 6.0, 5.7 | 10.6, 11.4, 11.0 |

- **Routers do not coalesce by default.** Each statement of a transaction would wait up to twice, and separate machines leave no room under the read gate. `router --max-poll-interval` turns it on.
- **Fewer samples.** Each timer wakes an idle router three times, because the runtime's monitor follows it. A process under 0.1 CPUs, instead of 0.02, now samples its load every 500 ms.
  That saves at most 3% of such a router, which is near the noise. A ninefold surge can wait that long for its second processor.
- **Closed-loop clients alone** never start it. Beside the first load, one made 223, 288, 355 checkouts/s without coalescing and 281, 234, 325 with it. Fifty with `FOR UPDATE` on one row made 415, 540, 567 and 488, 366, 504.
  Those runs cannot show a loss of 10%, so the sleeps were counted, on a shared machine: 0.65 s in each second without such clients, about 0.1 s with the one, and none with the fifty.

## The number of processors

Routers at 1,040 requests/s stay on one processor, and so do three stores at 4,200/s with the feed. But on 51 stores on separate machines, 2.5 to 5.8% of 11 of 12 profiles were `futex` wake-ups.
The likely cause is that 4 ms of scans, or one busy sample on a host that withholds CPUs, added processors for a whole second. A store now needs 24 ms of such work, and returns them after 250 ms.
In the next run, with other changes too, `findRunnable` took 1 to 8% instead of 5 to 15%, and `futex` up to 2.7%. On one machine this change alone made no difference.

## What gave nothing, or too little

| Option | Result, on a shared machine | Outcome |
|---|---|---|
| Polls of all stores aligned to the wall clock, so that a router wakes once for two answers | Routers switch 1.93 times a request instead of 2.00; no CPU time saved | Dropped |
| Polling below one request an interval | A store at 1,667/s and 250 µs: 239 µs instead of 222. A router at 208/s and 1 ms: 339 instead of 264 | Hence the least rate |
| Huge pages for the executable | 2 to 5% side by side, for 10 MB more resident in each router. On the idle machine the kernel granted none | Dropped |
| An `epoll` set for sparse connections, read inline by one goroutine | A coalescing store's whole scheduler is 3% of its profile | Not built |
| No read that ends in `EAGAIN` | Datagrams left 3% of a router's reads so. All its reads were 4% of its profile before | Not built |
| One event loop for a router | It would save two of three `epoll_wait` calls, but they run with warm caches: all calls without their context switches are 5% of the profile. And it cannot see the runtime's timers | Not built |

## Wrong guesses

- **A busy machine shows the gain.** There 500 µs saved a store with eight routers 6%, against 26% for 600 µs with twelve on the idle one. The wake-up of a halted virtual CPU is the cost.
- **Every read without a mark should end the sleeps.** The routers' probes of slow stores, 340 a second on each store, would have ended them for good.
- **System calls are the cost of a sparse router.** Its wake-ups are: 60 to 70 µs each, over half of it in user code with cold caches.

## What stands in the way

With 48 routers a request still costs 426 to 470 µs, against a target of 300. Each router gets 208 requests/s and switches 3.7 times for each, and 1.9 of those are its client's statements. No interval within the
read gate joins them. A store at 1,667 requests/s has few messages to join either. Coalescing also stops whenever a store runs on several processors, as the busiest ones on separate machines do.
