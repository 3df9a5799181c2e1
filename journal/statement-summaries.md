# Statement summaries of all routers

**Problem.** Sixteen scanning sessions raised the sale's write p99 to 362 ms, and nothing showed whose they were. `SHOW PROCESSLIST` covers one router of 1,200,
and the metrics know only a statement's first keyword.

**Recording.** The plan cache already reduces a statement to a shape, but that keeps select-list literals and the length of each list. So a second pass
(`lexer.FormatDigestText`) runs once for each plan or prepared statement, and at each execution only for a statement that has no plan. It reads at most 16 KiB.
A statement with a syntax error has no shape at all: in `'it's secret'` the value reads as names. Recording is one map lookup under a read lock and a few atomic additions:
68 ns in `BenchmarkRecord` (one run, uncontended), against 70 µs or more of router time for a request.

**Collecting.** The options were reasoned, not measured:

| Option | Steady cost | After a controller failover |
|---|---|---|
| Routers push their sums with each report | 1,200 reports a second, each with its shapes, whether or not anyone looks | The sums are lost, or must be replicated |
| The controller asks on demand (chosen) | None | Nothing is lost |

The request travels in the long poll that already delivers `KILL`, so the same path gives the process list. The answer is a call of its own, because a parked poll with a large
payload would occupy one of the controller's 16 slots for large requests. All routers share 50,000 rows (41 each at 1,200), and each sums the rest by account, so the totals stay exact.
Collections run one at a time, with 250 µs for each router between them, so a client that asks in a loop cannot occupy the controller. 1,200 routers ran only as goroutines of a test.

**Recent sums.** Subtracting two totals at the client would be simpler, but a scan that began a minute ago is not among a router's 41 heaviest shapes since its start. Each entry therefore
keeps two baselines, 30 s apart. MySQL stops accepting shapes when its table is full, which hides exactly the new heavy one; here the lighter half is evicted instead.

**`SHOW PROCESSLIST` stays local.** Scripts that wait until a router is idle rely on it, and it works without a controller.
