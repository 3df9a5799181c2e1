# A router with an old catalog denied rows while a key was being widened

- **Found by:** A model that did not write the code, from a reading of the `ALTER TABLE` job. On processes it paused one router, killed the stores, started `MODIFY id BIGINT`, killed the controllers and restarted the stores.
- **Symptom:** The other router acknowledged an insert of 5000000000, and the paused one then found no such row, for 3 of 3 keys. With the `ALTER TABLE` complete it found all.
- **Cause:** For a key that its type excludes, a router [asks only the first partition](stale_router_misses_widened_key.md) whether its version is current. The catalog had the wider type before any partition, and a router installs a definition only where it reads or writes.
- **Rejected:** Sending the final definition to the first partition before the others, or before the catalog, makes ordinary statements depend on that partition or on the controllers. Asking every partition makes each such lookup as expensive as a scan.
- **Fix:** From cluster version 3 on, every partition first gets a version with the old types and `is_widening_key`. A router with an earlier version is refused there. One with that version waits for the final definition if a condition has an excluded key, and serves other statements as before.
- **Cost:** Two more versions of the table: 123 ms instead of 61 ms for such an `ALTER TABLE` beside four writers (mean of 60, one run on a loaded machine; no request failed). While a partition is down the old type stays, and a condition with an excluded key gets 1213.
- **Tests:** `TestWidenedKeyIsPublishedOnlyAfterEveryPartitionRefusesTheOldVersion` in `controller`; `TestValidation/WideningKey` in `sqlengine`.
