# The upgrade of the stores failed carts on a table with a JSON column

**Found by** a model that did not write the code, with a rolling upgrade from 55885d9 under 600 carts/s on two hot rows of a few bytes.

**Symptom.** With a JSON or `MEDIUMTEXT` column, 60 to 227 carts got 1213, and new stores made 88 to 300 carts/s. No data was lost.

**Cause.** The [fix of a lost increment](committed_increment_discarded_during_upgrade.md) decided by the column types, so it prepared the increments of tiny rows one at a time.

**Fix.** The leader reads the row. If it is small, the increment stays marked, and the leader adds a `RowCheck` of the columns that can exceed 4 KiB.
Stores of 55885d9 evaluate that check alike, so a row that grows before the entry is applied refuses it on every replica, and no such column changes while the increment is prepared.
The router has not read those columns, so it gets `LOCKED` instead of `CONFLICT`, and retries. A schema change waits only for the increments of large rows.
A request for another table version is still unmarked, but no longer makes batch locks exclusive: beside repeated `ALTER TABLE`, that left 0 to 11 carts/s, against 557 to 595 now.

**Result.** The same load failed no cart while the stores were upgraded, at 580 to 617 carts/s. Both cases of the lost increment still pass with an old router and new stores, and fail on 55885d9.

**Cost.** One point read and one check for each such increment, until the routers are upgraded. An increment of a large row, or one that also assigns a large column, is still prepared alone,
and makes the batch locks of its partition exclusive. With 2% of such carts, new stores made 124 to 202 carts/s without a failure. Claims that were queued before that are still granted together, so they can time out.

**Still open.** With hot rows of 600 KB, of which the old cluster served 185 to 232 carts/s, 402 carts failed in one run, and no data was lost (`store_upgrade_fails_carts_of_large_rows`).

**Tests.** `legacyincrements_test.go` in `statemachine`, and `TestSizeCheckOfLegacyIncrementIsLoggedAndRetried` in `store`.
