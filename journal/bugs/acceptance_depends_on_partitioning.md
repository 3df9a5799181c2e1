# A small range gets 1197 under one partitioning, and succeeds under another

**Open** for explicit transactions and joined writes.

**Found by** a model that did not write the code, by running one statement on differently partitioned tables.

**Symptom.** `DELETE FROM items WHERE seller_id = 1 AND order_id < 10` gets 1197 for a seller of 260,000 orders, if `order_id` is hashed with 64 bits. Nothing is applied.

**Cause.** Such a range visits one hash vector for each order, and so does its validation, during which the partition applies nothing else. The limit of 250,000 keys bounds that pause.

**Fix in autocommit.** A write of one table whose bounded range is scattered now searches like one with a `LIMIT`: above 250,000 keys it locks its rows, and a [watch](../large-writes.md#watches) proves the absence of others.
It stays serializable. It searches twice, and holds the range's writers during its commit. It also passes where the range itself has too many keys but few match.

**What remains.** A watch ends with a lock on the range, which a transaction would have to keep until its `COMMIT`. Not counting those vectors would only move the error to the stores' own limit, and lengthen the pause. Not validating the range would give up
serializability. A fix needs a commit that validates a range by the partition's log of changes, which today only leaders keep.

**Test.** `TestValidation/SmallStatements` in `internal/sql/sqlengine`, as a known issue.
