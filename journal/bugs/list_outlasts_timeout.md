# On saturated stores a list outlasts its timeout (open)

**Found by** a model that did not write the code, and reproduced with 8 stores, 2 routers and the load generator on 4 CPUs: a step to 14,000 requests/s with 10% lists,
then a paused, a slow and a killed store, and a killed controller. Further clients timed each kind of statement, without retries. Each row is one run.

| Connections of the load | Longest list | Longest point read or write | Errors of those clients |
|---|---|---|---|
| 512 | 1.69 s | 0.92 s | None |
| 4,000, with backups | 14.5 s | Under 2.05 s; 3.0 s with a global index, and 4.4 s for four keys | Only 1213, for lists |

**Cause.** A list that has seen its rows change runs on a snapshot when its timeout passes, and finding one may take 10 s. The other statements have several steps, each with a timeout of its own.

**Not fixed.** Returning 1213 at the timeout would bring back [lists that fail beside a bulk load](list_fails_beside_bulk_load.md). Both cases show as slow rounds
with changes.

A build that logs each step then ran on the same topology, with 4,000 connections, 16,000 requests/s and a paused, a slow and a killed store. Without those faults, no list took a snapshot.

| Run | Queries over 2.2 s | Longest | Attempts to find an instant | Rounds of pins: median, longest |
|---|---|---|---|---|
| 1 | 73, all with their rows | 7.6 s | 3, of which one failed on changes | 132 ms, 656 ms |
| 2 | 209, all with their rows | 3.6 s | 10, all successful | 81 ms, 232 ms |

That ruled out two rules before they were built:

- **Give up when a request for a pin times out or is shed.** None did, so no list would end sooner.
- **One deadline for the whole list.** In run 2, 249 lists went to a snapshot at their timeout, and none failed. They would get 1213 because their rows changed, which breaks another guarantee.

**Test.** `TestListEndsAtItsTimeout` in `kvclient` is expected to fail.

**Second look.** Starting the snapshot before the timeout would pass that test, but its search could still take 10 s, so it was not built. A list can now also wait [8 s for new leaders](wide_list_fails_beside_slow_store_and_transfers.md).

**Third look.** Nothing was built. The test's lists have no timestamp, which now happens only [beside a store of cluster version 4](lists_overload_sale_in_upgrade.md). With one, only prepared or uncertain writes,
deletions of the listed rows and lost cursors lead to the snapshot. Those lists must still either wait for it or fail because their rows change. The runs above were not repeated.
