package simulation

import (
	"context"
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const (
	accountCount   = 10
	initialBalance = 1000
)

// bankWorkload moves money between partitions. Each transfer also inserts a
// ledger row, so the final balances show exactly which transfers were applied.
type bankWorkload struct{ transfers []*transfer }

type transfer struct {
	ledgerID rowID
	from, to rowID
	amount   int64
	outcome  outcome
}

func getAccountID(index int64) rowID {
	return rowID{table: "accounts", seller: max(hotSeller, index-2), id: index}
}

func (w *bankWorkload) loadRows(r *router) {
	var mutations []kvclient.Mutation
	for index := range int64(accountCount) {
		owner := getAccountID(index)
		owner.table = "owners"
		mutations = append(mutations, r.newMutation(kvclient.Insert, getAccountID(index), initialBalance), r.newMutation(kvclient.Insert, owner, 0))
	}
	_, err := r.client.Mutate(context.Background(), mutations...)
	requireSuccess("load the accounts", err)
}

func (w *bankWorkload) runStep(r *router) bool {
	switch rand.IntN(6) {
	case 0:
		return checkTotal(r.scanTablesAtomically("accounts"))
	case 1:
		if rand.IntN(2) == 0 {
			return checkTotal(chooseOne(w.readSnapshot, (*router).joinAccounts)(r))
		}
		return checkTotal(r.queryAccounts())
	}
	from := rand.Int64N(accountCount)
	t := &transfer{
		ledgerID: rowID{table: "ledger", seller: drawSeller(), id: int64(len(w.transfers))},
		from:     getAccountID(from), to: getAccountID((from + 1 + rand.Int64N(accountCount-1)) % accountCount),
		amount: 1 + rand.Int64N(100), outcome: unknown,
	}
	w.transfers = append(w.transfers, t)
	t.outcome = r.classify(chooseOne(t.runStatement, t.runTransaction)(r))
	return t.outcome == acknowledged
}

func (t *transfer) runStatement(r *router) error {
	_, err := r.client.Mutate(context.Background(),
		r.newMutation(kvclient.Update, t.from, -t.amount), r.newMutation(kvclient.Update, t.to, t.amount), r.newMutation(kvclient.Insert, t.ledgerID, t.amount))
	return err
}

func (t *transfer) runTransaction(r *router) error {
	transaction := r.client.Begin()
	fromBalance, err := r.readValue(transaction, t.from)
	if err != nil {
		return err
	}
	toBalance, err := r.readValue(transaction, t.to)
	if err != nil {
		return err
	}
	if _, err := transaction.Mutate(context.Background(), r.newMutation(kvclient.Replace, t.from, fromBalance-t.amount),
		r.newMutation(kvclient.Replace, t.to, toBalance+t.amount), r.newMutation(kvclient.Insert, t.ledgerID, t.amount)); err != nil {
		return err
	}
	return transaction.Commit(context.Background())
}

// queryAccounts reads all accounts as an autocommit SELECT does, by a scan or by key.
func (r *router) queryAccounts() (rows map[rowID]int64, err error) {
	isScan := rand.IntN(2) == 0
	err = r.client.RunQuery(context.Background(), func(ctx context.Context, _ *scan.ReadSet) (err error) {
		executor := queryExecutor{r.client, ctx}
		if isScan {
			rows, err = r.scanTable(executor, "accounts")
			return err
		}
		rows = map[rowID]int64{}
		for index := int64(0); index < accountCount && err == nil; index++ {
			rows[getAccountID(index)], err = r.readValue(executor, getAccountID(index))
		}
		return err
	})
	return rows, err
}

// joinAccounts reads the accounts only through a join at the stores. Its scan is of their owners, which never change.
func (r *router) joinAccounts() (map[rowID]int64, error) {
	owners, accounts := r.getSchema("owners"), r.getSchema("accounts")
	snapshot, err := r.client.TakeGroupSnapshot(context.Background(), []*protocol.TableGroup{{Id: owners.Table.GroupId}})
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	step := &protocol.JoinStep{TableId: accounts.Table.Id, TableVersion: accounts.Table.Version, KeyColumns: []uint32{0, 1}}
	step.Table, err = accounts.Table.MarshalVT()
	requireSuccess("encode a table", err)
	balanceColumn, schema := len(owners.Columns)+valueColumn, rowcodec.NewJoinedSchema(owners, accounts)
	join := &protocol.ScanJoin{Steps: []*protocol.JoinStep{step}, Columns: []uint32{1, uint32(balanceColumn)}}
	scanner := r.client.Scan(snapshot.Attach(context.Background()),
		scan.Scan{Schema: owners, Range: owners.NewRange(owners.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{}), Join: join})
	defer scanner.Close()
	balances, values := map[rowID]int64{}, make([]rowcodec.Value, len(schema.Columns))
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		requireSuccess("decode a joined row", schema.DecodeColumns(values, join.Columns, row.Value))
		balances[getAccountID(values[1].Int())] += values[balanceColumn].Int()
	}
	return balances, scanner.Err()
}

func checkTotal(rows map[rowID]int64, err error) bool {
	if err != nil {
		return false
	}
	var total int64
	for _, balance := range rows {
		total += balance
	}
	if total != accountCount*initialBalance {
		failf("a query or a committed transaction read a total of %d, expected %d: %v", total, accountCount*initialBalance, rows)
	}
	return true
}

func (w *bankWorkload) verify(r *router) {
	var rows map[rowID]int64
	waitUntil("scan the accounts", recoveryTimeout, func() (err error) {
		rows, err = r.scanTablesAtomically("accounts", "ledger")
		return err
	})
	changes := map[rowID]int64{}
	for _, t := range w.transfers {
		_, isApplied := rows[t.ledgerID]
		if t.outcome != unknown && isApplied != (t.outcome == acknowledged) {
			failf("transfer %+v: applied = %t", *t, isApplied)
		}
		if isApplied {
			changes[t.from] -= t.amount
			changes[t.to] += t.amount
		}
	}
	for index := range int64(accountCount) {
		if id := getAccountID(index); rows[id] != initialBalance+changes[id] {
			failf("account %v has %d, but the ledger implies %d", id, rows[id], initialBalance+changes[id])
		}
	}
}

// readSnapshot reads each account in a query of its own, in a transaction WITH CONSISTENT SNAPSHOT or a READ ONLY one.
// The former must also have the latest transfer that was acknowledged before its start.
func (w *bankWorkload) readSnapshot(r *router) (map[rowID]int64, error) {
	transaction, known := r.client.Begin(), r.watcher.Get()
	defer transaction.Rollback()
	readRow := func(id rowID) (value int64, _ error) {
		err := transaction.RunSnapshotQuery(context.Background(), known, func(ctx context.Context, _ *scan.ReadSet) (err error) {
			value, err = r.readValue(queryExecutor{transaction, ctx}, id)
			return err
		})
		return value, err
	}
	if rand.IntN(2) == 0 {
		var latest *transfer
		for _, t := range w.transfers {
			if t.outcome == acknowledged {
				latest = t
			}
		}
		if err := transaction.TakeSnapshot(context.Background(), known); err != nil {
			return nil, err
		}
		if latest != nil {
			if amount, err := readRow(latest.ledgerID); err == nil && amount != latest.amount {
				failf("a snapshot lacks the acknowledged transfer %+v", *latest)
			}
		}
	}
	rows := map[rowID]int64{}
	for index := range int64(accountCount) {
		balance, err := readRow(getAccountID(index))
		if err != nil {
			return nil, err
		}
		rows[getAccountID(index)] = balance
	}
	r.cluster.counts["snapshot-transactions"]++
	return rows, nil
}
