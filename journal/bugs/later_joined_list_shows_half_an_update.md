# A joined list after another read of a READ ONLY transaction showed half of an UPDATE

**Found by** the model that fixed [the same fault in autocommit](global_list_shows_half_an_update.md), by reading the code. Only a forced interleaving has shown it.

**Symptom.** During the list's first round, one transaction inserts an order, and a second updates its item and that of a listed order. The join has only the listed one, updated, and `COMMIT` succeeds.

**Cause.** Only the first query validated its listed range. `COMMIT` checked the lookups of a later one from each piece's own first cursor, which can follow the update.

**Fix.** If a later query has the transaction's first list, and that may omit rows which its other reads depend on, the transaction forgets that attempt and runs the query as in
autocommit. `COMMIT` checks the earlier and later reads at that instant. Validating the range at `COMMIT` instead would fail nearly every such transaction during a sale.

**Cost.** Such a query runs at least twice, and may hold its seller's writes. Other queries before the first list hold back up to 20,000 rows or 8 MiB in the router. Neither was measured.

**What remains.** Before cluster version 3 the window is open, as are the others of lists.

**Tests.** `TestListJoinedInItsPiecesShowsWholeUpdates` and `TestLaterJoinedListValidatesOtherReadsAtItsInstant` in `kvclient`.
