# A router with an old catalog denied rows after a key was widened

**Found by** a model that did not write the code, by pausing a router during `ALTER TABLE`.

**Symptom.** `WHERE id = 5000000000` returned no row after `MODIFY id BIGINT` and an acknowledged insert. An `INSERT` of that value got 1264.

**Cause.** The old type decided the outcome at the router, so no store saw the table's version.

**Fix.** A plan that excludes a key by its type, and a write that refuses a value, first read a key that no row has. The store refuses an old version, and the statement is planned again.
The controller is not needed.

**Cost.** One read for such a statement, from the table's first partition.

**Test.** `TestValidation/WidenedColumn` in `internal/sql/sqlengine`.
