# Error 1062 removed the check of a subquery of LOAD DATA

- **Found by:** A model that did not write the code, trying the rule for the sources of an `INSERT` on other writes.
- **Symptom:** Under `READ COMMITTED`, `LOAD DATA ... SET n = (SELECT COUNT(*) ...)` committed a count of 0 after error 1062 had shown a row.
- **Cause:** Only `INSERT` and `REPLACE` called `markSourceTables`.
- **Fix:** `LOAD DATA` calls it too. A subquery on the target itself keeps the documented exception, which a conditional insert needs.
- **Test:** `TestLoadSubqueryStaysCheckedAfterADuplicate` in `sqlengine`.
