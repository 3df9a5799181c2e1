package txn

import (
	"cmp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

var (
	lockingOptions  = TransactionOptions{LocksRows: true, ChecksInserts: true}
	readForUpdate   = ReadOptions{Lock: ForUpdate}
	firstDecrement  = firstRow.withColumn(columnAmount, -1)
	changedFirstRow = firstRow.withColumn(columnCode, 50)
)

func TestCachedRowShortcuts(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"LaterReadUsesFurtherColumn": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction.NewReader(unusedAmount), firstRow)
			f.writeRows(kvclient.Update, firstDecrement)
			require.Equal(f, firstRow, f.readRow(f.Context(), transaction, firstRow))
			f.requireConflict(transaction)
		},
		"UncachedReadUsesFurtherColumn": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			transaction.cachedBytes = maxCachedBytes
			f.readRow(f.Context(), transaction.NewReader(unusedAmount), firstRow)
			f.readRow(f.Context(), transaction, firstRow)
			f.writeRows(kvclient.Update, firstDecrement)
			f.requireConflict(transaction)
		},
		"RowChangesBeforeItsLock": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, firstRow)
			f.writeRows(kvclient.Update, firstDecrement)
			_, err := transaction.NewReader(readForUpdate).Get(f.Context(), f.table.Schema, f.table.getKey(firstRow))
			require.ErrorIs(f, err, kvclient.ErrConflict)
		},
		"ReadUnderTwoTableVersions": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, firstRow)
			f.table = newTestTable(20, 2)
			f.readRow(f.Context(), transaction, firstRow)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrStaleSchema)
		},
		"WriteUnderTwoTableVersions": func(f *shortcutFixture) {
			transaction := f.beginTransaction(TransactionOptions{})
			require.NoError(f, f.mutateRows(transaction, kvclient.Insert, absentRow))
			f.table = newTestTable(20, 2)
			require.NoError(f, f.mutateRows(transaction, kvclient.Update, absentRow))
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrStaleSchema)
		},
		"RowReadPastSizeLimit": func(f *shortcutFixture) {
			testReadPastSizeLimit(f, func(transaction *Transaction) { f.readRow(f.Context(), transaction, firstRow) })
		},
		"ScanPastSizeLimit": func(f *shortcutFixture) {
			testReadPastSizeLimit(f, func(transaction *Transaction) { f.scanRows(transaction, f.table.newScan(f.table.Primary, 0)) })
		},
	})
}

// A rollback takes the transaction below its limit again, after read was not recorded.
func testReadPastSizeLimit(f *shortcutFixture, read func(*Transaction)) {
	transaction := f.beginTransaction(TransactionOptions{})
	transaction.size.byteCount += MaxTransactionBytes
	read(transaction)
	transaction.size.byteCount -= MaxTransactionBytes
	f.transferAmount(firstRow, secondRow)
	f.readRow(f.Context(), transaction, secondRow)
	expectCode(f, transaction.Commit(f.Context()), sqlerror.TransactionTooLarge)
}

func TestOmittedCommitShortcuts(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"TransferBetweenTwoReads": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, firstRow)
			f.transferAmount(firstRow, secondRow)
			f.readRow(f.Context(), transaction, secondRow)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"WriteBetweenPagesOfOneScan": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			scan := f.table.newScan(f.table.Primary)
			f.scanRows(f.client, scan) // Installs the table in all partitions.
			// Before each page, the first rows of both sellers are incremented together.
			f.store.setReadHook(func(*protocol.ReadRequest) {
				f.store.mutateLocked(f.table.newMutation(kvclient.Update, firstRow))
				f.store.mutateLocked(f.table.newMutation(kvclient.Update, secondRow))
			})
			f.scanRows(transaction, scan)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"OnlyReadIsOfAbortedCommit": func(f *shortcutFixture) {
			transaction := f.beginTransaction(TransactionOptions{LocksRows: true, PipelinesLocks: true})
			f.setLockOutcome(firstRow, &protocol.LockOutcome{Row: f.encodeRow(changedFirstRow), IsProposed: true})
			require.Equal(f, changedFirstRow, f.readRow(f.Context(), transaction.NewReader(readForUpdate), firstRow))
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"OnlyReadIsFromDeposedLeader": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.setLockOutcome(firstRow, &protocol.LockOutcome{})
			require.NoError(f, f.mutateRows(transaction, kvclient.Insert, firstRow))
			transaction.RollbackStatementsTo(0)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"LockingReadAfterFirstRead": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, firstRow)
			f.transferAmount(firstRow, secondRow)
			f.readRow(f.Context(), transaction.NewReader(readForUpdate), secondRow)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"DuplicateAfterFirstRead": func(f *shortcutFixture) {
			transaction := f.beginTransaction(TransactionOptions{ChecksInserts: true})
			f.readRow(f.Context(), transaction, firstRow)
			f.writeRows(kvclient.Upsert, firstDecrement, absentRow)
			expectCode(f, f.mutateRows(transaction, kvclient.Insert, absentRow), sqlerror.DuplicateKey)
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"ListAfterFirstRead": func(f *shortcutFixture) {
			f.store.split(append(getSellerPrefix(1), 0x80))
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, firstRow)
			f.transferAmount(firstRow, secondRow)
			f.scanRows(transaction, f.newSellerList(1))
			require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
		},
		"ReadInOtherPartitionAfterList": func(f *shortcutFixture) {
			testReadAfterList(f, ReadOptions{})
		},
		"LockingReadAfterList": func(f *shortcutFixture) {
			testReadAfterList(f, readForUpdate)
		},
	})
}

func (f *shortcutFixture) newSellerList(seller int64) scan.Scan {
	tableScan := f.table.newScan(f.table.Primary, seller)
	tableScan.Order, tableScan.Limit = scan.Descending, 2
	return tableScan
}

func testReadAfterList(f *shortcutFixture, options ReadOptions) {
	transaction := f.beginTransaction(lockingOptions)
	f.scanRows(transaction, f.newSellerList(0))
	f.transferAmount(firstRow, secondRow)
	f.readRow(f.Context(), transaction.NewReader(options), secondRow)
	require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
}

func TestReplayedUpdateShortcuts(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"RowWasReadBefore": func(f *shortcutFixture) {
			for _, options := range []TransactionOptions{{}, lockingOptions} {
				transaction := f.beginTransaction(options)
				f.readRow(f.Context(), transaction, firstRow)
				require.NoError(f, f.mutateRows(transaction, kvclient.Update, firstDecrement))
				f.writeRows(kvclient.Update, firstDecrement)
				f.requireConflict(transaction)
			}
		},
		"OtherColumnWasReadBefore": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction.NewReader(unusedAmount), firstRow)
			require.NoError(f, f.mutateRows(transaction, kvclient.Update, firstDecrement))
			f.writeRows(kvclient.Put, changedFirstRow)
			f.requireConflict(transaction)
		},
		"OtherColumnIsReadAfterwards": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			f.readRow(f.Context(), transaction.NewReader(unusedAmount), firstRow)
			f.writeRows(kvclient.Put, changedFirstRow)
			f.requireConflict(transaction)
		},
		"ResultIsReadAfterOtherIncrement": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			f.writeRows(kvclient.Update, firstDecrement)
			require.EqualValues(f, 8, f.readRow(f.Context(), transaction, firstRow)[columnAmount])
			require.NoError(f, transaction.Commit(f.Context()))
			require.EqualValues(f, 8, f.readRow(f.Context(), f.client, firstRow)[columnAmount])
		},
		"ResultIsScannedAfterOtherIncrement": func(f *shortcutFixture) {
			transaction, scan := f.beginDecrement(), f.table.newScan(f.table.Primary, 0, 1)
			f.writeRows(kvclient.Update, firstDecrement)
			require.Equal(f, []order{firstRow.withColumn(columnAmount, 8)}, f.scanRows(transaction, scan))
		},
		"ResultIsReadBeforeOtherIncrement": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			f.readRow(f.Context(), transaction, firstRow)
			f.writeRows(kvclient.Update, firstDecrement)
			f.requireConflict(transaction)
		},
		"RowIsDeleted": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			f.writeRows(kvclient.Delete, firstRow)
			f.requireConflict(transaction)
		},
		"UndoneBeforeRowIsDeleted": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			transaction.RollbackStatementsTo(0)
			f.writeRows(kvclient.Delete, firstRow)
			f.requireConflict(transaction)
		},
		"ScanExcludesRowByOtherColumn": func(f *shortcutFixture) {
			transaction, scan := f.beginDecrement(), f.table.newScan(f.table.Primary, 0)
			scan.Filter = f.table.newFilter(columnCode, changedFirstRow[columnCode])
			// The scan omits the stored row as one that the transaction has written.
			f.writeRows(kvclient.Put, changedFirstRow)
			require.NotContains(f, f.scanRows(transaction, scan), changedFirstRow.withColumn(columnAmount, 9))
			f.requireConflict(transaction)
		},
		// The stores let prepared increments share a row only if none assigns a column that another has read.
		"PreparedIncrementNamesReadColumns": func(f *shortcutFixture) {
			transaction := f.beginDecrement()
			require.NoError(f, f.mutateRows(transaction, kvclient.Update, secondRow))
			f.readRow(f.Context(), transaction.NewReader(unusedAmount), secondRow)
			var readColumns atomic.Uint64
			f.store.setFaults(func(request *protocol.WriteRequest) writeFault {
				if request.GetStep().GetAction() == protocol.TransactionStep_PREPARE {
					readColumns.Store(request.Mutations[0].ReadColumns)
				}
				return faultNone
			})
			require.NoError(f, transaction.Commit(f.Context()))
			require.EqualValues(f, ^unusedAmount.UnusedColumns, readColumns.Load())
		},
		"UnvalidatedReadOfOtherColumn": func(f *shortcutFixture) {
			transaction, options := f.beginDecrement(), unusedAmount
			options.IsUnvalidated = true
			f.writeRows(kvclient.Put, changedFirstRow)
			require.Equal(f, changedFirstRow[columnCode], f.readRow(f.Context(), transaction.NewReader(options), firstRow)[columnCode])
			options.UnusedColumns = 0
			require.EqualValues(f, 9, f.readRow(f.Context(), transaction.NewReader(options), firstRow)[columnAmount])
		},
	})
}

// beginDecrement returns a transaction that has decremented firstRow under a shared lock.
func (f *shortcutFixture) beginDecrement() *Transaction {
	transaction := f.beginTransaction(lockingOptions)
	require.NoError(f, f.mutateRows(transaction, kvclient.Update, firstDecrement))
	require.Equal(f, rowlock.Increment, transaction.locks.findLock(f.table.getKey(firstRow)).mode)
	return transaction
}

func TestInsertShortcuts(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"KeyIsInsertedAfterLock": func(f *shortcutFixture) {
			transaction, stored := f.beginTransaction(lockingOptions), absentRow.withColumn(columnCode, 50)
			require.NoError(f, f.mutateRows(transaction, kvclient.Insert, absentRow))
			f.writeRows(kvclient.Insert, stored)
			f.requireConflict(transaction)
			require.Equal(f, stored, f.readRow(f.Context(), f.client, absentRow))
		},
		"KeyIsInsertedAfterOwnDelete": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.NoError(f, cmp.Or(f.mutateRows(transaction, kvclient.Insert, absentRow), f.mutateRows(transaction, kvclient.Delete, absentRow)))
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"ChildIsInsertedUnderEmptyPrefix": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			transaction.getLocks(f.client).emptyPrefix = getSellerPrefix(1)
			require.NoError(f, f.mutateRows(transaction, kvclient.Insert, secondRow))
			f.requireConflict(transaction)
		},
		// The insert is prepared, and fails before the primary has validated the read.
		"DuplicateAfterStaleRead": func(f *shortcutFixture) {
			transaction := f.beginTransaction(TransactionOptions{})
			require.NoError(f, cmp.Or(f.mutateRows(transaction, kvclient.Put, changedFirstRow), f.mutateRows(transaction, kvclient.Insert, absentRow)))
			f.readRow(f.Context(), transaction, siblingRow)
			f.writeRows(kvclient.Upsert, siblingRow, absentRow)
			f.requireConflict(transaction)
		},
		"DuplicateInUniqueIndex": func(f *shortcutFixture) {
			f = newShortcutFixture(f.T, newCodeIndex(21))
			expectCode(f, f.mutateRows(f.beginTransaction(TransactionOptions{}), kvclient.Insert, firstRow.withColumn(columnLine, 1)), sqlerror.DuplicateKey)
		},
		"ReplaceBesideUnfinishedIndex": func(f *shortcutFixture) {
			unfinished := newCodeIndex(21)
			unfinished.Public = false
			f = newShortcutFixture(f.T, unfinished)
			expectCode(f, f.mutateRows(f.client, kvclient.Replace, firstRow.withColumn(columnLine, 1)), sqlerror.Retryable)
			require.Equal(f, firstRow, f.readRow(f.Context(), f.client, firstRow))
		},
		"DeposedLeaderReportsDuplicate": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.setLockOutcome(absentRow, &protocol.LockOutcome{Row: f.encodeRow(absentRow)})
			require.NoError(f, f.mutateRows(transaction, kvclient.Insert, absentRow))
			require.NoError(f, transaction.Commit(f.Context()))
		},
	})
}

// "Find or create" reads no row, gets error 1062 and reads the row.
func TestOutdatedCheckShortcuts(t *testing.T) {
	failInsert := func(f *shortcutFixture, transaction *Transaction) {
		f.writeRows(kvclient.Insert, absentRow)
		expectCode(f, f.mutateRows(transaction, kvclient.Insert, absentRow), sqlerror.DuplicateKey)
	}
	readCommitted := lockingOptions
	readCommitted.IsReadCommitted = true
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"SerializableWriter": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.readRow(f.Context(), transaction, absentRow)
			failInsert(f, transaction)
			f.requireConflict(transaction)
		},
		"EarlierReadFoundRow": func(f *shortcutFixture) {
			transaction := f.beginTransaction(readCommitted)
			f.readRow(f.Context(), transaction, firstRow)
			f.writeRows(kvclient.Update, firstDecrement)
			require.ErrorIs(f, f.mutateRows(transaction, kvclient.Insert, firstRow), kvclient.ErrConflict)
		},
		"OtherRowEntersEmptyScan": func(f *shortcutFixture) {
			for _, hasOtherRow := range []bool{false, true} {
				f.writeRows(kvclient.Delete, absentRow)
				transaction := f.beginTransaction(readCommitted)
				require.Empty(f, f.scanRows(transaction, f.table.newScan(f.table.Primary, 1, absentRow[columnID])))
				if failInsert(f, transaction); !hasOtherRow {
					require.NoError(f, transaction.Commit(f.Context()))
					continue
				}
				f.writeRows(kvclient.Insert, absentRow.withColumn(columnLine, 1))
				f.requireConflict(transaction)
			}
		},
		"UnrelatedScanStaysEmpty": func(f *shortcutFixture) {
			transaction := f.beginTransaction(readCommitted)
			require.Empty(f, f.scanRows(transaction, f.table.newScan(f.table.Primary, 0, 8)))
			failInsert(f, transaction)
			require.NoError(f, transaction.Commit(f.Context()))
		},
		"RowEntersUnrelatedEmptyScan": func(f *shortcutFixture) {
			transaction := f.beginTransaction(readCommitted)
			require.Empty(f, f.scanRows(transaction, f.table.newScan(f.table.Primary, 0, 8)))
			failInsert(f, transaction)
			f.writeRows(kvclient.Insert, order{0, 8})
			f.requireConflict(transaction)
		},
	})
}

func TestForgottenScanShortcuts(t *testing.T) {
	dataError := sqlerror.New(sqlerror.NullNotAllowed, "a row has caused this error")
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"RowChangesBetweenScanAndLock": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.writeBeforeRead(1, f.table.newMutation(kvclient.Put, changedFirstRow))
			require.Equal(f, []order{changedFirstRow}, f.scanRows(transaction.NewReader(readForUpdate), f.table.newScan(f.table.Primary, 0, 1)))
			require.NoError(f, transaction.Commit(f.Context()))
		},
		"RowEntersLockingScan": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.scanRows(transaction.NewReader(readForUpdate), f.table.newScan(f.table.Primary, 1))
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"RowEntersScanBeforeForgottenOne": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
			f.scanRows(transaction.NewReader(ReadOptions{IsUnvalidated: true}), f.table.newScan(f.table.Primary, 0))
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"CandidateChangesBeforeAndAfterItsLock": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			skipping := transaction.NewReader(ReadOptions{Lock: ForUpdate, Policy: SkipLocked})
			require.Equal(f, []order{firstRow}, f.scanRows(skipping, f.table.newScan(f.table.Primary, 0, 1)))
			f.writeRows(kvclient.Put, changedFirstRow)
			require.Equal(f, changedFirstRow, f.readRow(f.Context(), skipping, firstRow))
			f.writeRows(kvclient.Update, firstDecrement)
			f.requireConflict(transaction)
		},
		"RowPastLockLimitChanges": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			for index := range int64(MaxLockCount) {
				transaction.getLocks(f.client).setLock(f.table.getKey(order{2, index}), heldLock{})
			}
			f.readRow(f.Context(), transaction.NewReader(readForUpdate), firstRow)
			require.False(f, transaction.locks.findLock(f.table.getKey(firstRow)).isHeld)
			f.writeRows(kvclient.Update, firstDecrement)
			f.requireConflict(transaction)
		},
		"RowEntersKeptScan": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.True(f, must(transaction.TryScans(100, func() error {
				f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
				return nil
			})))
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"RowEntersRepeatedScan": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
			require.Len(f, transaction.listDistinctRangeChecks(), len(transaction.rangeChecks)/2)
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"RowEntersAndLeavesBetweenRepeatedScans": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
			f.writeRows(kvclient.Insert, absentRow)
			f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
			f.writeRows(kvclient.Delete, absentRow)
			f.requireConflict(transaction)
		},
		"RowEntersSmallSearch": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.True(f, must(transaction.RunSearch(f.Context(), func() error {
				f.scanRows(transaction, f.table.newScan(f.table.Primary, 1))
				return nil
			}, isValidationNeeded)))
			f.writeRows(kvclient.Insert, absentRow)
			f.requireConflict(transaction)
		},
		"LargeSearchKeepsItsError": func(f *shortcutFixture) {
			require.Equal(f, dataError, f.client.RunTransaction(f.Context(), func(transaction *Transaction) error {
				isValidated, err := transaction.RunSearch(f.Context(), func() error {
					f.scanRows(transaction, f.table.newScan(f.table.Primary))
					transaction.size.scannedKeyCount += scan.MaxScannedKeys
					return dataError
				}, isValidationNeeded)

				require.False(f, isValidated)
				return err
			}))
		},
	})
}
