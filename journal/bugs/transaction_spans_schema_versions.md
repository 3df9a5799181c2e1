# A transaction across a schema change committed a row that never existed, or panicked

**Found by** a model that did not write the code, by changing a table during a transaction.

**Symptom.** A second read combined a cached row with a new column's default, and the commit succeeded. After `DROP INDEX` of a unique index, `COMMIT` closed the connection.

**Cause.** The cache ignored the table's version, and a single read is not validated. The commit sized its mutations by the newest schema, but built them by each write's own.

**Fix.** A row that is cached under another version is read again, and the commit fails with 1213. The mutations are counted by the schema of each write.

**Test.** `test/rowlocks/testdata/hotsplit/versions.txt`.
