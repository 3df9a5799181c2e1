# New backups held the values of dropped columns

**Found by** a model that did not write the code, among the limits in the manual.

**Cause.** `DROP COLUMN` rewrites no row, and a backup copied the rows as they were stored.

**Fix.** The backup replaces each value without a column by NULL. Leaving it out could lengthen a row, by the id that the next value then needs.
The stores' own files keep such a value until its row is written.

**Test.** `TestBackupOmitsTheValuesOfDroppedColumns` in `controller`.
