# A wait for a row lock used up the time for retries

- **Found by:** A model that did not write the code, holding a lock for 3 s beside an autocommit write.
- **Symptom:** The write got 1213 after the holder's commit, if that changed other rows that it had read.
- **Cause:** `RunTransaction` set one deadline before its first attempt.
- **Fix:** Each attempt's waits for row locks extend that deadline, by at most `innodb_lock_wait_timeout` in total.
- **Cost:** A write that keeps waiting and conflicting gets its 1213 later.
- **Test:** `retry_after_long_wait.txt` in `test/rowlocks`.
