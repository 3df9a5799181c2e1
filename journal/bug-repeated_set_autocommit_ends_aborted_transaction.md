# A repeated SET autocommit ends a skipped transaction (open)

**Found by** a model that did not write the code, in 3 of 6,190 random sessions. 55885d9 has it too.

**Symptom.** With autocommit off, `COMMIT; SET autocommit = 1; BEGIN` gets 1213. After a queued `SET autocommit = 1`, the next writes commit alone despite `ROLLBACK`.

**Cause.** The session still has autocommit off, so it takes the second `SET` for the change that ends a transaction.

**Fix.** Not tried yet. The session could keep the transaction aborted while it knows that the [skipped statements](bug-skipped_begin_commits_writes_alone.md) had turned autocommit on.

**Test.** `TestFailedTransactionStoresNothing/repeated_SET_autocommit` in `test/clients`, as a known issue.
