# An INSERT stores NULL after DROP DEFAULT

- **Found by:** A model that did not write the code, running Django's migrations here and on MySQL 8.4.
- **Symptom:** After `DROP DEFAULT` on a nullable column, an `INSERT` without it succeeds. MySQL gives 1364.
- **Cause:** The catalog cannot tell no default from `DEFAULT NULL`.
- **Failed attempt:** A catalog field that made such an `INSERT` get 1364 was undone. Another model showed that it also refused `LOAD DATA LOCAL` and `INSERT IGNORE`, which store NULL in MySQL and in earlier releases.
- **Test:** `TestInsertAfterDropDefault`, as a known issue.
