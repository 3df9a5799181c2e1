# Concurrent lists through a global index evicted each other's cursors

**Found by** a model that did not write the code, with 48 clients that list through a global index in `READ ONLY` transactions, beside six that insert.

**Symptom.** 137 of 173 commits failed with 1213, with a p99 of 3.3 s. In autocommit the same lists locked their range and delayed the inserts.

**Cause.** To check the [writers that a list omits](list_shows_half_a_transaction.md), a query needs a cursor from before its list for each partition that it reads
later. The router kept two for each log and replaced one every 50 ms, so a query that took 100 ms found none. Its repeats slowed the other queries, which then failed too.

**Fix.** At first the router kept more cursors. That check and its cursors [are now deleted](global_list_shows_half_an_update.md), and the
query [runs as in autocommit](read_only_busy_query_fails_commit.md).

**Test.** `TestReadOnlyTransactionCommitsQueryOfBusyRows` in `kvclient`.
