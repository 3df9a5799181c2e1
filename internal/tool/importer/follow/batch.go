package follow

import (
	"bytes"
	"context"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

const (
	// maxBatchBytes is the Change.estimateBytes after which a batch takes no further transaction.
	maxBatchBytes = 3 << 20
	// maxWholeTransactionBytes is the size above which a transaction stops the import, unless the operator lets it be split.
	maxWholeTransactionBytes = txn.MaxTransactionBytes
)

// netChange is the effect of one or more changes on one key.
type netChange struct {
	schema *rowcodec.Schema
	key    []byte
	// before and after are nil if the row is absent.
	before, after []rowcodec.Value
	encodedAfter  []byte
}

// step is either net changes of distinct keys, or changes with referential actions, which keep their order.
type step struct {
	netChanges []netChange
	indexByKey map[string]int
	cascading  []Change
}

// batch is consecutive transactions of one source, which commit as one. So the cluster always has a state that the source had.
type batch struct {
	steps []*step
	// ids has the transactions that end in the batch. last is the last one that does, or an advance, or nil.
	ids  []*transactionID
	last *transaction
	// part is set if the batch ends inside a transaction.
	part      *transaction
	byteCount int
	// lastCommitTime is the Unix time of the last transaction, or zero.
	lastCommitTime uint32
	// err says that the batch cannot be applied.
	err error
}

func (b *batch) addTransaction(t *transaction) {
	for index := range t.changes {
		if err := b.addChange(&t.changes[index]); err != nil && b.err == nil {
			b.err = fmt.Errorf("a row of table %s cannot be stored: %w", t.changes[index].Schema.Table.Name, err)
		}
	}
	if t.appliedRowCount > 0 {
		b.part = t
		return
	}
	if b.last = t; t.id != nil {
		const idBytes = 32
		b.ids, b.part, b.lastCommitTime, b.byteCount = append(b.ids, t.id), nil, t.time, b.byteCount+idBytes
	}
}

func (b *batch) addChange(change *Change) error {
	b.byteCount += change.estimateBytes()
	isCascading := change.HasReferentialAction()
	if len(b.steps) == 0 || (b.steps[len(b.steps)-1].cascading != nil) != isCascading {
		b.steps = append(b.steps, &step{indexByKey: map[string]int{}})
	}
	current, schema := b.steps[len(b.steps)-1], change.Schema
	if isCascading {
		current.cascading = append(current.cascading, *change)
		return nil
	}
	var net *netChange
	if change.Before != nil {
		net = current.findNetChange(schema, schema.AppendKey(nil, change.Before), change.Before)
		net.after, net.encodedAfter = nil, nil
	}
	if change.After == nil {
		return nil
	}
	if key := schema.AppendKey(nil, change.After); net == nil || !bytes.Equal(key, net.key) {
		net = current.findNetChange(schema, key, nil)
	}
	var err error
	if net.after != nil {
		// The source's collation tells these keys apart, and the cluster's does not.
		return schema.NewDuplicateError(schema.Primary, change.After)
	}
	net.after = change.After
	net.encodedAfter, err = schema.AppendRow(nil, change.After)
	return err
}

// findNetChange returns the entry of key, which it adds if necessary. The result is valid until the next call.
func (s *step) findNetChange(schema *rowcodec.Schema, key []byte, before []rowcodec.Value) *netChange {
	index, exists := s.indexByKey[string(key)]
	if !exists {
		index = len(s.netChanges)
		s.indexByKey[string(key)] = index
		s.netChanges = append(s.netChanges, netChange{schema: schema, key: key, before: before})
	}
	return &s.netChanges[index]
}

// batchQueue passes batches from one producer to one consumer. A batch grows for as long as the consumer is busy.
type batchQueue struct {
	// growing holds the batch between two additions. full is unbuffered, so only one batch is ever queued.
	growing, full chan *batch
}

func newBatchQueue() batchQueue {
	return batchQueue{growing: make(chan *batch, 1), full: make(chan *batch)}
}

// addTransaction blocks once the batch has maxBytes.
func (q batchQueue) addTransaction(ctx context.Context, t *transaction, maxBytes int) error {
	var current *batch
	select {
	case current = <-q.growing:
	default:
		current = &batch{}
	}
	current.addTransaction(t)
	if current.byteCount < maxBytes && current.part == nil && current.err == nil {
		q.growing <- current
		return nil
	}
	select {
	case q.full <- current:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// close follows the last addTransaction.
func (q batchQueue) close() { close(q.growing) }

// takeBatch returns nil after the last batch.
func (q batchQueue) takeBatch() *batch {
	select {
	case current := <-q.growing:
		return current
	case current := <-q.full:
		return current
	}
}
