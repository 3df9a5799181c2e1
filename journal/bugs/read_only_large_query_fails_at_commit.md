# A read-only transaction of one large query got 1197 at `COMMIT`

**Found by** a model that did not write the code, with a checker of recorded client histories.

**Symptom.** The first query of a `READ ONLY` transaction scanned over 250,000 keys and returned its rows. `COMMIT` then failed.

**Cause.** `Commit` checked the size limits before it asked whether the reads were already validated. The limits bound the work of a commit, and this one has none.

**Fix.** It applies them only if the transaction is not serialized at its query. If a later read has changed, the commit would have to repeat the scan, so the error is still 1197.

**Cost.** A transaction above the limits asks the partitions of its other reads once before it fails.

**Tests.** `TestReadOnlyTransactionCommitsQueryAboveScanLimit`, `TestWritesOnTableAboveTransactionLimits`.
