package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// A transfer commits between the two reads of the first attempt, which then fails on their sum.
func TestErrorOfInconsistentReadsIsNotReturned(t *testing.T) {
	t.Parallel()
	store, first, second := newSplitAccounts(t)
	client, dataError := store.newClient(kvclient.Config{}), sqlerror.New(sqlerror.NullNotAllowed, "the sum differs")
	runners := map[string]func(body func(context.Context, Executor) error) error{
		"transaction": func(body func(context.Context, Executor) error) error {
			return client.RunTransaction(t.Context(), func(transaction *Transaction) error { return body(t.Context(), transaction) })
		},
		"query": func(body func(context.Context, Executor) error) error {
			err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error { return body(ctx, client) })
			return err
		},
	}
	total := first[columnAmount] + second[columnAmount]
	debit, credit := first, second
	debit[columnAmount], credit[columnAmount] = -1, 1
	for name, run := range runners {
		for expectedSum, expectedErr := range map[int64]error{total: nil, -1: dataError} {
			attemptCount := 0
			err := run(func(ctx context.Context, executor Executor) error {
				readAmount := func(o order) int64 {
					return plainTable.decodeOrder(must(executor.GetMany(ctx, plainTable.Schema, [][]byte{plainTable.getKey(o)}))[0])[columnAmount]
				}
				sum := readAmount(first)
				if attemptCount++; attemptCount == 1 {
					must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, debit), plainTable.newMutation(kvclient.Update, credit)))
				}
				if sum+readAmount(second) != expectedSum {
					return dataError
				}
				return nil
			})
			require.Equal(t, expectedErr, err, name)
			require.Greater(t, attemptCount, 1, name)
		}
	}
}

// Without a lock, as after a leader's crash, another client can insert the key.
func TestUndoneInsertIsValidated(t *testing.T) {
	t.Parallel()
	store, first, _ := newSplitAccounts(t)
	client, insert := store.newClient(kvclient.Config{}), plainTable.newMutation(kvclient.Insert, order{9, 9})
	transaction := client.Begin()
	transaction.SetOptions(TransactionOptions{ChecksInserts: true})
	must(transaction.Mutate(t.Context(), insert))
	transaction.RollbackStatementsTo(0)
	must(client.Mutate(t.Context(), insert, plainTable.newMutation(kvclient.Update, first)))
	must(transaction.Get(t.Context(), plainTable.Schema, plainTable.getKey(first)))
	require.ErrorIs(t, transaction.Commit(t.Context()), kvclient.ErrConflict)
}

// A transfer commits between two reads of a query that also sees a write of its transaction.
func TestQueryWithOwnWritesShowsOneState(t *testing.T) {
	t.Parallel()
	store, first, second := newSplitAccounts(t)
	client, own := store.newClient(kvclient.Config{}), first
	own[2]++
	transaction := client.Begin()
	must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, own)))
	reader, debit, credit := transaction.NewReader(ReadOptions{IsUnvalidated: true}), first, second
	debit[columnAmount], credit[columnAmount] = -1, 1
	for _, scanOrder := range []protocol.ScanOrder{scan.Unordered, scan.Ascending, scan.Descending} {
		tableScan, attemptCount := plainTable.newScan(plainTable.Primary, first[0]), 0
		tableScan.Order, tableScan.Limit = scanOrder, 2
		var total int64
		require.NoError(t, client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
			total = must(sumAmounts(ctx, reader, plainTable, tableScan))
			if attemptCount++; attemptCount == 1 {
				must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, debit), plainTable.newMutation(kvclient.Update, credit)))
			}
			total += plainTable.decodeOrder(must(reader.Get(ctx, plainTable.Schema, plainTable.getKey(second))))[columnAmount]
			return nil
		}))
		require.Equal(t, first[columnAmount]+own[columnAmount]+second[columnAmount], total, scanOrder)
	}
	must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, debit)))
	require.NoError(t, transaction.Commit(t.Context()))
}

// The insert is prepared, because an update in another partition comes first.
func TestDuplicateOfStaleScanIsAConflict(t *testing.T) {
	t.Parallel()
	store, first, second := newSplitAccounts(t)
	client := store.newClient(kvclient.Config{})
	added := second
	added[2]++
	for _, isStale := range []bool{true, false} {
		transaction := client.Begin()
		must(transaction.Count(t.Context(), plainTable.newScan(plainTable.Primary)))
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Put, first), plainTable.newMutation(kvclient.Insert, added)))
		if isStale {
			must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, added)))
			require.ErrorIs(t, transaction.Commit(t.Context()), kvclient.ErrConflict)
		} else {
			expectCode(t, transaction.Commit(t.Context()), sqlerror.DuplicateKey)
		}
	}
}

// abandonWrite applies mutations through a router that dies after its step lastAction.
func (f *fakeStore) abandonWrite(lastAction protocol.TransactionStep_Action, mutations ...kvclient.Mutation) {
	dead, isDying := f.newClient(kvclient.Config{}), make(chan struct{}, 1)
	var preparedIDs sync.Map
	f.setFaults(func(request *protocol.WriteRequest) writeFault {
		step := request.GetStep()
		id := string(step.GetTransaction().GetId())
		if step.GetAction() == protocol.TransactionStep_PREPARE {
			preparedIDs.Store(id, true)
		}
		if step.GetAction() <= lastAction {
			return faultNone
		} else if _, isPrepared := preparedIDs.Load(id); !isPrepared { // A late cleanup of an earlier transaction.
			return faultDropRequest
		}
		select {
		case isDying <- struct{}{}:
		default:
		}
		return faultDropRequest
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = dead.Mutate(ctx, mutations...)
	}()
	<-isDying
	cancel()
	<-done
	dead.Close()
	dead.Config.Pool.Close()
	f.setFaults(nil)
}

func TestBackfillIgnoresDuplicateOfCommittedDelete(t *testing.T) {
	t.Parallel()
	store, first, second := newSplitAccounts(t)
	client, duplicate, unique := store.newClient(kvclient.Config{}), second, newCodeIndex(21)
	duplicate[2]++
	unique.Public = false
	must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, duplicate)))
	store.abandonWrite(protocol.TransactionStep_COMMIT, plainTable.newMutation(kvclient.Update, first), plainTable.newMutation(kvclient.Delete, duplicate))
	require.NoError(t, backfill.NewRunner(client.Client, nil).BackfillIndex(t.Context(), newTestTable(20, 2, unique).Table, 21, nil, nil))
}

func TestOneAttemptResolvesAllPartitionsOfDeadRouter(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 1)
	store.splitEvenly(32)
	var mutations []kvclient.Mutation
	for seller := range int64(200) {
		mutations = append(mutations, plainTable.newMutation(kvclient.InsertIgnore, order{seller}))
	}
	store.abandonWrite(protocol.TransactionStep_PREPARE, mutations...)
	attemptIDs := map[string]bool{}
	// The clock is ahead, so the locks count as expired at once.
	client := store.newClient(kvclient.Config{Now: func() time.Time { return time.Now().Add(2 * kvclient.LockTimeout) }})
	must(client.Count(t.Context(), newTestTable(30, 1).newScan(newTestTable(30, 1).Primary))) // Loads the routes.
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if step := request.GetStep(); step.GetAction() == protocol.TransactionStep_PREPARE {
			attemptIDs[string(step.Transaction.Id)] = true
		}
		return faultNone
	})
	must(client.Mutate(t.Context(), mutations...))
	store.setFaults(nil)
	require.LessOrEqual(t, len(attemptIDs), 3)
}

func TestNoWaitAwaitsTheResolutionOfPreparedHolder(t *testing.T) {
	runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
		var isResolved atomic.Bool
		time.AfterFunc(2*time.Second, func() { isResolved.Store(true) })
		p.leader.Handle(protocol.MethodWrite, func(call transport.Call) { call.Reply(&protocol.WriteResponse{}) })
		p.leader.Handle(protocol.MethodLock, func(call transport.Call) {
			time.AfterFunc(10*time.Millisecond, func() {
				outcome := &protocol.LockOutcome{IsGranted: isResolved.Load(), IsHolderPrepared: !isResolved.Load(), HasRow: true}
				call.Reply(&protocol.LockResponse{KeyCount: 1, Outcomes: []*protocol.LockOutcome{outcome}})
			})
		})
		transaction := p.client.Begin()
		transaction.options.LocksRows = true
		_, err := transaction.NewReader(ReadOptions{Lock: ForUpdate, Policy: NoWait}).Get(t.Context(), plainTable.Schema, plainTable.getKey(order{}))
		transaction.Rollback()
		require.NoError(t, err)
	})
}
