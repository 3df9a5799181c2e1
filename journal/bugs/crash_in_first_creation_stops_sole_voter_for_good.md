# A crash in the first creation stopped a sole voter for good

**Found by** a model that did not write the code, by delaying the flush of a store's first replica, inserting a row, and killing the store.

**Symptom.** Every start exited with "the only copy has lost acknowledged writes", although no file was damaged.

**Cause.** The replica served before its records were flushed. A log with writes beside empty tables looks like a damaged `MANIFEST`.

**Fix.** A creation reserves the span, flushes, saves the checkpoint, and only then starts the replica. A disk that the previous release left in that state opens if it has no checkpoint
and its log is whole; the controller repeats the creation, which replays the log.

**Cost.** The first election of a new partition follows the flush instead of overlapping it.

**Tests.** `TestReplicaStartsOnlyAfterItsFlush` and `TestRepeatedCreationReplaysTheLogOfAnUnflushedReplica` in `store`.
