# A list by an index omitted a row that was in its range throughout

**Found by** a model that did not write the code, by raising the indexed column of the newest row beside a list.

**Symptom.** 873 of 6,007 lists through a covering global index lacked that row. So did 100 of 1,000 with a filter at the router, and 28 of 86
with a filter that rejects 60,000 rows at the stores. None had a warning.

| Cause | Fix |
|---|---|
| An update deletes one entry of a global index and inserts another, which the list ignored as a new row | It belongs to a transaction that the list shows, so the list [adds it](list_shows_half_a_transaction.md) |
| Past its first 512 rows, a scan went on in pages of which only the returned rows were validated | Those pages are validated as ranges, from before the list. After a change the next attempt runs twice the rows as one list |
| Pages above 20,000 keys lost their cursors, which turned the check for moved rows off | They keep them. If the logs of changes have not lasted, the query runs on a snapshot |

**Cost.** A list that reads pages asks every piece once more, also by the primary key.

**Tests.** `TestFilteredListFindsMovedRow` and `TestListShowsWholeTransactions` in `kvclient`.
