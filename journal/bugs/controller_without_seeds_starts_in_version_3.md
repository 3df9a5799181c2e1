# A controller without an answering seed started in a running cluster of version 3

- **Found by:** A model that did not write the code, by trying the new binary on each node at each stage of an upgrade from eff73624 to 088bac11.
- **Symptom:** The controllers ran 088bac11, and the stores eff73624. A controller whose `--join` named only itself started on the new binary and raised its directory's format, so 088bac11 could not start there again.
  As the leader, it would have raised the version and barred every store.
- **Cause:** Without an answer from a seed, it looked only for clients below 088bac11. Stores need not contact a follower, and the other controllers passed.
- **Fix:** If no seed answers and the directory says that the cluster is below version 4, a client of 088bac11 stops the start too.
- **Cost:** Such a controller that was stopped before it learned of version 4 must run 088bac11 once more.
- **Test:** `TestControllerWithoutSeedsChecksItsClients` in `cmd/hotsplit`.
