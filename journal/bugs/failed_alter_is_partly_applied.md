# A failed ALTER TABLE was partly applied

- **Found by:** A model that did not write the code, with statements that fail on their rows. `DROP COLUMN email` gave 1062, and `email` stayed without its unique index. A backup during such a statement restored a definition that the table never had.
- **Cause:** The router split a statement into catalog changes that only it remembered.
- **Fix:** The router sends the final definition, and one controller job owns the rest (`controller/alterjob.go`). Under a transitional definition it checks the rows, builds the new indexes, ends the reads of dropped global indexes and reserves a new name.
  One catalog update then installs the final definition or reverts. An added column that a new index needs is pending meanwhile: SQL cannot name it and rows do not store it, so all rows have its missing value. `RevertTransition` serves the rollback, a restore and `CREATE TABLE ... LIKE`.
- **Cost:** An index and its replacement exist together, so the old one's constraint holds until the end. Below cluster version 3 the router still applies steps (`altersteps.go`), and builds what it can before it drops anything.
- **Test:** `TestAlterIsAtomicAcrossAFailover` and `TestBackupDuringAlterRestoresThePreviousDefinition` in `controller`, `TestAlter` in `sqlengine`, and `constraints.sql` in `test/conformance/testdata`.
