# A table in a group that was being purged stopped the feed

- **Found by:** A model that did not write the code, which dropped a group's last table, turned the archive on, and created a table there.
- **Symptom:** The feed stopped for good with "has not recorded those up to".
- **Cause:** The epoch started without waiting for groups that had no table. The purge's writes then put the partition's horizon above the `CREATE TABLE`.
- **Fix:** The epoch also waits for every named group that has partitions, unless one of them is lost.
- **Cost:** An unavailable partition of an empty group delays an epoch's start.
- **Test:** `TestEpochStartsOnlyOnceEmptyTableGroupsRecord` in `internal/tool/simulation`.
