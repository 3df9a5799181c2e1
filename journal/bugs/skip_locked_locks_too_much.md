# SKIP LOCKED locked every candidate, and skipped free rows

**Found by** a model that did not write the code, with two workers on one queue.

**Symptom.** With `LIMIT 1`, the second worker got no job. `NOWAIT` and `SKIP LOCKED` also took for locked the rows of a wide commit that was acknowledged, and the items of
an order whose `INSERT` had got 1062. They waited after an increment of their own transaction.

**Cause.** Rows were locked below the router's filter, sort and limit. A prepared holder was awaited for only 100 ms. The leader locks an order's prefix before it
reads it, and nobody released that. The upgrade of an increment ignored the wait policy.

**Fix.** The router filters and sorts unlocked candidates, and locks them in order up to the limit; joins under `SKIP LOCKED` do not read ahead. A prepared holder is
awaited for as long as a commit can take. The router unlocks a prefix that it cannot use. An upgrade follows the policy.

**Cost.** `NOWAIT` and `SKIP LOCKED` can wait up to 8 s for a holder whose commit is stalled. An `INSERT` of an existing order takes one more round trip.

**Test.** `test/rowlocks/testdata/mysql/skiplocked.txt`, which also runs on MySQL; `hotsplit/duplicateparent.txt` and `hotsplit/decrement_nowait.txt` beside it;
`TestNoWaitAwaitsTheResolutionOfPreparedHolder` in `internal/kv/kvclient`.
