# Shortcuts that skip a validation or a lock

A model that did not write the code read `internal/kv/kvclient` for the places where it omits a read, a lock, a check or a commit. It disabled the guards
below one at a time, and ran the package's tests. One wrong result was found: [an error after lost range locks](bugs/error_after_lost_range_locks.md).

The new tests are in `shortcuts_*_test.go` and `rowwatch_test.go`. Their store grants every row lock and enforces none, as after a leader's crash,
so only validation can keep a transaction serializable. A name without `Test` is a subtest there.

In the last column, **new** says that only the new tests failed without the guard, and **old** that an earlier test of the package did too. The tests of
`sqlengine`, the simulation and `test/` were not run without the guards, nor were the package's slow tests of limits, memory and backfills.

## Cached rows and unused columns

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| A repeated read comes from the cache | The commit checks the first read, and an uncached or locking read must equal it | `RowChangesBeforeItsLock` | Yes, old |
| Unused columns are not validated | A later read widens the check, from the cache or not | `LaterReadUsesFurtherColumn`, `UncachedReadUsesFurtherColumn` | Yes, new |
| The stores see one table version for a row | The router refuses a row that was read or written under two | `ReadUnderTwoTableVersions`, `WriteUnderTwoTableVersions` | Yes, new |
| Reads past the size limit are not recorded | The commit then fails, also after a rollback to a savepoint | `RowReadPastSizeLimit`, `ScanPastSizeLimit` | Yes, new |
| A listed row is cached | A later read returns the listed version | `TestReadOnlyTransactionIsSerializedAtItsList` | Yes, old |

## Transactions without a commit

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| One point read | It is its own serialization point; two reads or a scan are not | `TransferBetweenTwoReads`, `WriteBetweenPagesOfOneScan` | Yes, old |
| A lock returns a proposed row, or does not confirm leadership | Even one such read is validated | `OnlyReadIsOfAbortedCommit`, `OnlyReadIsFromDeposedLeader` | Yes, new |
| Serialized at the first read | Each response has the first one's cursor | `TestReadOnlyTransactionIsSerializedAtItsFirstRead` | Yes, old |
| The same, beside reads without a cursor | A lock or a mutation ends the proof | `LockingReadAfterFirstRead`, `DuplicateAfterFirstRead` | Yes, new |
| The same, beside a list | Its shared rounds end the proof | `TestReadOnlyTransactionIsSerializedAtItsList` | Yes, old |
| Serialized at the first list (the anchor) | A later read is unchanged since the list's cursor | `ReadInOtherPartitionAfterList` | Yes, old |
| The same, for other partitions, locks and new tables | The list's cursors say nothing of them, so the commit runs | `ReadInOtherPartitionAfterList`, `LockingReadAfterList`, `ReadOfNewerTableAfterList` | Yes, new |
| The same, for a global index | A list that may omit entries is no anchor | `TestCoveringListShowsWholeUpdates` | Yes, old |
| The first query of a read-only transaction is validated as a query | Only if no read follows | `ReadAfterFirstQuery` | Yes, new |
| A later joined list is repeated as a query | The earlier reads stay in the read set; and in the commit | `ReadBeforeJoinedList` | Yes, old; new |

## Queries

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| Reads of a single version are not validated | They saw one applied index of one partition | `TestVersionShortcuts` | Yes, new |
| A read with a horizon ignores later prepares | It has no version, and proves no first read | `TestReadWithHorizonProvesNoState`, which checks the rule and forces no interleaving | Yes, new |
| A log of changes replaces a second read | It is searched from the earliest cursor | `TransferBeforeLaterReadOfPartition`, `TransferWithinPartition` | Yes, old |
| The commit checks only the changed reads | The others must stay unchanged until after it | `TransferIsUndoneDuringValidation` | Yes, new |
| A retained read set locks nothing | The digests of changed partitions are compared | `RetainedReadChanges` | Yes, new |
| A list may omit new rows | With later reads, its whole range is validated | `TestListJoinedInItsPiecesShowsWholeUpdates` | Yes, old |
| Queries share a snapshot | Its last round follows each query's start | `TestConcurrentQueriesShareOnlyCurrentSnapshot` | Yes, old |
| A streamed query resumes on a new snapshot | That must produce the rows that were sent | `TestQueryResumesOnlyIfSentRowsAreUnchanged` | Yes, old |

## Replayed updates and shared increments

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| The commit repeats an update instead of checking its row | It must still change the row, and a read of the result restores the check | `RowIsDeleted`, `ResultIsReadBeforeOtherIncrement` | Yes, old |
| The same, after a read of the row | That read stays checked | `RowWasReadBefore`; `OtherColumnWasReadBefore` | Yes, old; new |
| A read of other columns keeps the replay | Those columns are checked, and named in a prepare | `OtherColumnIsReadAfterwards`, `PreparedIncrementNamesReadColumns` | Yes, new |
| Increments share a lock | A read or a scan of the result repeats the increment under an exclusive one | `ResultIsReadAfterOtherIncrement`, `ResultIsScannedAfterOtherIncrement` | Yes, new |
| A scan skips an incremented row | The columns that exclude it are checked | `ScanExcludesRowByOtherColumn` | Yes, new |
| An unvalidated read returns the stored row | Only for columns that the increment does not assign | `UnvalidatedReadOfOtherColumn` | Yes, new |
| The stores evaluate an update blindly | Not if it changes an entry of a global index | `TestIndexedUpdateShortcuts` | Yes, new |

## Inserts and errors

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| An insert reads nothing, also under an empty prefix | The commit sends an insert, or asserts absence after a delete | `KeyIsInsertedAfterLock`, `ChildIsInsertedUnderEmptyPrefix`, `KeyIsInsertedAfterOwnDelete` | Yes, old |
| The same, after the statement has succeeded | A duplicate at the commit is a conflict | The same three | Yes, new |
| The same, after a rollback to a savepoint | The absence becomes a row check | `TestUndoneInsertIsValidated` | Yes, old |
| The same, with unique indexes | They are read; the router evaluates a write beside an unfinished one | `DuplicateInUniqueIndex`, `ReplaceBesideUnfinishedIndex` | Yes, new |
| An insert's lock needs no quorum | A duplicate is read again linearizably | `DeposedLeaderReportsDuplicate` | Yes, new |
| Error 1062 outdates an earlier read | Only one that found no row, and not for a serializable writer | `EarlierReadFoundRow`, `SerializableWriter` | Yes, new |
| Error 1062 outdates an empty scan | Only one that selects the duplicate, and only for that row | `UnrelatedScanStaysEmpty`, `OtherRowEntersEmptyScan` | Yes, new |
| A statement's error precedes the commit | Its reads are validated first | `TestErrorOfInconsistentReadsIsNotReturned` | Yes, old |
| A prepare's error precedes the other checks | The primary's rows and all digests are checked first | `DuplicateAfterStaleRead`, `TestDuplicateOfStaleScanIsAConflict` | Yes, old |
| Prepares do not compare digests | The router compares their sum | `TestRangeReadsPreventWriteSkew` | Yes, old |

## Forgotten scans and watches

| Shortcut | Why it is right | Test | Failed without the guard |
|---|---|---|---|
| A locking scan locks no gaps, and forgets its attempts | It repeats if a row has changed, and the last attempt is checked | `RowChangesBetweenScanAndLock`, `RowEntersLockingScan` | Yes, new |
| `SKIP LOCKED` does not validate its candidates | The row that it locks is read again and checked | `CandidateChangesBeforeAndAfterItsLock` | Yes, old |
| Rows past `MaxLockCount` are not locked | They are still checked | `RowPastLockLimitChanges` | Yes, new |
| An unvalidated or discarded scan is forgotten | Earlier scans and kept ones stay checked | `RowEntersScanBeforeForgottenOne`, `RowEntersKeptScan` | Yes, new |
| Equal range checks are sent once | Their digests are equal too | `RowEntersRepeatedScan`, `RowEntersAndLeavesBetweenRepeatedScans` | Not tried |
| A large search is forgotten | A small one is not; a large one's error is not replaced by 1197 | `RowEntersSmallSearch`, `LargeSearchKeepsItsError` | Yes, new |
| A unique global entry is not validated | Its row is; if the row has left the entry, the entry is too | `TestUniqueEntryShortcuts` | Yes, new |
| A watch replaces a search's validation | After a split, a merge, an election or an overflow, the partition is searched again. A poll waits for prepared writes | `TestWatchReportsEveryRow` | Yes, new |
| Range locks are not read again | The commit has their id, so their abort fails it. So does the proof of an error | `TestCommitUnderRangeLocks` | Yes, new |

## Guards whose removal failed no test

| Guard | Why, by reading only |
|---|---|
| No shared lock if the incremented column was read, or if others could exhaust its bounds; the upgrade of an undone increment | They avoid conflicts. The earlier check, or the demand that the update changes its row, still decides the commit |
| `decodePage` checks each page against the first read | `readInto` checks the pages that it reads. No test has a page that only `decodePage` sees |
| A merge deletes the left partition's watches | A surviving watch would still cover its span, and the right partition's cursor is unknown |

## Not examined

- The rounds of a list (`list*.go`), the holds and pins of a snapshot (`snapshot*.go`, `query_hold.go`), and the range that a limited scan validates. They have tests of their own.
- The guards on the stores: convex filters and batches of prepared increments, the row cache, key ceilings and term reports.
- Passing a lock on before its commit is applied, beyond the one read above; backfills and fences.
- The error of a large search is returned although its scan is forgotten. That is right for an error that one row causes, and nothing enforces that it is one.

## Upserts that a store cannot evaluate alone

An autocommit upsert runs as a transaction if `SHOW CREATE TABLE` lists a nullable unique key before a `NOT NULL` one, or if the table has an `AUTO_INCREMENT` column and the row matches a later unique key than its first.
