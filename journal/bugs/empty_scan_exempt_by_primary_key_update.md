# A change of a primary key exempted an empty scan from validation

- **Found by:** A model that did not write the code, comparing random `READ COMMITTED` transactions with replays in MySQL 8.4.
- **Symptom:** 19 of 2,200 histories committed although a row had entered the range of an earlier write, also at 55885d9. MySQL's `READ COMMITTED` commits them too.
- **Cause:** The change is a delete and an insert, whose locks are taken together. The row's own unique entry counted as a duplicate.
- **Fix:** A stored row exempts a scan only if the mutations end with error 1062.
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
