# Columns of views had the query's spelling

- **Found by:** A model that did not write the code, by running drizzle-kit against both servers.
- **Symptom:** `SELECT table_name FROM information_schema.tables` was labelled `table_name`, so `drizzle-kit pull` silently omitted the primary key.
- **Cause:** MySQL labels a column of a merged view or derived table with that table's spelling, unless it has an alias.
- **Fix:** The same rule, for users' views too.
- **Failed attempt:** The rule at first applied inside a view's definition too, which renamed the columns of existing views. MySQL keeps their spelling. A second model found this by comparing both servers and the previous release.
- **Cost:** A program that relied on the query's spelling needs an alias.
- **Test:** `TestColumnLabelsMatchMySQL`.
