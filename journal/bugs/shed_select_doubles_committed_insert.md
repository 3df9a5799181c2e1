# A refused SELECT made a client repeat the committed INSERT before it

- **Found by:** A model that did not write the code, by reading the [router's shedding](../overload-by-cost.md#a-routers-cpu) and loading a router that has one CPU with 1,500 clients.
- **Symptom:** Entity Framework Core stores a row with one query: `INSERT ...; SELECT id FROM t WHERE ROW_COUNT() = 1 AND id = LAST_INSERT_ID()`.
  Clients that sent it, and retried after 1213, stored 1,798 of 12,012 orders twice. In MySQL a plain `SELECT` never gets that error.
- **Cause:** The router admitted each statement of a query by itself. Any other 1213 of the `SELECT`, as from an overloaded store, had the same effect.
- **Fix:** An autocommit statement after a write or `COMMIT` in its query is not shed, and such a `SELECT` gets 1105 in place of 1213. The same load doubled none of 14,653 orders.
- **Limit:** A second write or a new transaction in the query could still get 1213, until [a later fix](query_commits_then_gets_1213.md).
- **Tests:** `TestStatementAfterCommitInItsQueryIsAdmitted` in `router`, `TestSelectAfterCommittedWriteInOneQueryIsNotRetryable` in `test/clients`.
