# A READ ONLY snapshot lacked its seller in related tables

- **Found by:** A model that did not write the code, comparing `appendNamedSellers` with the docs (`read_only_misses_seller_of_indexed_query`, `read_only_misses_table_keyed_by_seller`).
- **Symptom:** The second query got 1213 after a change, if the first used a global index, or if both tables had only `seller_id` as their key.
- **Cause:** Sellers came only from ranges in the table's own group. Tables with a key of one column, or another hash width, were unrelated.
- **Fix:** The first column of a global index names a seller too, and so does each row that the first query looks up. Hashes are converted between widths.
- **What remains:** Two tables whose whole key is `id` stay unrelated, because every such transaction would otherwise hold a partition of nearly every table of an ORM.
  That was built and measured: with 60 such tables, a transaction of one read took 8.2 to 12.5 ms instead of 2.0 to 3.2 (medians of three runs each, on a shared machine), and held the writes of 60 partitions instead of one.
  It gains only the row with the same id in another table, so it was not kept.
- **Test:** `TestSnapshotTransactions/related`.
