package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// childTables remembers, for a table such as orders, the table whose rows transactions insert
// next under the same key columns, such as order_items. The insert of a parent row then also
// locks that prefix and learns that it is empty, so the children need no round trip.
// A wrong or evicted entry costs one round trip.
type childTables [256]atomic.Uint64

func (c *childTables) setChild(parentID, childID uint32) {
	c[byte(parentID)].Store(uint64(parentID)<<32 | uint64(childID))
}

// buildChildPrefix returns nil unless the table of the row at key has a known child.
func (c *childTables) buildChildPrefix(table *protocol.Table, key []byte) []byte {
	pair := c[byte(table.Id)].Load()
	if uint32(pair>>32) != table.Id {
		return nil
	}
	return replaceIndexID(table, key, uint32(pair))
}

func replaceIndexID(table *protocol.Table, key []byte, id uint32) []byte {
	key = bytes.Clone(key)
	binary.BigEndian.PutUint32(key[hashvector.GetVectorLength(table.Layout):], id)
	return key
}

// parentInsert is a transaction's latest insert of one row that was not the child of another.
type parentInsert struct {
	tableID uint32
	key     []byte
}

func (p *parentInsert) isParentOf(table *protocol.Table, key []byte) bool {
	vectorLength := hashvector.GetVectorLength(table.Layout)
	columnsOffset := vectorLength + rowcodec.IndexIDLength
	return p.tableID != table.Id && bytes.HasPrefix(p.key, key[:vectorLength]) &&
		bytes.HasPrefix(key[columnsOffset:], p.key[columnsOffset:])
}

// hasEmptyPrefix reports whether key was absent when s, which may be nil, locked its latest prefix.
func (s *lockSet) hasEmptyPrefix(key []byte) bool {
	return s != nil && s.emptyPrefix != nil && bytes.HasPrefix(key, s.emptyPrefix)
}

// newInsertLockRequest plans the locks of an insert whose first row is at key.
func (t *Transaction) newInsertLockRequest(schema *rowcodec.Schema, key []byte, isOnlyKey bool) *protocol.LockRequest {
	request := newLockRequest(schema, rowlock.Exclusive, forInsert)
	if schema.Table.HoldsIndexEntries {
		return request
	}
	if t.parent.isParentOf(schema.Table, key) {
		t.client.childTables.setChild(t.parent.tableID, schema.Table.Id)
	} else if isOnlyKey {
		t.parent, request.Prefix = parentInsert{schema.Table.Id, key}, t.client.childTables.buildChildPrefix(schema.Table, key)
	}
	return request
}

// StartInsert starts transaction.Mutate of m, if that is an insert that needs one lock. The
// caller finishes it by making that call.
func (p *PendingCall) StartInsert(transaction *Transaction, m *kvclient.Mutation) bool {
	t := transaction
	if !t.options.LocksRows || !t.options.ChecksInserts || !canInsertUnchecked(m) || t.locks.hasEmptyPrefix(m.Key) ||
		t.locks.findLock(m.Key).isHeld || t.locks.countLocks() >= MaxLockCount {
		return false
	}
	if t.listParentReads([]kvclient.Mutation{*m}) != nil { // Mutate reads them while it locks.
		return false
	}
	if entry := p.call.FindLeader(m.Key); entry == nil || t.locks == nil && !t.client.AdmitsTransaction(entry) {
		return false
	}
	locks, request := t.getLocks(t.client), t.newInsertLockRequest(m.Schema, bytes.Clone(m.Key), true)
	request.Keys = [][]byte{m.Key}
	locks.initializePoll(request, DefaultLockWaitTimeout)
	locks.started, t.startedRequest = &p.call, request
	p.call.StartLock(request)
	return true
}

// lockInsertedKeys locks the row keys and unique index entries of inserts into table. They belong to schema, which is
// table or the entries of a global index. It records the rows that it finds, which makes those inserts fail.
func (t *Transaction) lockInsertedKeys(ctx context.Context, table, schema *rowcodec.Schema, keys [][]byte) error {
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return t.locks.hasEmptyPrefix(key) || t.locks.findLock(key).mode == rowlock.Increment
	})
	if len(keys) == 0 {
		return nil
	}
	if err := t.findLockedDuplicates(ctx, table, schema, keys); err != nil {
		return err
	}
	request := t.startedRequest
	if t.startedRequest = nil; request == nil {
		request = t.newInsertLockRequest(schema, keys[0], len(keys) == 1)
	}
	rows, err := t.acquireRows(ctx, schema, request, Wait, keys...)
	if err == nil && slices.ContainsFunc(rows, func(row scan.Row) bool { return row.Value != nil }) {
		t.statement.isDuplicateFirstRow = t.statement.isDuplicateFirstRow || !t.statement.hasFoundRow
		err = t.confirmDuplicates(ctx, table, schema, rows)
	}
	for index := 0; index < len(rows) && err == nil; index++ {
		row := rows[index]
		// The commit of an unread insert checks that its key is absent.
		_, wasRead := t.reads[string(row.Key)]
		if wasRead || row.Value != nil || mutation.HasAnyUniqueIndex(schema) || schema.Table.HoldsIndexEntries {
			err = t.recordLockedRead(schema, row, row.Value != nil)
		}
	}
	return err
}

// findLockedDuplicates does the work of confirmDuplicates for the keys that are locked already, whose rows no lock request returns.
func (t *Transaction) findLockedDuplicates(ctx context.Context, table, schema *rowcodec.Schema, keys [][]byte) error {
	var rows []scan.Row
	for _, key := range keys {
		if lock := t.locks.findLock(key); lock.isHeld && !lock.wasAbsent && t.writes.Find(key) < 0 {
			rows = append(rows, scan.Row{Key: key})
		}
	}
	if rows == nil || !t.hasEmptyScan() {
		return nil
	}
	return t.confirmDuplicates(ctx, table, schema, rows)
}

func (t *Transaction) hasEmptyScan() bool {
	return slices.ContainsFunc(t.rangeChecks, func(check *protocol.RangeCheck) bool { return check.Digest.Equals(nil) })
}

// confirmDuplicates reads rows again linearizably, because no commit may follow error 1062 to validate it.
func (t *Transaction) confirmDuplicates(ctx context.Context, table, schema *rowcodec.Schema, rows []scan.Row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	values, err := t.client.GetMany(ctx, schema, keys)
	for index, value := range values {
		rows[index].Value = value
	}
	if err != nil || !t.hasEmptyScan() {
		return err
	}
	duplicates, err := t.readDuplicates(ctx, table, schema, rows)
	t.outdated.candidates = append(t.outdated.candidates, duplicates...)
	return err
}

// readReferencedRows returns the rows of table that found, which are rows or index entries of schema, refer to.
func (c *Client) readReferencedRows(ctx context.Context, table, schema *rowcodec.Schema, found []scan.Row) (rows []scan.Row, err error) {
	var keys [][]byte
	for _, row := range found {
		switch id, _ := rowcodec.GetIndexID(schema.Table.Layout, row.Key); {
		case row.Value == nil:
		case id == table.Table.Id:
			rows = append(rows, row)
		case schema == table:
			keys = append(keys, table.AppendRowKey(nil, row.Key, row.Value))
		default:
			key, err := table.DeriveRowKey(row.Value)
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	values, err := c.GetMany(ctx, table, keys)
	for index, value := range values {
		if value != nil {
			rows = append(rows, scan.Row{Key: keys[index], Value: value})
		}
	}
	return rows, err
}
