# An index build did not finish beside multi-partition writes

- **Found by:** A model that did not write the code, running `CREATE INDEX` on 3,000 rows while 16 clients each updated 4 of their own rows per statement.
- **Symptom:** Local and global builds ended only when the writes stopped. No data was wrong.
- **Cause:** One prepared write refused a whole page or batch of up to 1,024 rows, and the retry had the same size. Under load there always was one.
- **Fix, local:** With `ends_before_lock`, from cluster version 3, a page ends before the first stored row that has a prepared write. It passes a prepared
  insert whose fragment writes an entry of the index under the same hash vector. Any other prepared insert still refuses it.
- **Fix, global:** A batch that locks have refused twice counts as a conflict, so it is read again and halved.
- **Failed attempts:** Ending the page at every prepared write did not finish in 20 s beside steady appends to six partition keys.
  Halving without reading again did not finish in 20 s beside updates of the indexed column.
- **Result:** Beside updates, inserts and deletes, hot rows, or appends, six local builds took 0.2 to 2.2 s and six global ones 1.0 to 8.2 s.
- **Not changed:** A purge visits only keys that no new transaction can write. The row checks of `ALTER TABLE` are reads, which ignore locks after their horizon.
- **Tests:** `TestBackfillFinishesDuringPreparedWrites` in `kvclient`.
- **A hot row:** A local build still needed a moment at which each stored row had no prepared write, because a fragment does not record its table version.
  Beside four clients that each kept updating 500 of 6,000 rows, another model measured 42 s for a local build and 78 s for a global one.
  From cluster version 4 the build first fences the table, as a rename does. Every remaining fragment then maintains the index, and a page passes its rows.
  It waits only where the fragment changes the key of a missing entry, which one commit ends. `TestBackfillPassesContinuouslyPreparedRow` prepares a write before each step.
  Those durations were not measured again, and global builds are unchanged.
