# A failed commit kept its key reservations

- **Found by:** A model that did not write the code, reading it after seeing intervals of up to 0.52 s without a commit.
- **Symptom:** Prepares that read the rows of a failed commit were refused and retried for up to 500 ms. No result was wrong.
- **Cause:** `commitAttempt.finish` ends reservations only in the spans that the last attempt prepared, and none if that attempt was blocked.
- **Fix:** The router sends each written partition the abort resolution of a transaction id that nothing has prepared. That changes no state, and ends the reservation. A dead router's reservations expire as before.
- **Cost:** One background log entry in each written partition, for a commit that fails after being blocked for 500 ms.
- **Test:** `TestFailedCommitEndsItsReservation` in `controller`.
