# A widening leaves stale generated values, or is refused under a generated key

- **Found by:** A model that did not write the code, which compared changes of type with MySQL.
- **Symptom:** After `INT UNSIGNED` became `BIGINT UNSIGNED`, a `COALESCE` with a signed value kept its integer result, not a decimal. A wider `VARCHAR` kept its truncated spaces. With rows, a wider `BIT` got 1235 if a key depended on it.
- **Cause:** The two widenings counted as harmless. A key column cannot be replaced, so it required an empty table.
- **Fix:** Both refill. A generated column on which a key depends stays, and a pending constraint compares each stored value with the result under the final types. Only a changed value, which needs a copy, gets 1235.
- **Failed attempts:** None.
- **Cost:** These widenings visit every row. A wider `VARCHAR` that depends on the time zone is not refilled, because its values would lose their writers' zones; MySQL keeps them too.
- **Tests:** `testdata/alter_rules.txt`, `TestWriteDuringAnAlterKeepsItsGeneratedKey`, `TestReplicaAppliesStatementsAlike`.
