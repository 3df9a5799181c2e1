# The feed sends updates with equal images

- **Found by:** A model that did not write the code, by reading `mysqlbinlog`'s output.
- **Symptom:** Adding a generated column sent an `UPDATE` of each row. So did a `REPLACE` of an unchanged row after `ADD COLUMN`.
- **Cause:** Stores compare encoded rows, which can differ in a pending, added or dropped column.
- **Fix:** The collector marks a change whose visible columns are equal. Routers skip it, and a commit with no other change gets no GTID.
- **Failed attempts:** None. Dropping those changes from the segment was rejected by reading: a restore needs the filled values.
- **Cost:** Cluster version 5. The collector decodes both rows of each update.
- **Tests:** `TestFeedOmitsUpdatesWithEqualImages`.
