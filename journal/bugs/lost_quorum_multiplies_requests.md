# Requests for partitions without a quorum kept their stores down, and starved the other partitions

- **Found by:** The [run on 300 stores](../full-load.md#why-300-stores-failed).
- **Symptom:** 31 stores refused over 300,000 requests a second, and 78% of all failed requests had found no connection.
- **Cause:** Each request polled every replica until its timeout, since a refusal did not say that no election could succeed.
- **Fix and cost:** [Pacing by replica set, and a bound on the waiting requests](../quorum-loss.md).
- **Tests:** `TestLostQuorumsCostFewAttemptsAndConnections`, `TestLostQuorumPacesAttemptsAndHoldsFewRequests`, `TestOneStoreWithoutQuorumDelaysNoFailover`.
