# An upsert of the transaction's own insert revoked all AUTO_INCREMENT blocks

- **Found by:** A model that did not write the code, running GORM's `Save` after `Create` from several workers.
- **Symptom:** Transactions on disjoint rows got 1213, "a table definition changed": 103 of 603 attempts. 55885d9 does the same.
- **Cause:** The router looked for the row of an explicit value among the committed rows only. It missed the buffered insert, and took the value for one that another router might generate.
- **Fix:** A value that the transaction has already written under the same key is not observed again.
- **Test:** `TestEngine/ExplicitValuesKeepBlocks` in `sqlengine`.
