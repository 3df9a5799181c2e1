# An overload by bulk inserts ended in 1180, and failed other sellers' writes

- **Found by:** A model that did not write the code, with `test/knownissues/testdata/overload/bulk_insert_overload_ends_in_1180.py`.
- **Symptom:** At three times the capacity, 1% of it was served, over half of the inserts got 1180, and so did half of the single-row writes.
- **Cause:** Stores admitted writes by count and bytes, so they proposed many seconds of work. The routers' limiters then refused small writes for the unanswered bulk ones.
- **Fix, failed attempts and cost:** See [the decision](../overload-by-cost.md#bulk-writes).
- **Tests:** That script, `TestThroughputGateRefusesOverloadAtOnce` and `TestUnansweredBulkWritesRefuseNoSmallRequest`.
