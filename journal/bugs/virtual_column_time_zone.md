# A virtual column has its writer's time zone

- **Found by:** The project's own documentation, which admitted it.
- **Symptom:** `HOUR(created_at)` as a virtual column gave the writer's hour to a reader in another zone. MySQL gives the reader's.
- **Cause:** A virtual column is stored.
- **Fix:** A statement that can read such a column computes it again for each row, and leaves nothing about it to the stores. Columns in an index [followed later](indexed_virtual_column_keeps_writers_zone.md).
- **Failed attempts:** None. Replacing the column by its expression was rejected by reading: grouping and joins keep columns by their position in the row.
- **Cost:** Those statements filter and aggregate the column at the router, and use no join at the stores.
- **Tests:** `TestVirtualColumnTakesTheZoneOfItsReader`.
