# Budgets for handovers and retries

## Problem

On links that were 55% utilized, a zone's delay of 3 s left 87% of the reads failing a minute later, with 8 to 12 of 12 stores marked slow. The [limit of a third](slow-store-limit.md) did not hold,
because most marks came from a rule that is exempt from it.

`recovery_test.go` models this: 12 stores whose links to 2 or 24 routers are 70% utilized, and one trigger of 3 s. From 10 s after its end no request may fail, and the median latency may at most double.
The triggers are the delay or loss of a store or a zone, and a threefold burst. Without a zone, the others need 105% of their links.

## The loops, and what each change gains

Five triggers with four seeds each. Each row lacks only its own change. The burst is left out of the failures, since two thirds of its requests must fail.

| Left out | The loop that it breaks | Runs that recover | Failed requests |
|---|---|---|---|
| Nothing | | 20 of 20 | 2,200 |
| Late probes mark no store whose successors have queues, or that has just taken over load | A handover makes the successors late, and they hand over | 4 | 7,100 |
| A store whose answers still arrive is not silent | Routers asked its followers and opened tunnels, so it found that "routers cannot reach it" | 15 | 6,000 |
| At most 2% of the reads are repeated for a follower's late report | A queue at a follower made the leader send each row twice | 16 | 5,500 |
| A hold time ends when a tenth of the leaders have queues, or a third of the peers are slow | The capacity stayed away for 10 s, and then 20 | 16 | 5,700 |
| The planner then returns the leaderships at once | It took 30 s | 16 | 5,700 |
| A router holds what a congested connection cannot answer in time | Replies to expired requests filled the sockets | 17 | 3,900 |
| All of them | | 0 | 66,300 |

With all changes, 100 of 100 runs with fresh seeds recover.

## Options

| Option | Verdict |
|---|---|
| Drop expired replies in the store's send queue | Not built: the backlog is in the kernel's buffers, which hold seconds of a slow link. The router must not send the request |
| Refuse the excess at once, as for saturated CPUs | Not built: a paused store looks alike, and its requests succeed after the failover. A held request can still follow a new leader |
| Hold from a round trip of 500 ms | It recovered sooner from bursts, but failed requests of `TestSpreadSellerIsCutWhenItsLinksSaturate` that had succeeded. Holding now starts with a timeout, or at 1.4 s |
| Limit by the peak or by the mean rate of answers | No clear difference. The mean is kept, because one answer is a peak for a router with few requests |
| Only defer a mark for 10 s after another handover | 19 of 30 runs with 24 routers, and then fewer: the marks came 10 s later. Hence the minute while successors have queues |

We blamed the last failures on the planner's balance and on the limit's size, and tuned both without gain. The cause was the repeated reads, which only the runs with 24 routers showed clearly.

## Costs

- A store that only probes accuse keeps leading for up to 10 s after another zone's handover, and up to a minute while its successors have queues. Lost packets and its own measurements act as before.
- Two more stores get probes while any is a suspect.
- Over the budget, a read takes the leader's confirmation, and a wait of over 64 ms for a prepared row can end 100 ms later.

## Open

- Holding needs a few requests a second for each store and router. Each router may keep two outstanding, so 1,200 of them can still queue 2,400 replies.
- A point read's first attempt carries no timeout, and waits at most 1 s in the store's queue.
- Polls of prepared rows are slowed, but do not wait at the leader.
