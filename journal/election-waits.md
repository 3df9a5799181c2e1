# Waiting for an election instead of polling

## Problem

When a zone of 51 stores fell silent, the survivors refused 250,000 requests a second for 4 s, as many as the whole load. We blamed the polling alone, but the routers counted at most 62,000 failed attempts a second: the rest were [probes](planner-at-rest.md#probes).
A request for a silent leader asked a follower every 200 ms,
and during the election both followers every 50 ms. No [budget](remedy-budgets.md) of a router binds when it sends a store three requests a second.

`sparse_load_test.go` models that traffic: 6 stores and 192 routers, links that the load half fills and that drop packets beyond a queue of 300 ms, TCP's repetitions, and hosts that pause for up to 120 ms.
A zone falls silent with a controller. `HOTSPLIT_FULL_SIZE=1` selects that size; CI runs 32 routers.

## Changes

Four seeds each, of 28,000 requests from the loss on. Each row includes those above it. The attempts are those of the first 3 s.

| Change | Failed requests | Attempts for each request |
|---|---|---|
| Before | 595, 932, 975, 3,627 | 2.00 to 2.20 |
| A follower holds the request until there is a new leader (`LeaderWait`), and the router asks the follower that campaigns first | 0, 0, 1, 3 | 1.32 to 1.36 |
| A router with few requests asks a slow store for its load every 1.5 s, not four times a second. [Fewer probes](planner-at-rest.md#probes) | 0, 0, 0, 1 | 1.19 to 1.31 |
| The probes' budget and the shorter timeout below, on later code. The load ended after those 3 s, and the longest request took 0.80 to 0.87 s | 0, 0, 0, 0 | 1.12 to 1.15 |

The order of campaigns depends only on the partition id and the live voters, so a router can compute it. With 60,000 partitions it seldom asks one twice, and half of its first requests were redirected before.

## Options

| Option | Verdict |
|---|---|
| A call of its own that returns the next leader | Not built: no write would be in doubt, but each request would take one more exchange, and one more round trip after the election |
| Wait at all followers at once | Not built: twice the packets |
| Wait at one follower for the whole 500 ms | A tenth fewer attempts, but a read took 0.7 s if that follower was silent too. The next is now asked after 200 ms without a sign of life |
| A retry-after or an admission probability in refusals | Not built: the refusals themselves were the load, and the gate allows no shedding |
| No question to a follower within 600 ms of any answer of the leader | Not built: it would delay the relief of a store that routers cannot reach by 400 ms |

A waiting request counts as a redirect in each period, as its polls did, so a store that routers cannot reach still hands over. A lock request does not wait beside a live leader that has it too,
because its copy could take the lock again after a transfer.

## A zone is found silent sooner

`zone_loss_over_2s.py` has round trips of 60 ms, disks of 40 IOPS and hosts that pause. A write that meets the loss waits 0.8 s, and then for a pre-vote, a vote, the locks and its own commit.
The timeout is now 500 ms while a third of a store's peers, and at least two, have just missed two heartbeats and a third have not. A follower also grants a pre-vote once its leader has been silent for 400 ms; it used to drop one that came before its own timeout.

| Each run, on a shared machine | Writes with error 1180, of 5,400 | p99, s | Longest, s |
|---|---|---|---|
| Before | 13, 17, 23 | 1.68, 1.61, 1.70 | Over 1.9 |
| Waiting at a follower | 11, 4, 2 | 1.59, 1.52, 1.54 | Over 1.9 |
| And both of these, which were not run apart | 0, 0, 0, 0 | 1.27, 1.23, 1.37, 1.36 | 1.64, 1.60, 1.78, 1.89 |

**Cost:** a zone, or a machine with a third of a store's peers, that pauses for 0.3 to 0.8 s can lose its leaderships. Clusters of three stores are not affected.

## The backlog is no overload

With the waits, the next sale on 51 stores failed no request, but its longest took 3.05 s. The failover had blocked the clients' connections for a second, and that second's requests then arrived together.
One machine with two hot leaders reached 93% of its CPUs, the routers took that for sustained overload, and refused 224,000 attempts in 3 s. The clients repeated them, which kept the limiters on and put old requests behind new ones.
(The limiter is inferred from that machine's load and its stores' falling reads; the model test shows the same refusals.)

For 5 s after a peer's failure, neither a store's queues nor its routers' limiters start to shed. Limits on waiting still apply, and shedding that had begun continues. The next 5 s have no such exemption, since overload can silence peers too.
Requests that wait for an election no longer count as a queue.

## Leaders on congested links

On 300 stores, peers with round trips of 300 to 400 ms and many lost packets kept declaring each other dead. Two losses in a row silence a TCP connection for over 800 ms there.
A peer's timeout now grows by four times what its **shortest** recent round trip has above 200 ms, up to 2.5 s. The latest or longest round trip would also delay the failovers on hosts that merely pause.

The model shows little of this: a burst of twice the links' capacity deposed leaders in one run of twelve, because Raft's frames are few and share packets. `TestLeaderIsNotDeposedForLostPacketsOnCongestedLinks` scripts the case.
**Cost:** with a round trip of 400 ms, a real failure is found 0.8 s later. No failover ends within a request's timeout there anyway.

## What remains

- A load above the links' capacity still fails the excess, with 1.5 attempts for each request: 2,900 to 5,800 of 16,000 in a burst of 2 s, before and after. Failures end within 2 s of the burst.
- Each router still finds each silent store by one timeout of 200 ms. It waits for the same election meanwhile, so that costs time only later.
- A point read's first attempt has a timeout of 200 ms in the router, but tells the store none, which lets it queue for 1 s.
