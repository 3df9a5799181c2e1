# The only loaded store of equally distant ones was marked slow

- **Found by:** A model that did not write the code, with round trips of 60 ms and load on one seller.
- **Symptom:** The seller's leader handed over, and then each successor. It did not recur in our one run before this fix, but does in the model.
- **Cause:** Only suspects were probed, and a store without requests counted as never late.
- **Fix:** Two other stores are probed too, in different zones. A store with few requests counts as late as the best probed one.
- **Cost:** Up to 500 more probes a second while a store is a suspect.
- **Test:** `TestOnlyLoadedStoreIsSlowOnlyIfIdleOnesAreFaster`.
