# After error 1205 on a read-back, a waiting decrement took the reserved unit

**Found** by a model that did not write the code, which queued a third decrement behind [a read that times out](lock_timeout_releases_earlier_lock.md).

**Symptom.** Three decrements of a stock of 2 reported success, and one `COMMIT` got 1213. Nothing was oversold.

**Cause.** The router withdrew its wait, and restored the increment lock with a second request. The leader granted the waiter in between.

**Fix.** The withdrawal carries the increment, which the leader restores first. A store of an earlier release ignores that, and the second request remains for it.

**Test.** `decrement_timeout_queue.txt` in `test/rowlocks`.
