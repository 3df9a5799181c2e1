# Wide commits made no progress on congested stores

**Found by** a model that did not write the code, in the [measurements of many routers](../route-distribution.md). Reproduced with 24 stores on 2 CPUs, 480 partitions, and 392 clients
that insert 128 rows at a time.

**Cause.** Each commit sends a partition one request, so no window fills. All prepares together queue for longer than the timeout, every attempt is aborted, and its retry keeps the queues full.

**Fix.** After such a timeout, a router spaces out the starts of its commits over more than 8 partitions (`commitThrottle`), and adapts the interval to the latency of their prepares.
A commit that gets no turn gets 1213 without having sent anything. The first version [also reacted to an outage](outage_starts_commit_throttle.md).

| Routers | Commits before | Commits after, in 48 s |
|---|---|---|
| 96 | 3 in 36 s | 525 |
| 4 | 3 in 24 s | 1,115 |

Each is one run. With 48 clients, which cause no timeout, the stores make 30 commits a second.

**Failed attempts.** An interval that only shrinks after a success, and is at most four timeouts, fell to 18 commits in 12 s with 96 routers. A limit on concurrent commits
was not built: one for each of 96 routers is already too many.

**Cost.** The rate oscillates. After the congestion, a router may refuse wide commits for one more interval, which is at most 23 s.

**Tests.** `TestOnlyCongestionThrottlesWideCommits` and `TestThrottleRefusesOnlyWideCommits` in `kvclient`.
