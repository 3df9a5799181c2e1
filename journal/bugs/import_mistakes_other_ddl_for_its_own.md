# Any DDL in the database made an interrupted statement look applied

- **Found by:** A model that did not write the code, by reading the importer. No release had the bug.
- **Cause:** The digest covered all tables.
- **Fix:** It covers the ids of the statement's tables, and for `ALTER TABLE` their definitions. Another `ALTER` of the same table is left to the cutover's comparison.
- **Test:** `TestDigestChangesOnlyWithTheStatementsEffect` in `follow`.
