# Prepared ranges stalled a bulk commit

Found by a model that did not write the code, which overlapped large transactions on real processes.

**Symptom.** While a transaction with 40,000 read ranges was prepared, commits of 60,000 other rows stopped the partition for 20 s.

**Cause.** Apply compared each written key with each prepared range. In the other order, it compared each range with each prepared key under the same hash vectors.

**Fix.** Each fragment's ranges are in a search tree of bounds (`rangeIndex`), and a range searches the sorted writes for its bounds under each hash vector.
Both give the same answers as before, so they need no cluster version.

**Cost.** About 200 bytes of memory for each prepared range, and twice that for a range of a secondary index.

**Tests.** `TestManyRangesAndManyWritesDoNotMultiply`, `TestRangeSearchesMatchDefinition`.
