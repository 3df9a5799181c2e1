# Suspected faults in archives, restores and the runtime

Models that did not write the code raised these at 088bac11 or later, by reading or after seeing them once. The table has those that could lose data, answer wrongly, crash or hang.

| Suspicion | Result |
|---|---|
| A collector's read-ahead clears `IsRolledBack` | Shown in a unit test and [fixed](bugs/early_read_clears_rollback_mark.md) |
| A consumer catches up slowly while no store answers | Shown and [fixed](bugs/consumer_catches_up_slowly_without_stores.md) |
| `EMFILE` ends a store | Shown and [fixed](bugs/store_exceeds_open_file_limit.md) |
| `check-stop` misses a cut between followers | Shown in a unit test and [fixed](bugs/check_stop_misses_cut_between_followers.md) |
| A restore keeps the target's users if the backup stores none | Not shown: a later user was dropped. The first router stores root, so only a cluster that never had a router stores none |
| Nothing is restorable from squashfs | Shown on procfs and [fixed](bugs/archive_unreadable_without_fsync.md) |
| Repeated commits of over 32 MiB raise the feed's lag without bound | Not shown: 12 consecutive deletions of 40 MB each, on one store and 3 shared CPUs, gave at most 2.3 s, and 0.3 s at the end |
| `restore --value` of a `BIT` column; a foreign key to a table that is being restored | Fixed earlier: [value](bugs/restore_value_of_bit_column.md), [key](bugs/foreign_key_to_table_in_restore.md) |
| An epoch's number mixes two histories | [Fixed earlier](bugs/restore_prefers_epoch_of_discarded_history.md) |
| A loss within a second of `AUTO_INCREMENT = n` restores the earlier counter | True, by reading. [That counter is above all restored rows](bugs/restore_fails_after_column_becomes_auto_increment.md), so no value repeats. [Left](archive-evidence.md#what-remains) |
| `settings` and `backup` misbehave beside eff73624 | Cannot happen: this release [does not run beside it](old-cluster-versions.md) |
| A dump fails while a table is being restored | Documented, and the dump exits with an error |
| A truncated body ends a restore; a directory marker; a 404 for `DELETE` | Fixed earlier, by reading `resumingReader` and `s3Bucket` |
| A proxy's 404 or a missing mount gives 1236 | Fixed earlier: [404](bugs/gateway_404_deletes_retained_segments.md), [mount](bugs/unmounted_archive_loses_changes.md) |
| A slow link completes no backup | [Fixed earlier](bugs/slow_upload_completes_no_backup.md) |
| A hung mount blocks `KILL` | True, by reading. [Left](archive-evidence.md#what-remains): the kernel's call cannot be interrupted |
| A temporary S3 token expires | True, by reading: the credentials come from the environment, and temporary ones are not documented. Requests then fail, which never counts as an absent object. Not run |
| A replica stops at `DB_ROW_ID`, emoji names or a check on an `AUTO_INCREMENT` column | [The names](bugs/replica_stops_at_names_from_dump.md) were fixed earlier, except after a restore or an import. The check now gets 3818 |
| Brief pauses mark most stores slow | [Limited to a third](slow-store-limit.md) |

These end in an error or cost speed, and were not run again: `GTID_SUBTRACT` gets 1305, a `DELETE` of 700 rows of 1 MB gets 3170, one Django test got 1213, `mydumper` fails beside a loop of
`DROP DATABASE`, a `--compact` dump of a self-referencing table does not load, `MOVE PARTITIONS` ignores `--copy-rate`, and an enlarged container gains no processor until a restart.
Nor were these: `binlog_expire_logs_seconds` is a constant, Rails' `schema.rb` omits `LOCAL` and `COVERING`, and a collector took five times the rows of a transaction, where the manual says four.
