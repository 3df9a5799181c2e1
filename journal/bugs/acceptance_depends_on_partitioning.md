# A small range gets 1197 under one partitioning, and succeeds under another

**Open.**

**Found by** a model that did not write the code, by running one statement on differently partitioned tables.

**Symptom.** `DELETE FROM items WHERE seller_id = 1 AND order_id < 10` gets 1197 for a seller of 260,000 orders, if `order_id` is hashed with 64 bits. Nothing is applied.

**Cause.** Such a range visits one hash vector for each order, and so does its validation, during which the partition applies nothing else. The limit of 250,000 keys bounds that pause.

**Fix.** None was built. Not counting those vectors would only move the error to the stores' own limit, and lengthen the pause. Not validating the range would give up
serializability. A fix needs a commit that validates a range by the partition's log of changes, which today only leaders keep.

**Test.** `TestValidation/SmallStatements` in `internal/sql/sqlengine`, as a known issue.
