# A failed commit keeps its key reservations

**Open.**

- **Found by:** A model that did not write the code, reading it after seeing intervals of up to 0.52 s without a commit.
- **Symptom:** Prepares that read the rows of a failed commit are refused and retried for up to 500 ms. No result is wrong.
- **Cause:** `commitAttempt.finish` ends reservations only in the spans that the last attempt prepared, and none if that attempt was blocked.
- **Fix:** None was tried. The router could send a resolution to every partition that an attempt has reserved.
- **Test:** `TestFailedCommitEndsItsReservation` in `controller`, as a known issue.
