# One flipped bit in a fresh MANIFEST made a replica diverge

**Found by** a model that did not write the code, which restarted a store, killed it before its next flush and flipped the last bit of its MANIFEST.

**Symptom.** The store started without a message. When it led, clients read old values and missed rows, in 5 of 5 runs.

**Cause.** An invalid last record passed as a torn write. A new MANIFEST has two: the list of files, and an edit with the last sequence number. Without the second,
Pebble keeps the files and reuses their sequence numbers, so old values hide newer ones.

**Fix.** Pebble syncs both records before it uses a MANIFEST, so table files with fewer than two valid records are damage. The store copies its replicas from their peers,
and a sole copy refuses to start. The loss of a later last record gives an earlier state, which the log continues or the existing checks refuse.

**Test.** `TestManifestWithoutItsSecondRecordIsDamage` in `store`.
