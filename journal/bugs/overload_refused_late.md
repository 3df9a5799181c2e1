# A router without CPU time refused after seconds

- **Found by:** A model that did not write the code, with `test/knownissues/testdata/overload/overload_refused_late.py`.
- **Symptom:** At three times its capacity it answered after 2.7 s in the median, and failed 79% of the plain reads.
- **Cause:** Nothing shed for the router's own CPU. It took the replies that it had not yet read for congestion at the stores.
- **Fix, failed attempts and cost:** See [the decision](../overload-by-cost.md#a-routers-cpu).
- **Tests:** That script, `TestShedderRefusesTheFrequentClassAtOnce` and `TestShedderAdmitsTheBacklogOfABurstOrAPause`.
