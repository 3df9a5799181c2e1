# An oversized partition was never repaired

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** 60 s after a store failed it still voted, and 463 splits had been started and cancelled.
- **Cause:** The planner cancelled the size scan for a demotion, but in the next round the split came first again.
- **Fix:** Demotions are the first step of a round, and repairs precede size splits. A scan is not cancelled while the demotion is in its backoff. The first attempt let a hot split cancel the demotion of the same round; the property test found that.
- **Cost:** Beside an absent store, a hot split waits for one demotion.
- **Test:** `TestOversizedPartitionIsRepairedDespiteItsScan`.
