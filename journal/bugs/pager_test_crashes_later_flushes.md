# The pager's test could crash a later test of the store

- **Found by:** A model that did not write the code, by repeating the new tests.
- **Symptom:** With `-count 2`: `fatal error: send on synctest channel from outside bubble`.
- **Cause:** The test flushed a memtable inside a `synctest` bubble. Pebble keeps the channels of its table writers in a global pool, so any flush before the next two garbage collections could get one.
- **Fix:** The test calls the pager's step directly, without a bubble.
- **Test:** `TestMemTablePagesArePopulatedOnceAndBeforeTheirUse` with `-count 2`.
