# Concurrent lists through a global index evicted each other's cursors

**Found by** a model that did not write the code, with 48 clients that list through a global index in `READ ONLY` transactions, beside six that insert.

**Symptom.** 137 of 173 commits failed with 1213, with a p99 of 3.3 s. In autocommit the same lists locked their range and delayed the inserts.

**Cause.** To check the [writers that a list omits](bug-list_shows_half_a_transaction.md), a query needs a cursor from before its list for each partition that it reads
later. The router kept two for each log and replaced one every 50 ms, so a query that took 100 ms found none. Its repeats slowed the other queries, which then failed too.

**Fix.** The router keeps up to 24 cursors for each log, with gaps that grow with their age. A query gets one that is at most about twice as old as its list.
0 of 1,414 commits failed, with a p99 of 0.6 s (one run each, on 4 CPUs of an overloaded machine).

**What remains.** See [the first bug](bug-read_only_list_fails_commit.md): rows that change in every attempt still fail `COMMIT`.

**Cost.** About 1 KiB of router memory for each busy log, for at most 16,384 logs.

**Tests.** `TestListIsValidatedAfterOtherQueriesRefreshCursors` and `TestCursorHistoryKeepsRecentCursorForEachListAge` in `kvclient`.
