# Filling a generated column blocked unrelated rows

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Beside one idle row lock, half of the updates of other rows waited.
- **Cause:** A batch kept up to 256 locks while it waited for one. It also kept its slot of the pacer, and repeated a full disk without end.
- **Fix:** A batch skips locked rows, which are then filled singly. A step leaves its slot after 2 s. A full disk reverts the statement.
- **Test:** `TestFillHoldsNoLockWhileItWaitsForOne` and `TestFillOnFullDisksRevertsItsAlter` in `controller`, and `TestWaitingStepLeavesItsSlot` in `backfill`.
