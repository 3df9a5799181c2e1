# Suspected faults in SQL, snapshots, schema changes and dumps

Models that did not write the code raised these at 088bac11, by reading it or after seeing them once. The table has those that could lose data, answer wrongly, crash or hang.
"Not shown" means a run on processes that shared 4 CPUs.

| Suspicion | Result |
|---|---|
| An interrupted `GET_LOCK` leaves its lock held | Shown and [fixed](bugs/interrupted_get_lock_stays_held.md) |
| A correlated `EXISTS` with `LAST_HASH_BITS = 2` takes minutes | Not shown on 80,000 rows: under 0.4 s in autocommit, `READ ONLY` and a consistent snapshot. `AS OF` was not run. Its setup showed [another bug](bugs/empty_table_group_fails_snapshots.md) |
| So do `NOT IN` over 20,000 rows, and four `LEFT JOIN`ed tables with contradictory constants | Not shown with integer keys: 0.2 s each |
| Nested views of `XOR` chains never end | Not shown: the sixth view of 24,000 terms got 3170 in 0.3 s |
| Concurrent `ALTER`s give a parent and its child different `ENUM` labels | Not shown in 12 tries. The parent's change got 1235 each time |
| `ALTER ... RENAME TO p` passes a new key to `p` of another type | Not shown in 12 tries. In either order, the later statement got 3780 |
| `SHOW CLUSTER EVENTS` has invalid UTF-8 after a failed `ALTER TABLE` | Not shown for a duplicate of binary values, which the message escapes |
| Spilled hash joins exhaust the descriptors | Each keeps a file until its statement ends: 320 descriptors for 300 joins with `hotsplit_operator_memory = 1`. Not changed, and not run up to the limit |
| `markForReplay` takes the check of a unique entry that is being built | Cannot happen, by reading. An update reads an entry only if it changes that entry. `changesIndexEntries` then prevents the replay, and it includes unfinished indexes |
| A leader transfer on a slow disk loses row locks | Not run. By reading, `exportLocks` does give up. The commit validates locked reads, so the holder gets 1213, as after a crash |
| A fill that waits for a row lock stalls all other jobs | No longer, by reading: a step leaves its slot after `maxSlotTime` |
| New versions of a parent restart the validation of `ADD FOREIGN KEY` | No longer, by reading: `passCursor` outlasts the retries. A failover restarts it once |
| A panic in a rule crashes the controllers for good | No longer, by reading: a job's step recovers from a panic and reports it |
| A session's reset crashes the router | [Fixed earlier](bugs/drop_temporary_table_without_controllers_crashes_router.md) |
| Retained drops use up the job limit; an unanswered poll deletes a dropped table | Fixed earlier: [jobs](bugs/dropped_tables_block_all_ddl.md), [poll](bugs/unanswered_poll_deletes_dropped_table.md) |
| A delayed report sets timestamps back | [Fixed earlier](bugs/delayed_report_delays_timestamps.md) |
| A killed change of a counter is applied | [Fixed earlier](bugs/killed_counter_change_reported_as_not_applied.md) |
| Temporary tables fail snapshots; `DROP DATABASE` drops them | Fixed earlier: [snapshots](bugs/temporary_tables_fail_snapshots.md), [drop](bugs/drop_database_drops_temporary_table.md) |
| `CREATE TABLE ... SELECT` gets 1136 or 1048 | Fixed earlier: [1136](bugs/create_select_follows_altered_source.md), [1048](bugs/create_select_of_empty_aggregate_gets_1048.md) |
| A self-referencing `SET NULL` makes `DELETE` remove other rows | [Fixed earlier](bugs/delete_removes_detached_rows.md) |
| A batched load continues after `REVOKE` | [Fixed earlier](bugs/batched_load_continues_after_revoke.md) |
| Widening keeps stale generated values; `AUTO_INCREMENT` cannot be added beside writers | Fixed earlier: [values](bugs/widening-leaves-stale-generated-values.md), [counter](bugs/auto-increment-fails-beside-ascending-ids.md) |
| Definitions that MySQL refuses stop a replica | [Fixed earlier](bugs/released-dump-no-longer-loads.md), with [some left](bugs/replica_stops_at_valid_definitions.md) |
| `@@gtid_executed` misses a commit; mydumper lacks its position; updates with equal images | Fixed earlier: [GTIDs](bugs/gtid_executed_misses_commit.md), [position](bugs/mydumper_lacks_position.md), [images](bugs/generated_column_fill_sends_unchanged_rows.md) |

Not examined: a `TRUNCATE` behind a fill on full disks, a dropped table's lost partitions under `--history-retention`,
and one lost connection in 100,000 statements under `MAX_STATEMENT_TIME`.
