# One SET with several subqueries showed half of a transaction

- **Found by:** A model that did not write the code, reading two balances with one `SET` beside transfers. About 40% of the totals were wrong.
- **Cause:** Each assignment ran as a query of its own. None was planned again for a newer catalog.
- **Fix:** The expressions of a `SET` or `DO` with a subquery run as one query.
- **Test:** `TestEngine/SetReadsOneSnapshot` in `internal/sql/sqlengine`.
