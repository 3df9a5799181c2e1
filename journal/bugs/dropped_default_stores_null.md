# An INSERT stores NULL after DROP DEFAULT

- **Found by:** A model that did not write the code, running Django's migrations here and on MySQL 8.4.
- **Symptom:** After `DROP DEFAULT` on a nullable column, an `INSERT` without it succeeds. MySQL gives 1364.
- **Cause:** The catalog cannot tell no default from `DEFAULT NULL`.
- **Failed attempt:** A catalog field that made such an `INSERT` get 1364 was undone. Another model showed that it also refused `LOAD DATA LOCAL` and `INSERT IGNORE`, which store NULL in MySQL and in earlier releases.
- **Fix:** The same field, from cluster version 3 on. `LOAD DATA LOCAL` stores NULL, and so does `INSERT IGNORE`, with warning 1364. An assignment `n = DEFAULT` gets 1364 also under `IGNORE`, where MySQL stores zero.
- **Cost:** One field of the column definition. A default that was dropped below version 3 remains `DEFAULT NULL`, as `SHOW CREATE TABLE` reports.
- **Test:** `column_defaults.sql` in `test/conformance`.
