# A CHECK on a generated column prevented changes of type

- **Found by:** A model that did not write the code, comparing 38 scripts with MySQL 8.4 and with a replica.
- **Symptom:** `CHAR` to `VARCHAR` got 1235. In an empty table a change got 1829, or stopped a replica with 3108. A column that was dropped and added under a `CHECK` stopped it with 3959. A generated `BIT` that became `BIGINT` kept its old values.
- **Cause:** A generated column in a `CHECK` was not replaced, although its inputs were, and a referenced one was. The replica's statements compared constraints only by their text.
- **Fix:** The `CHECK` moves to the new column and is validated again, also on a replica. If one outdated column is in a key, none is replaced.
- **Still refused:** Such a change in a table with rows, if the generated column is in the primary key or a foreign key.
- **Test:** `alter_rules.txt` in `sqlengine`, and `TestReplicaFollowsReplacedGeneratedColumns` in `changefeed`.
