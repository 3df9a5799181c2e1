# DROP INDEX left a table that no backup could restore

**Found by** a model that did not write the code, by dropping a global index beside a failing build.

**Symptom.** An `AUTO_INCREMENT` column lost its last key. Backups succeeded, and their restore failed with 1075.

**Cause.** The controller validated the table while the retired index was still in it.

**Fix.** It validates the table without that index. It also creates a table that has such a column, so existing backups restore; routers refuse it in `CREATE TABLE` as before.

**Tests.** `TestDropIndexKeepsAKeyOfTheAutoIncrementColumn` and `TestRestoreAcceptsAnAutoIncrementColumnWithoutAKey` in `controller`.
