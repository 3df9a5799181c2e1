package txn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// runWorkers calls work iterationCount times on each of six goroutines, which share three clients.
func runWorkers(t *testing.T, store *fakeStore, iterationCount int, work func(*Client, *rand.Rand) error) {
	clients := []*Client{store.newClient(kvclient.Config{}), store.newClient(kvclient.Config{}), store.newClient(kvclient.Config{})}
	var workers sync.WaitGroup
	for index := range 6 {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 3))
			for range iterationCount {
				if err := work(clients[index%3], random); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
}

func sumAmounts(ctx context.Context, executor Executor, table testTable, scan scan.Scan) (total int64, err error) {
	orders, err := table.collectOrders(executor.Scan(ctx, scan))
	for _, o := range orders {
		total += o[columnAmount]
	}
	return total, err
}

func TestBankTransfersKeepTotal(t *testing.T) {
	t.Parallel()
	store, table := newFakeStore(t, 1), newTestTable(20, 1, newAmountIndex(21))
	getAccount := func(index, amount int64) order { return order{index % 4, index, 0, 0, amount} }
	table.insertOrders(t, store.newClient(kvclient.Config{}), 24, func(index int64) order { return getAccount(index, 100) })
	store.injectRandomFaults()
	store.repartitionBetweenRequests(25)
	runWorkers(t, store, 80, func(client *Client, random *rand.Rand) error {
		from, to, amount := random.Int64N(24), random.Int64N(24), random.Int64N(50)
		switch random.IntN(5) {
		case 0:
			scan := table.newScan([]*rowcodec.Index{table.Primary, table.Indexes[0]}[random.IntN(2)])
			scan.Order = protocol.ScanOrder(random.IntN(3))
			var total int64
			err := client.RunTransaction(t.Context(), func(transaction *Transaction) (err error) {
				total, err = sumAmounts(t.Context(), transaction, table, scan)
				return err
			})
			if err == nil && total != 2400 {
				t.Errorf("a committed audit saw a total of %d", total)
			}
			return err
		case 1:
			_, err := client.Mutate(t.Context(), table.newMutation(kvclient.Update, getAccount(from, -amount)), table.newMutation(kvclient.Update, getAccount(to, amount)))
			return err
		}
		return client.RunTransaction(t.Context(), func(transaction *Transaction) error {
			for _, change := range []order{getAccount(from, -amount), getAccount(to, amount)} {
				row, err := transaction.Get(t.Context(), table.Schema, table.getKey(change))
				if err != nil {
					return err
				}
				change[columnAmount] += table.decodeOrder(row)[columnAmount]
				if _, err := transaction.Mutate(t.Context(), table.newMutation(kvclient.Put, change)); err != nil {
					return err
				}
			}
			return nil
		})
	})
	t.Logf("%d writes for 480 transactions", store.writeCount.Load())
	if total := must(sumAmounts(t.Context(), store.newClient(kvclient.Config{}), table, table.newScan(table.Primary))); total != 2400 {
		t.Errorf("total is %d, expected 2400", total)
	}
}

// Each transaction inserts a row only while a count over all partitions is below a quota.
func TestRangeReadsPreventWriteSkew(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 2)
	store.injectRandomFaults()
	store.repartitionBetweenRequests(25)
	const quota = 3
	var nextID, round atomic.Int64
	runWorkers(t, store, 30, func(client *Client, random *rand.Rand) error {
		o := order{random.Int64N(4), nextID.Add(1), 0, round.Add(1) / 12, 0}
		scan := plainTable.newScan(plainTable.Primary)
		return client.RunTransaction(t.Context(), func(transaction *Transaction) error {
			scan.Filter = plainTable.newFilter(columnCode, o[columnCode])
			count, err := transaction.Count(t.Context(), scan)
			if err == nil && count < quota {
				_, err = transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, o))
			}
			return err
		})
	})
	t.Logf("%d writes for 180 transactions", store.writeCount.Load())
	counts := map[int64]int{}
	for _, o := range must(plainTable.collectOrders(store.newClient(kvclient.Config{}).Scan(t.Context(), plainTable.newScan(plainTable.Primary)))) {
		if counts[o[columnCode]]++; counts[o[columnCode]] > quota {
			t.Fatalf("code %d has more than %d rows", o[columnCode], quota)
		}
	}
	if len(counts) == 0 {
		t.Fatal("no row was inserted")
	}
}

// newSplitAccounts returns two rows with an amount of 10, in different partitions.
func newSplitAccounts(t *testing.T) (store *fakeStore, first, second order) {
	store, first, second = newFakeStore(t, 3), order{0, 1, 0, 0, 10}, order{1, 1, 0, 0, 10}
	plainTable.insertOrders(t, store.newClient(kvclient.Config{}), 2, func(index int64) order { return []order{first, second}[index] })
	store.split(getSellerPrefix(0))
	store.split(getSellerPrefix(1))
	return store, first, second
}

func TestPointReadsPreventWriteSkew(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	client := store.newClient(kvclient.Config{})
	transactions := []*Transaction{client.Begin(), client.Begin()}
	for index, transaction := range transactions {
		plainTable.expectAmount(t, transaction, first)
		plainTable.expectAmount(t, transaction, second)
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Delete, []order{first, second}[index])))
	}
	must(0, transactions[0].Commit(t.Context()))
	expectCode(t, transactions[1].Commit(t.Context()), sqlerror.Retryable)
	plainTable.expectAmount(t, client, second)
}

// A prepared transaction's reads stay true until it is decided.
func TestPreparedReadsBlockWriters(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	phantom := order{1, 2, 0, 0, 0}
	for _, blocked := range []kvclient.Mutation{plainTable.newMutation(kvclient.Delete, second), plainTable.newMutation(kvclient.Insert, phantom)} {
		isPrepared, isReleased := make(chan struct{}, 1), &atomic.Bool{}
		store.setFaults(func(request *protocol.WriteRequest) writeFault {
			if request.GetStep().GetAction() != protocol.TransactionStep_COMMIT || isReleased.Load() {
				return faultNone
			}
			select {
			case isPrepared <- struct{}{}:
			default:
			}
			return faultDropRequest
		})
		transaction := store.newClient(kvclient.Config{}).Begin()
		if blocked.Kind == kvclient.Delete {
			plainTable.expectAmount(t, transaction, second)
		} else {
			must(transaction.Count(t.Context(), plainTable.newScan(plainTable.Primary, 1)))
		}
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first)))
		committed := make(chan error)
		go func() { committed <- transaction.Commit(t.Context()) }()
		<-isPrepared
		// The writer's clock is behind, so that it does not abort the holder.
		writer := store.newClient(kvclient.Config{Timeout: 200 * time.Millisecond, Now: func() time.Time { return time.Now().Add(-10 * time.Second) }})
		if _, err := writer.Mutate(t.Context(), blocked); err == nil {
			t.Fatalf("%v passed a read lock", blocked.Kind)
		}
		isReleased.Store(true)
		must(0, <-committed)
	}
}

// The router dies at each step: none of its later requests arrive.
func TestReadersResolveTransactionOfDeadRouter(t *testing.T) {
	for name, lastAction := range map[string]protocol.TransactionStep_Action{
		"after prepare": protocol.TransactionStep_PREPARE, "after commit": protocol.TransactionStep_COMMIT,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, first, second := newSplitAccounts(t)
			var lateRequests []*protocol.WriteRequest
			dead := store.newClient(kvclient.Config{Timeout: 500 * time.Millisecond})
			store.setFaults(func(request *protocol.WriteRequest) writeFault {
				if request.GetStep().GetAction() <= lastAction {
					return faultNone
				} else if request.GetStep().Action == protocol.TransactionStep_COMMIT {
					lateRequests = append(lateRequests, request)
				}
				return faultDropRequest
			})
			_, err := dead.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first), plainTable.newMutation(kvclient.Update, second))
			dead.Close()
			dead.Config.Pool.Close()
			if lastAction == protocol.TransactionStep_COMMIT {
				first[columnAmount], second[columnAmount] = 20, must[int64](20, err)
			} else {
				expectCode(t, err, sqlerror.OutcomeUnknown)
			}
			store.setFaults(nil)
			for range 20 {
				store.repartition()
			}
			reader := store.newClient(kvclient.Config{})
			plainTable.expectAmount(t, reader, second)
			store.mu.Lock()
			for _, request := range lateRequests {
				store.applyWrite(request)
			}
			store.mu.Unlock()
			plainTable.expectAmount(t, reader, first)

			// Later writes trigger the deletion of the transaction's records.
			waitUntil(t, "no record or lock remains", func() bool {
				store.clockOffset.Add(int64(2 * statemachine.RetentionPeriod))
				must(0, backfill.NewRunner(reader.Client, nil).PushSchema(t.Context(), plainTable.Table))
				return store.countMetadata("prd") == 0
			})
			plainTable.expectAmount(t, reader, second)
		})
	}
}

// A table's partitions may be destroyed once it is dropped, so no other table may depend on its records.
func TestDropTableFinishesItsTransactions(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	dropped, dead := newTestTable(30, 1), store.newClient(kvclient.Config{})
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if request.GetStep().GetAction() > protocol.TransactionStep_COMMIT {
			return faultDropRequest
		}
		return faultNone
	})
	must(dead.Mutate(t.Context(), dropped.newMutation(kvclient.Insert, first), plainTable.newMutation(kvclient.Update, second)))
	dead.Close()
	dead.Config.Pool.Close()
	store.setFaults(nil)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).DropTable(t.Context(), dropped.Table))
	if count := store.countMetadata("p"); count != 0 {
		t.Errorf("%d prepared fragments remain", count)
	}
	second[columnAmount] = 20
	plainTable.expectAmount(t, client, second)
}

func TestLatePrepareIsFenced(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	var late *protocol.WriteRequest
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if request.GetStep().GetAction() != protocol.TransactionStep_PREPARE {
			return faultNone
		}
		late = request
		return faultDropRequest
	})
	_, err := store.newClient(kvclient.Config{Timeout: 500 * time.Millisecond}).Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first), plainTable.newMutation(kvclient.Update, second))
	expectCode(t, err, sqlerror.Retryable)
	waitUntil(t, "the abort is recorded", func() bool { return store.countMetadata("r") > 0 })
	store.mu.Lock()
	defer store.mu.Unlock()
	if code := store.applyWrite(late).Failure.GetCode(); code != protocol.FailureCode_ABORTED {
		t.Errorf("the late prepare returned %v", code)
	}
}

func TestOnePartitionCommitIsOneRequest(t *testing.T) {
	store := newFakeStore(t, 4)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), plainTable.Table))
	writeCount := store.writeCount.Load()
	transaction := client.Begin()
	for line := range int64(3) {
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{0, 1, line, 0, 0})))
	}
	must(0, transaction.Commit(t.Context()))
	if writes, reads := store.writeCount.Load()-writeCount, store.readCount.Load(); writes != 1 || reads != 0 {
		t.Errorf("the commit took %d writes and %d reads, expected 1 and 0", writes, reads)
	}
}

func TestCommitReportsDeferredDuplicate(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	client := store.newClient(kvclient.Config{})
	for _, next := range []protocol.MutationKind{kvclient.Update, kvclient.Delete} {
		transaction := client.Begin()
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Delete, first), plainTable.newMutation(kvclient.Insert, second)))
		must(transaction.Mutate(t.Context(), plainTable.newMutation(next, second)))
		expectCode(t, transaction.Commit(t.Context()), sqlerror.DuplicateKey)
		plainTable.expectAmount(t, client, first)
		plainTable.expectAmount(t, client, second)
	}
}

// Transactions that only decrement a stock count conflict only when it runs out.
func TestUnobservedUpdatesDoNotConflict(t *testing.T) {
	store, stock, _ := newSplitAccounts(t)
	client := store.newClient(kvclient.Config{})
	decrement := plainTable.newMutation(kvclient.Update, order{0, 1, 0, 0, -4})
	decrement.Filter = plainTable.newFilter(columnAmount, 4)
	observers := []func(*Transaction){
		func(*Transaction) {},
		func(transaction *Transaction) { must(transaction.Get(t.Context(), plainTable.Schema, decrement.Key)) },
		func(transaction *Transaction) {
			must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, stock)))
		},
		func(transaction *Transaction) { transaction.RollbackTo(1) },
		func(*Transaction) {},
		func(*Transaction) {},
	}
	var transactions []*Transaction
	for id, observe := range observers {
		transaction := client.Begin()
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{1, int64(100 + id)})))
		must(transaction.Mutate(t.Context(), decrement))
		observe(transaction)
		transactions = append(transactions, transaction)
	}
	for index, isExpectedToCommit := range []bool{true, false, false, false, true, false} {
		if err := transactions[index].Commit(t.Context()); isExpectedToCommit {
			must(0, err)
		} else {
			expectCode(t, err, sqlerror.Retryable)
		}
	}
	stock[columnAmount] = 2
	plainTable.expectAmount(t, client, stock)
	if count := must(client.Count(t.Context(), plainTable.newScan(plainTable.Primary, 1))); count != 3 {
		t.Errorf("seller 1 has %d rows, expected its first and 2 orders", count)
	}
}

func TestTransactionSwapsUniqueValues(t *testing.T) {
	table, client := newTestTable(20, 1, newCodeIndex(21)), newFakeStore(t, 5).newClient(kvclient.Config{})
	table.insertOrders(t, client, 2, func(index int64) order { return order{0, 1, index, index, 0} })
	transaction := client.Begin()
	for _, o := range []order{{0, 1, 0, 9, 0}, {0, 1, 1, 0, 0}, {0, 1, 0, 1, 0}} {
		must(transaction.Mutate(t.Context(), table.newMutation(kvclient.Put, o)))
	}
	must(0, transaction.Commit(t.Context()))
	table.expectAmount(t, client, order{0, 1, 0, 1, 0})
}

func TestSizeLimits(t *testing.T) {
	t.Parallel()
	client := newFakeStore(t, 6).newClient(kvclient.Config{})
	large := plainTable.newMutation(kvclient.Insert, order{})
	large.Row = make([]byte, MaxTransactionBytes)
	for _, executor := range []Executor{client, client.Begin()} {
		_, err := executor.Mutate(t.Context(), large)
		expectCode(t, err, sqlerror.TransactionTooLarge)
	}
	plainTable.insertOrders(t, client, 10000, func(index int64) order { return order{index % 4, index} })
	scanTable := func(earlierKeyCount uint64, scanCount int) *Transaction {
		transaction := client.Begin()
		transaction.firstRead.Disprove() // Otherwise Commit validates nothing.
		transaction.size.scannedKeyCount = earlierKeyCount
		for range scanCount {
			if count := must(transaction.Count(t.Context(), plainTable.newScan(plainTable.Primary))); count != 10000 {
				t.Fatalf("Count returned %d, expected 10000", count)
			}
		}
		return transaction
	}
	expectCode(t, scanTable(scan.MaxScannedKeys-9999, 1).Commit(t.Context()), sqlerror.TransactionTooLarge)
	must(0, scanTable(0, scan.MaxScannedKeys/10000+1).Commit(t.Context())) // A repeated range counts once.
	transaction := scanTable(0, scan.MaxScannedKeys/10000+1)
	for selection := range transaction.groupCosts {
		transaction.groupCosts[selection] = scan.MaxScannedKeys + 1
	}
	expectCode(t, transaction.Commit(t.Context()), sqlerror.TransactionTooLarge)

	// Repeated scans of disjoint ranges count as the sum of those ranges.
	transaction = client.Begin()
	defer transaction.Rollback()
	for index := int64(0); index <= scan.MaxScannedKeys/2500 && !transaction.size.hasGroupedChecks; index++ {
		must(transaction.Count(t.Context(), plainTable.newScan(plainTable.Primary, index%4)))
	}
	if keyCount := transaction.size.scannedKeyCount; keyCount != 10000 {
		t.Fatalf("four ranges of 2500 keys count as %d keys, expected 10000", keyCount)
	}

	// A search at the limit leaves the validation to its caller, so that unmatched rows cause no conflict.
	search := scanTable(0, scan.MaxScannedKeys/10000)
	defer search.Rollback()
	if must(search.RunSearch(t.Context(), func() error {
		_, err := search.Count(t.Context(), plainTable.newScan(plainTable.Primary))
		return err
	}, isValidationNeeded)) {
		t.Error("RunSearch grouped its scans at the limit")
	}

	// A scan that the statement can do without is discarded at the limit.
	if must(search.TryScans(scan.MaxScannedKeys, func() error {
		_, err := search.Count(t.Context(), plainTable.newScan(plainTable.Primary))
		return err
	})) {
		t.Error("TryScans grouped its scans at the limit")
	}

	// Grouping must free enough keys that it is not repeated after every scan. That of the commit need not.
	scanNearLimit := func() *Transaction {
		transaction := scanTable(0, scan.MaxScannedKeys/10000+1)
		for selection := range transaction.groupCosts {
			transaction.groupCosts[selection] = scan.MaxScannedKeys - 100
		}
		return transaction
	}
	if err := scanNearLimit().Commit(t.Context()); err != nil {
		t.Errorf("commit within the limit: %v", err)
	}
	transaction = scanNearLimit()
	must(0, transaction.addScannedKeys(t.Context(), nil, scan.MaxScannedKeys))
	expectCode(t, transaction.Commit(t.Context()), sqlerror.TransactionTooLarge)

	// The work of merging one range's checks is limited too.
	transaction = scanTable(0, scan.MaxScannedKeys/10000+1)
	transaction.rangeChecks = slices.Repeat(transaction.rangeChecks, 200)
	expectCode(t, transaction.Commit(t.Context()), sqlerror.TransactionTooLarge)
}
