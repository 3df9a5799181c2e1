# An insert that was rolled back to a savepoint left no check

**Found by** the model that fixed the other gaps in validation, by reading the code; it was not seen on a cluster.

**Symptom.** A transaction could learn from an `INSERT` that a key was absent, roll back to a savepoint, read the effects of another transaction that inserted the key, and commit.
That needs a lost lock, or more than 10,000 locks.

**Cause.** Only the insert itself checked the absence of its key.

**Fix.** `ROLLBACK TO SAVEPOINT` records such keys as read.

**Test.** `TestUndoneInsertIsValidated` in `internal/kv/kvclient`.
