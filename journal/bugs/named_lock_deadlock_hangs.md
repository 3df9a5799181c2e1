# A deadlock of GET_LOCK callers never ended

**Found by** a model that did not write the code, by reading the documented limits.

**Symptom.** Two sessions that each held a lock and asked for the other's waited for their timeouts, and with a negative timeout for ever. MySQL gives one of them error 3058.

**Cause.** A waiter polls the controller, which did not know what the waiter holds.

**Fix.** A poll that will be repeated names the session's other locks. The controller keeps that wait in memory, and refuses the poll that closes a cycle.
The last poll, a release or 2 s of silence ends the wait. A new leader learns the waits from the next polls, and an old one ignores the field.

**Failed attempt.** The first version left the wait of an interrupted statement in place for those 2 s. Another model, testing the fix, got a false 3058 from that. The statement now ends its wait.
A client that had just disconnected gave the same false error, so a cycle must now last for 4 s.

**What remains.** A cycle through a row lock ends with `innodb_lock_wait_timeout`, as in MySQL.

**Test.** `TestNamedLockDeadlockHasOneVictim` in `test/clients`.
