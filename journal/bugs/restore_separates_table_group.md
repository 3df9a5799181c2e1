# A restore put the tables of one group into different groups

**Found by** a model that did not write the code, by comparing `SHOW TABLEGROUP` before and after a restore.

**Symptom.** Tables that had joined the group which `CREATE TABLE` made for another one each got their own. An empty group lost its `LAST_HASH_BITS`.

**Cause.** The restore took every implicit group to have one table. The width of an empty group was only in the controller's own records.

**Fix.** Later tables join the group that the first one got. The catalog holds the requested width, for groups that this release creates.

**Test.** `TestRestoreKeepsTableGroups` in `controller`.
