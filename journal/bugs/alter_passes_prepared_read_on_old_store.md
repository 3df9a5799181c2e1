# A schema change passes a prepared read on an old store

- **Found by:** A model that did not write the code, trying the [fence of `ALTER TABLE`](alter_passes_prepared_transaction.md) with stores of 55885d9.
- **Symptom:** A transaction read a price, and committed a payment with it after the column had been replaced: 18 of 18 times, and 0 of 9 with upgraded stores.
- **Cause:** An old store ignores `checks_table_locks`, and its scan waits only for prepared writes.
- **Fix:** None was tried. The fault ends with the upgrade of the stores.
- **Test:** `TestColumnChangeDecidesPreparedReadsOnOldStores` in `controller`, as a known issue. It clears the field in each request.
