# LOAD DATA got error 1412 beside an online ALTER TABLE

- **Found by:** A model that did not write the code, adding an index during a load.
- **Cause:** The file cannot be read again, so every new version of the table ended the load with 1412.
- **Fix:** A batch is repeated with the new version if the columns are the same. A load that has committed nothing gets 1213. If the columns change after a committed batch, the error remains 1412 with the count of loaded records, because 1213 would make a client load them again.
- **Test:** `TestAlter/BatchedLoadContinues` and `TestAlter/UncommittedLoadIsRetryable` in `sqlengine`.
