# A stale router wrote into a dropped or truncated table

**Found by** a model that did not write the code, by cutting off a router with two of a partition's stores, and by pausing a router during `TRUNCATE`.

**Symptom.** Inserts were acknowledged after the name denoted a new table, and were lost.

**Cause.** The catalog changed first. The partitions were told afterwards, and only for 20 s.

**Fix.** The job tries the change on a draft, saves it as pending, fences the tables, and changes the catalog last. Changes of the same table, name or
database wait. That widened an old race: a `DROP` that waited behind a `RENAME` dropped the renamed table, and `DROP TABLE IF EXISTS` behind a
`TRUNCATE` dropped nothing. So a request carries the expected name, and the router resolves it again.

An older controller would take a pending job for finished, and leave the table fenced. So below cluster version 3 the catalog still changes first, and
the job reserves the name until the fence is complete. Unfinished jobs of older controllers end the same way. `TRUNCATE` cannot use that order; see
[its bug](truncate_visible_before_fence_during_upgrade.md).

**Cost.** Two writes and a read for each partition instead of one write. Statements on the table wait meanwhile, and get 1213 after 1.5 s. While one partition
is unavailable, the whole table is, until the change ends.

**Tests.** `TestNameIsNotReusedWhileAPartitionAcceptsTheOldTable` and `TestChangesWaitForTheNamesOfARunningFence` in `controller`; `TestFence` in `sqlengine`.
