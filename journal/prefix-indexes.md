# Prefix indexes

Dumps declare `KEY (url(191))` on `TEXT`, and `UNIQUE KEY (email(191))`. Those got 1170 or 1235.

The key encoder cuts the value, so uniqueness, backfills, ingestion and the change feed's order follow without changes. The planner keeps each equality
on such a column as a filter, and takes neither bounds nor an order from it.

| Question | Options | Choice |
|---|---|---|
| What does an entry of a global index store? | The prefix, or the whole value | The whole value. Filters run on entries, and the detection of a changed entry compares stored columns; a prefix would have made both wrong. It costs a second copy of a long value |
| Cut characters or collation weights? | Weights would find every equal value, as `ss` for `ß` | Characters, because they define MySQL's duplicates. MySQL's lookups miss the same rows |
| A non-unique prefix of a column that fits in a key | Cut it, or index it whole as before | Whole, so that it still serves ranges and `ORDER BY` |
