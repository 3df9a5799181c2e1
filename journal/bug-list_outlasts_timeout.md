# On saturated stores a list outlasts its timeout (open)

**Found by** a model that did not write the code, and reproduced with 8 stores, 2 routers and the load generator on 4 CPUs: a step to 14,000 requests/s with 10% lists,
then a paused, a slow and a killed store, and a killed controller. Further clients timed each kind of statement, without retries. Each row is one run.

| Connections of the load | Longest list | Longest point read or write | Errors of those clients |
|---|---|---|---|
| 512 | 1.69 s | 0.92 s | None |
| 4,000, with backups | 14.5 s | Under 2.05 s; 3.0 s with a global index, and 4.4 s for four keys | Only 1213, for lists |

**Cause.** A list that has seen its rows change runs on a snapshot when its timeout passes, and finding one may take 10 s. The other statements have several steps, each with a timeout of its own.

**Not fixed.** Returning 1213 at the timeout would bring back [lists that fail beside a bulk load](bug-list_fails_beside_bulk_load.md). Both cases show as slow rounds
with changes, and no rule that separates them was tried.

**Test.** `TestListEndsAtItsTimeout` in `kvclient` is expected to fail.
