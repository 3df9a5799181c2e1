# A rolling restart lost row locks

- **Found by:** A model that did not write the code, with a script on processes.
- **Symptom:** After SIGTERM of a store, `SKIP LOCKED` returned rows that another transaction had locked, which then got 1213.
- **Cause:** A new leader fetches the locks at its first request, and the old one had exited by then.
- **Fix:** The stopping store waits until it has no lock. Each lock's next renewal reaches the new leader and makes it fetch, so no new message is needed.
- **Cost:** A stop takes 0.2 s longer, and at most 1.7 s with locks that nobody renews.
- **Test:** `TestDrainWaitsUntilRowLocksAreExportedOrExpired` in `store`.
