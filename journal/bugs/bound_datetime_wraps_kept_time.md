# A bound DATETIME altered the TIME that a conditional kept (partly fixed)

- **Found by:** A model that did not write the code, binding JavaScript `Date` values with mysql2 here and on MySQL 8.4.
- **Symptom:** `UPDATE t SET duration = COALESCE(duration, ?)` changed 30:00:00 to 06:00:00 and -01:00:00 to 23:00:00, and `opens = COALESCE(?, opens)` found no row. 55885d9 has the bug too.
- **Cause:** The branches were merged to `DATETIME`, which adds today's date to a `TIME`. MySQL gives the placeholder the type `TIME`.
- **Fix:** Conditionals, `LEAST` and `GREATEST` apply [`convertBoundDateTimes`](bound_datetime_misses_time_column.md) to their branches, unless a `DATE` is bound there too.
- **Cost:** Two forms that had matched MySQL no longer do. MySQL keeps the date in `IF(? IS NULL, opens, ?)`, and `opens > COALESCE(?, NULL, closes)` matched every row there. Both now use the bound time of day.
- **Open:** A placeholder inside an operation on only placeholders, as in `COALESCE(duration, COALESCE(?, ?))`, still makes the result a `DATETIME`. No fix was tried.
- **Tests:** `TestBoundDateTimeBesideTimeIsReadAsTime` in `test/clients`, and `TestNestedBoundDateTimeAltersKeptTime` as a known issue.
