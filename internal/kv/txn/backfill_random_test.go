package txn

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const contendedRowCount, contendedValueCount = 6, 24

// randomPreparer keeps random writes prepared in rows that share one hash vector. Its methods require the store's mu.
type randomPreparer struct {
	*shortcutFixture
	random           *rand.Rand
	transactionCount uint64
	prepared         []*protocol.TransactionRef
}

func (p *randomPreparer) newRow(line int) order {
	return order{firstRow[0], firstRow[1], int64(100 + line), 100 + p.random.Int64N(contendedValueCount), p.random.Int64N(2)}
}

// prepareWrites prepares puts and deletes of up to two rows, unless a lock or a duplicate refuses them.
func (p *randomPreparer) prepareWrites() {
	p.transactionCount++
	transaction := &protocol.TransactionRef{
		Id: binary.BigEndian.AppendUint64(make([]byte, 8), p.transactionCount), PrimaryKey: p.table.getKey(secondRow), StartedAt: time.Now().UnixNano(),
	}
	request := kvclient.NewStepRequest(protocol.TransactionStep_PREPARE, transaction, p.table.getKey(firstRow))
	for _, line := range p.random.Perm(contendedRowCount)[:1+p.random.IntN(2)] {
		row := p.newRow(line)
		write := &protocol.Mutation{Kind: kvclient.Delete, TableId: p.table.Table.Id, TableVersion: p.table.Table.Version, Key: p.table.getKey(row)}
		if p.random.IntN(4) > 0 {
			write.Kind, write.Row = kvclient.Put, p.encodeRow(row)
		}
		request.Mutations = append(request.Mutations, write)
	}
	if p.store.applyWrite(request).Failure == nil {
		p.prepared = append(p.prepared, transaction)
	}
}

// resolveWrites commits or aborts each prepared transaction with the given probability.
func (p *randomPreparer) resolveWrites(probability float64) {
	p.prepared = slices.DeleteFunc(p.prepared, func(transaction *protocol.TransactionRef) bool {
		if p.random.Float64() >= probability {
			return false
		}
		action := protocol.TransactionStep_RESOLVE_COMMITTED
		if p.random.IntN(3) == 0 {
			action = protocol.TransactionStep_RESOLVE_ABORTED
		}
		p.store.applyWrite(kvclient.NewStepRequest(action, transaction, p.table.getKey(firstRow)))
		return true
	})
}

// Writes are prepared both before and after the index exists, and some of them outlast the build.
func TestBackfillBesideRandomPreparedWrites(t *testing.T) {
	t.Parallel()
	builtUniqueCount := 0
	for seed := range uint64(60) {
		p := &randomPreparer{shortcutFixture: newShortcutFixture(t), random: rand.New(rand.NewPCG(seed, 0))}
		newIndex := []func(uint32) *protocol.Index{newAmountIndex, newCodeIndex}[seed%2]
		for line := range contendedRowCount - 1 {
			p.writeRows(kvclient.Insert, p.newRow(line))
		}
		p.store.mu.Lock()
		p.prepareWrites()
		p.prepareWrites()
		p.store.mu.Unlock()

		index := newIndex(21)
		index.Public = false
		p.table = newTestTable(20, 2, index)
		runner := backfill.NewRunner(p.client.Client, nil)
		require.NoError(t, runner.PushSchema(t.Context(), p.table.Table))
		p.store.setReadHook(func(*protocol.ReadRequest) { p.resolveWrites(0.3) })
		stepCount := 0
		p.store.setFaults(func(request *protocol.WriteRequest) writeFault {
			if request.GetBackfill() != nil {
				p.resolveWrites(0.6)
				if stepCount++; stepCount < 8 {
					p.prepareWrites()
					p.prepareWrites()
				}
			}
			return faultNone
		})
		err := runner.BackfillIndex(t.Context(), p.table.Table, index.Id, nil, nil)
		p.store.setReadHook(func(*protocol.ReadRequest) {})
		p.store.mu.Lock()
		p.resolveWrites(1)
		p.store.mu.Unlock()
		if index.Unique && sqlerror.HasCode(err, sqlerror.DuplicateKey) {
			continue
		}
		require.NoError(t, err, "seed %d", seed)
		builtUniqueCount += int(seed % 2)

		p.table = newTestTable(20, 3, newIndex(index.Id))
		rows := p.scanRows(p.client, p.table.newScan(p.table.Primary, firstRow[0]))
		require.ElementsMatch(t, rows, p.scanRows(p.client, p.table.newScan(p.table.Indexes[0], firstRow[0])), "seed %d", seed)
		// The scan above also passes if a row has only a stale entry.
		for _, row := range rows {
			values := []int64{row[0], row[columnAmount]}
			if index.Unique {
				values = []int64{row[0], row[1], row[columnCode]}
			}
			require.Contains(t, p.scanRows(p.client, p.table.newScan(p.table.Indexes[0], values...)), row, "seed %d", seed)
		}
	}
	require.Positive(t, builtUniqueCount)
}
