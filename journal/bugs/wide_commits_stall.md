# Under hundreds of wide inserts, none succeeded for many seconds

- **Found by:** A model that did not write the code, with `test/knownissues/testdata/overload/wide_commits_stall.py`.
- **Symptom:** 75 inserts over 256 partitions succeeded in 45 s, and none for 11.9 s.
- **Cause:** Each router admitted all of them until one had timed out, and then widened its window by time alone. The stores spent their time on prepares that were aborted.
- **Fix, failed attempts and cost:** See [the decision](../overload-by-cost.md#wide-commits).
- **Tests:** That script, `TestOverloadByWideCommitsIsRefusedAtOnce` and `TestStalledCommitsRefuseNoOther`.
