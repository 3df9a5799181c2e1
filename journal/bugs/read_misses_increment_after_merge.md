# After a merge, a read missed an acknowledged increment

Found by a model that did not write the code, by reading the lock horizon and then running real processes under constant splits and merges.

**Symptom.** A read by key returned the value before an acknowledged decrement. The row was correct later.

**Cause.** A retried read ignores the prepared transactions after its horizon, unless their batch of increments began before it. The horizon was the
latest time of a fragment. Two fragments of one transaction unite with the time of one, which can precede the other's batch. The read then ignored
a later member of that batch, which carried the committed row.

**Fix.** The horizon also covers the start of every batch. That changes no replicated state.

**Cost.** A refused read visits the partition's batches once.

**Test.** `TestReadWaitsForBatchOfUnitedFragment`.
