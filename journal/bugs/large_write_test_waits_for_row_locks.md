# TestLargeWriteIsSerializable depended on the expiry of row locks

- **Found by:** A model that ran the package's tests on overloaded CPUs.
- **Symptom:** Once, the `UPDATE` in a hook of `BulkUpdateInEveryRound` got 1205.
- **Cause:** The test was wrong. The statement's search locked up to 10,000 of the rows that the hook then updated. That passed only if the hook also stalled the connection that
  carried the lock renewals, so that the locks expired after 1.5 s. On another connection they last, while the statement waits for the hook. The failed run had two
  leader moves. With `innodb_lock_wait_timeout = 1` for the hook's session, the old test failed in the same way on its first run, and the new one passed.
- **Fix:** The rows match only briefly before the search, so the watch reports them and the search locks none. The test counts the rounds without the range lock.
- **Test:** With `maxCatchUpRounds` ignored, the test fails through that count: 6 rounds, of at most 4.
