# During the upgrade, a READ ONLY transaction committed a joined list of two states

**Found by** a model that did not write the code, with writers that insert order n and set a product's counter to n, in a cluster of version 2 with one new router.

**Symptom.** 65 of 417 committed transactions saw a counter without its order. 55885d9 refuses those commits with 1213.

**Cause.** `COMMIT` trusted the validation of the first query. Before cluster version 3 there are no snapshots, so that covers only the listed keys, not their range.

**Fix.** A query of a transaction is validated by itself only from cluster version 3 on. Until then `COMMIT` validates it, as in 55885d9.

**Cost.** During the upgrade such transactions get 1213 as they did before it: in one run 370 did, and 175 committed, none with two states.

**Test.** `TestJoinedListOfTwoStatesDoesNotCommitDuringUpgrade` in `kvclient`.
