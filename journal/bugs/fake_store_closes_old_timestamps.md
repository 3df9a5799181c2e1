# The views' unit test failed on busy CPUs

- **Found by:** A model that did not write the code, which gave `TestListIsSnapshot` its default policy again. It had been limited to lists without views.
- **Symptom:** With 36 test processes on four CPUs, lists beside splits equalled a state from before their start: in 26 of 38 runs of that test, and 10 of 69 of `TestViewListIsSnapshot`.
- **Cause:** The fake store, not the product. A store raises a poll's timestamp to its own clock on arrival. The fake kept the sender's, so writes before the list passed for writes after the poll's arrival.
- **Fix:** The fake raises it too. No check has changed.
- **Test:** Those two, run in that way.
