# A new view stayed stuck beside a dead router's lock

- **Found by:** CI, once, in `TestRelayedListResolvesExpiredLocks`.
- **Symptom:** The list got error 1213 after about 4.5 s, and so did the next ones. With repeated pauses of the test process of up to 0.4 or 0.8 s, 16 of 594 runs failed.
- **Cause:** The pause ended the idle view, so the list started a new one beside the lock. A prepared write kept the view below its first load until the hybrid clock had advanced by 250 ms,
  and `passStarvedLists` keeps the lists of a view that waits for a load. The model store's clock is logical, so that never happened. A real one stands still too while it is ahead of the wall time.
  With running clocks the delay was 250 ms, so this does not explain the collapse of varied lists at 60,000 requests/s.
- **Fix:** The view also measures a prepared write's age on its monotonic clock.
- **Tests:** `TestNewViewOutlastsExpiredLock` needs no pause, and hangs without the fix. The first test is strict again.
