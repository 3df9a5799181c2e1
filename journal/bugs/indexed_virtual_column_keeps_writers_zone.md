# An indexed virtual column had its writer's time zone in every query

- **Found by:** The project's own known issues.
- **Symptom:** With an index on `HOUR(created_at)`, `SELECT *` gave a reader in another zone the writer's hour. MySQL gives the reader's under every plan.
- **Cause:** A column that the router computes could supply no key range, so indexed columns were left as stored.
- **Fix:** They are computed too, and still supply ranges and the order of their indexes. As in MySQL, an equality returns what the index has, and a range is checked again on the reader's value.
- **Failed attempt:** A lookup in a global index checked its equality again on the computed value, so neither zone's value found the row. The stores now compare the stored one.
- **What depends on the plan:** Which rows a condition on the column finds, and their order, if reader and writer have different zones. The test shows that for MySQL, whose covering scans also return the writer's value.
- **Regression:** [Scans lost their limits](indexed_virtual_column_loses_limit.md).
- **Cost:** Statements that read such a column filter and aggregate it at the router, and use no covering index.
- **Test:** `TestIndexedVirtualColumnTakesTheZoneOfItsReader` in `test/changefeed`.
