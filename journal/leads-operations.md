# Suspected faults in upgrades, limits and the operator's commands

Models that did not write the code raised these by reading it, or saw them once. Each was tried on processes that shared 4 CPUs, unless its row names an earlier fix.

| Suspicion | Result |
|---|---|
| An upgrade activates a subnet account | Shown and [fixed](bugs/upgrade_activates_subnet_account.md) |
| After an upgrade from f897b38, a constant outside a column's character set gives 1267, and a default that truncates gives 1292 | Both shown. They follow MySQL and lose nothing, so the changelog now lists them |
| Old routers cannot read `mysql.user` | [Fixed earlier](bugs/old_router_cannot_read_accounts_table.md) |
| A restore loses `LAST_HASH_BITS` of an empty group | Not shown: a table in the restored group had its 20 bits |
| `EDQUOT`, or a full disk during a MANIFEST write or a start, ends a store | [Fixed earlier](bugs/store_cannot_start_on_full_disk.md). Its slow stop was shown and [fixed](bugs/full_store_stops_with_error.md) |
| `PARTITIONS 65536` on three stores | Shown and [now refused](bugs/many_partitions_stop_stores.md) |
| A packet header reserves memory without a timeout | Shown and [fixed](bugs/header_reserves_memory.md) |
| Validation is limited by keys, not bytes | [Fixed earlier](bugs/apply_memory_unbounded.md) by the read budget |
| A `LEFT JOIN` leads to a cross product | Shown and [fixed](bugs/left_join_plans_cross_product.md) |
| Lock waiters get 1213 during many splits, merges and moves | Not shown: 33,553 transactions of 24 clients on 3 rows had no error. The runs reached only 20 changes a second, where the report had 34 |
| `hotsplit check` reports false findings beside DDL | Not shown in 25 checks beside 732 statements that dropped, truncated, renamed and rebuilt tables and indexes |
| Backups fail under faults | Not shown in 25 beside that DDL, nor in 10 under saturation with a paused, slow or killed store, or a killed controller |
| Requests take over 2 s under one fault | [Shown for lists on saturated stores](bugs/list_outlasts_timeout.md), and open. Not shown with five replicas and a seller of 200,000 orders of 1.5 KB that was not spread: a step at 4,000 requests/s, a pause and a kill failed no request, and the longest took 1.34 s. A voter that lags by gigabytes was not tried |
| Wide commits collapse | Shown and [fixed](bugs/wide_commits_collapse.md) |
| A stopping router gives 1317 | [Fixed](bugs/sigterm_gives_1317.md) |
| Unchecked privileges; dropped columns in backups | Fixed earlier: [privileges](bugs/unchecked_privileges.md), [backups](bugs/dropped_column_in_backup.md) |
| `FLUSH_TABLES` cannot be granted | True of all dynamic privileges. `RELOAD` permits the same statements and no others, and the error now says so |
| DDL gets 1180 with one controller down and most of the stores that it knew dead | [Left](bugs/stores_replaced_at_new_addresses_block_ddl.md). If the dead stores and that controller return beside one old disk, they are a read quorum without the change. Nothing but `store remove` tells a dead store from a cut-off one |

## Moves and repairs

Found by a model that did not write the code, by reading. None was shown on real processes.

| Lead | Result |
|---|---|
| A drain promotes an inherited learner into another voter's zone | Reproduced and fixed: `TestDrainPromotesNoLearnerOfAnotherZone` |
| A hot split waits for a size scan, for up to 10 minutes | Reproduced and fixed: `TestHotSplitCancelsASizeScan` |
| Of two learners, the one that has caught up clears the other's throttle | Reproduced and fixed: `TestCaughtUpLearnerKeepsTheThrottleOfAnother` |
| A group's copies stay urgent after an urgent move | The urgency now ends 5 s after the move's last poll. It has no test |
| A low `--copy-rate` leaves over 15 s between chunks | A paced chunk now has at most a second of the rate, so that happens only below 70 KiB/s. It has no test |
| A copy from before a split continues for 35 s | Left: `pullAbandonTimeout` bounds it |
| A queued copy counts as stalled behind copies without an operator | Left: nothing was copied, and the planner tries again or chooses another store |
| A catch-up is paced after a leader change | Already fixed by `ExpediteCatchUp` |
| The log's index is not bounded by `--memory`; an idle store frees history late | Not examined |
