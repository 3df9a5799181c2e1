# A statement that DDL restarted kept state of its failed attempt, or lost its deadline

- **Found by:** A model that did not write the code, running `ALTER TABLE ... ADD COLUMN` during slow queries (1 and 2). The model that fixed them found 3 and 4 by listing the state that an attempt changes.
- **Symptoms:**
  1. The only query of a `READ ONLY` transaction showed half of another transaction, and `COMMIT` got 1213. 55885d9 does the same.
  2. With `max_execution_time = 2000` and three `ADD COLUMN`s, a `SELECT` returned after 6.0 s. 55885d9 does the same.
  3. `SELECT @total + 1 ... INTO @total` added 2.
  4. The only `UPDATE` under `LOCK TABLES` got 1235.
- **Causes:** `retryWithNewerCatalog` repeats a statement, and:
  1. The failed attempt's reads stayed, so the next one was no first query and ran unvalidated. The table was also newer than the catalog at `START TRANSACTION`, which made `COMMIT` validate again.
  2. Each attempt started its own timer, as did the engine after an attempt of the plan cache.
  3. The variables were assigned at the first row, before a later read was refused.
  4. `admitUnderLock` counted each attempt as a statement.
- **Fixes:**
  1. `RunReadOnlyQuery` forgets the reads of a first query that fails with `ErrStaleSchema`, and takes the catalog at the start of the first query.
  2. One deadline, counted from `StartStatement`, covers all attempts and the waits between them.
  3. The variables are assigned when the query has ended, unless it is to be repeated.
  4. The lock's state is restored before each repetition.
- **Test:** `TestStatementRestart` in `sqlengine`.
- **Cost:** Not measured. No request is added.
