# Suspected wrong answers

Models that did not write the code raised these at 55885d9. Each was run on processes of c930540, and the first eight also on MySQL 8.4.2.
The `.sql` files are in `test/conformance/testdata`.

| Suspicion | Result | Test |
|---|---|---|
| An unlisted column of a row alias writes NULL | 1054 in both; [fixed earlier](bugs/upsert_subquery_stores_null.md) | `insert_subqueries.sql` |
| `LOAD DATA (id, @x, @x)` takes the first field | The last in both | `load_data.sql` |
| `date IN (SELECT integer)`, `varchar IN (SELECT date)` | The first matched. The second [matches only some of MySQL's plans](bugs/in_subquery_differs_from_equality.md) | `date_subqueries.sql`, `TestStringWithTimeInSubqueryOfDates` |
| A repeated hour in a derived table | [Differs](bugs/repeated_hour_keeps_instants.md) | `TestCopiedTimestampsOfRepeatedHour` |
| A `TIMESTAMP` default in parentheses keeps the zone of `CREATE TABLE` | The inserting session's zone in both; [fixed earlier](bugs/value_converted_twice.md) | `column_defaults.sql` |
| `GROUP_CONCAT(DISTINCT x)` is unsorted | Sorted in both; [fixed earlier](bugs/small_sql_differences.md) | `derived_order.sql` |
| The default of `group_concat_max_len` | [Differs](bugs/group_concat_default_is_longer.md) | `TestDefaultLengthOfGroupConcat` |
| `REAL` under `ANSI` | `FLOAT` in both; [fixed earlier](bugs/small_sql_differences.md) | `ansi_mode.sql` |
| A range `DELETE` gets 1197 under one partitioning | Shown on 260,000 rows; [open](bugs/acceptance_depends_on_partitioning.md) | `TestValidation/SmallStatements` |
| Queries get 1412 during an `ALTER TABLE` | No error in 650 queries beside 298 changes; [fixed earlier](bugs/query_gets_1412_during_alter.md) | `TestAlter/QueryIsPlannedAgain` |
| A duplicate item gives 1213 at `COMMIT` | 1062 at the `INSERT` in 1,000 of 1,000 sequential tries, which do not force the race; [fixed earlier](bugs/insert_misses_committing_child.md) | `TestOnlyUnwrittenKeysAreReadDuringCommit` |
| `NOWAIT` and `SKIP LOCKED` wait after an increment | Five forms gave 3572 or skipped the row, within 26 ms; [fixed earlier](bugs/skip_locked_locks_too_much.md) | `decrement_nowait.txt` |
