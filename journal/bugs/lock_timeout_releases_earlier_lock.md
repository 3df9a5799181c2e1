# Error 1205 released the lock of an earlier statement

**Found by** a model that did not write the code, by reading a decrement back beside another one.

**Symptom.** After the timeout, a `DELETE` of the row succeeded, and the holder got 1213 at `COMMIT`.

**Cause.** An upgrade gives its increment lock up, so that two upgrades do not deadlock, and nothing took it again.

**Fix.** A wait that ends without a rollback restores the increment lock before the statement returns.

**Test.** `test/rowlocks/testdata/hotsplit/decrement_timeout.txt`.
