# A leader's short pause let a write pass a row lock

- **Found by:** A model that did not write the code, reading [the change](../election-waits.md) and pausing a leader for 300 ms under `FOR UPDATE`. No released version has this bug.
- **Symptom:** An autocommit `UPDATE` changed the locked row, and the holder's `COMMIT` got 1213, although the leader had not changed.
- **Cause:** After 200 ms the router sends a copy to a follower, which now holds it. The leader's `ROW_LOCKED` found that copy unanswered, so the write counted as ambiguous, and its repetition ignored locks.
- **Fix:** A refusal that the partition does not record is not final while a follower may still be holding a copy. The router repeats the request to the leader until the follower has answered, or is 200 ms overdue.
- **Cost:** Such a write joins the lock's queue up to 0.7 s later.
- **A lead that did not hold:** a blocking route lookup also backdated an attempt. No write can meet that: `WriteOnce` looks the route up first, and the map never loses a key.
  The first attempt of a read or a lock request could, and then marked its store as late. The time is now read after the lookup (`TestRouteLookupIsNoPartOfTheFirstRoundTrip`).
- **Test:** `TestCopyWaitingAtFollowerDoesNotMakeWriteIgnoreLocks`.
