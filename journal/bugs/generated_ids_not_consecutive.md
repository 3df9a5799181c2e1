# The generated ids of one INSERT were not consecutive

- **Found by:** A model that did not write the code, running GORM and Connector/J, which count from the reported id. GORM moved items to other buyers' carts.
- **Cause:** Each run of rows between explicit values had an allocation of its own, and a row that was skipped or became an update kept its value.
- **Fix:** Explicit values are observed first, and the other rows get one range. Only a value above all generated ones divides it, as in MySQL. If a skipped row precedes an inserted one, the statement returns to a savepoint, renumbers the rows and applies them again.
- **Cost:** Such a statement evaluates its rows twice. A batched `LOAD DATA` still leaves gaps, because it writes without reading.
- **Test:** `TestEngine/ConsecutiveGeneratedValues` in `internal/sql/sqlengine`, and `consecutive_ids.sql` in `test/conformance/testdata`.
