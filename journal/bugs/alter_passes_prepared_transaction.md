# ALTER TABLE passed prepared transactions

**Found by** a model that did not write the code, by replacing a column during a wide commit and refilling it from another table.

**Symptom.** The commit succeeded after both, and its value was in the dropped column: 9 of 9 times, also at 55885d9.

**Cause.** As [for `TRUNCATE`](truncate_passes_prepared_transaction.md): a secondary checks the table's version when it prepares. The job only pushed the new definition.

**Fix.** Every change of an existing table ends with `FenceTable`, at every cluster version. Other sessions see the new definition before that, so a change
that gives a column's name to another column also fences before it changes the catalog. Doing so for every change was rejected:
one unavailable partition would stop the whole table during an `ADD COLUMN`.

**Cost.** One more read of each partition for each change. A transaction that has been prepared for 1 s gets 1213.
While a name is reassigned, statements on the table wait as they do for `RENAME TABLE`.
With a lost partition, `ADD COLUMN` took 7.6 s and a swap 15.2 s, instead of 3.8 s.

**Tests.** `TestColumnChangeDecidesPreparedTransactionsBeforeItReturns` and `TestColumnNameIsReusedOnlyAfterPreparedTransactionsAreDecided` in `controller`.
