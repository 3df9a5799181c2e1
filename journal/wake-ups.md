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
