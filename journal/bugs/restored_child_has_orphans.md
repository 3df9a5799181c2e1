# A restored child table had orphans

**Found by** a model that did not write the code, by following the documented undo of `DROP TABLE` after a parent row had been deleted.

**Symptom.** The restore succeeded, and `hotsplit check` then reported a row without its parent. A renamed parent left a foreign key that refused every insert.

**Cause.** `restore --table` created the table with its foreign keys and without checks, as a whole restore does. But its parents are those of the present.
During the load, a parent's deletion also cascaded into, or was refused by, a table that nobody could see.

| Option | Verdict |
|---|---|
| Refuse the restore | The rows are what the user needs, and a busy parent has nearly always changed |
| Apply `ON DELETE CASCADE` to the orphans | It would delete rows on a guess: the parent may have been deleted by the same mistake |
| Add the keys after the publication | A killed restore could not be repeated, and would leave a usable table without them |
| Add and validate them before the publication (chosen) | A refused key is omitted, and the command fails with its clause |

**Cost.** One more scan of the table for each foreign key.

The same test found that `--value` restored no row, and succeeded, for a table that is partitioned by its hidden row id. That is now refused.

**Test.** `TestFailedRestoreChangesNothing` in `test/changefeed`.
