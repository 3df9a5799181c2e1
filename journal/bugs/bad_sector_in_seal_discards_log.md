# A bad sector in a file without data cost the whole log

**Found by** a model that did not write the code, by reading the repair of [bad sectors](bad_sector_in_log_stops_store.md) and injecting `EIO` into a store's process.

**Symptom.** A store set its intact log aside because its seal was unreadable. The other store that had three acknowledged rows lost its disk, and the table was empty. A flipped bit in the seal lost nothing.

**Cause.** The repair took a read error in any file of the log or the tables for damage to all of it.

**Fix.** An unreadable seal or summary is removed and written again. With an unreadable `OPTIONS` file the salvage copies all replicas, as with a damaged one.

**Cost.** None.

**Tests.** `TestBadSectorInAFileWithoutDataCostsNoReplica` in `store`; `TestOpenScansSegmentsWithUnreadableSummaries` in `raftlog`.
