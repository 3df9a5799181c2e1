# Wide upserts escaped the throttle of wide commits

**Found by** a model that did not write the code, with the load of [the original collapse](wide_commits_collapse.md) as autocommit upserts of 1,000 rows. No commit succeeded for 56 to 66 s.

**Causes.** Such a commit has a timeout of 9.65 s, because it [could read 1 GB](bulk_write_of_large_rows_times_out.md).

1. The throttle divided latencies by that longer timeout, although nothing was read. Prepares of 2 s counted as 0.4 s, so two rounds of timeouts did not start it.
2. An interval between starts is a poor control if its result is known only 10 s later. It needed two timeouts to start, and once it had shrunk it admitted about a hundred commits before the first reported.
3. The abort of a commit stopped at its first request that took over 1.9 s. The other partitions stayed locked, and the retry of the same rows prepared everything again for each lock that it met.

**Fix.**

1. Only the reads that the stores report scale a latency.
2. The first timeout on congested stores limits the concurrent wide commits of over 64 rows (`commitWindow`). The limit starts at one, and follows the latency of the prepares times their rounds of 32.
   Smaller commits are exempt, so the end of an outage [delays no cart](outage_starts_commit_throttle.md).
3. The abort of a commit over more than 32 partitions has 6 s more for each request.

**Measured** with 24 stores on 2 CPUs, 480 partitions, 4 routers, and 392 clients that start together and retry after 0.1 s. Other work loaded the machine's other CPUs. Each entry is one run.

| Statement | Build | Longest time without a commit, s | Commits |
|---|---|---|---|
| Upsert of 1,000 rows | Before | 50, 70 | 13, 0 in 70 s |
| | Fix 1 | 45 | 6 in 70 s |
| | Fixes 1 and 2 | 35, 24 | 35, 123 in 50 s |
| | All | 22, 23, 23 | 72, 77 in 50 s; 85 in 70 s |
| With 16 routers | All | 26 | 216 in 70 s |
| With 30 partitions and 1,000 clients | Before; all | 25; 5 | 26; 782 in 45 s |
| With 36 clients, who get no error | Before; all | 4; 5 | 265; 290 in 45 s |
| Insert of 1,000 rows | Before; all | 12; 9 | 55; 133 in 70 s |
| Insert of 128 rows | Before; all | 37; 7 | 5; 208 in 40 s |

The 22 s are at the start: the first attempts take 12 s to time out, and then the stores abort them. After that every 5 s had commits.

**Rejected.** A window that always applies would save the first 12 s, but commits that wait for an unavailable partition would fill it and block the others.
A timeout for each prepare by its own rows would again fail large rows whose partitions share a store.

**Cost.** While the window applies, a bulk commit that gets no turn within 0.5 s gets 1213. With a partition unavailable, a wide abort keeps its share of `maxPreparedBytes` 6 s longer.

**Tests.** `commit_window_test.go` and `TestThrottleScalesLatencyByCommitSize` in `kvclient`.
