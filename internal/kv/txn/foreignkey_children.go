package txn

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// maxCascadeDepth is InnoDB's limit on the number of tables in a chain of actions.
const maxCascadeDepth = 15

// cascadePath has one step for each parent row whose change has led to a mutation.
type cascadePath []cascadeStep

type cascadeStep struct {
	tableID  uint32
	isUpdate bool
}

// prefetchedChildren holds, for the foreign keys that it has, the keys of the children of all rows that
// a list of mutations deletes. They are grouped by the Lower bound of newChildRange.
type prefetchedChildren map[*rowcodec.ForeignKey]map[string][][]byte

// newChildRange returns the range of the children that have the values of row in columnIndexes, or false if none can.
func newChildRange(key *rowcodec.ForeignKey, row []rowcodec.Value, columnIndexes []int) (rowcodec.Range, bool) {
	values := make([]rowcodec.Value, len(columnIndexes))
	for position, columnIndex := range columnIndexes {
		if values[position] = row[columnIndex]; values[position].IsNull() || key.HasDisjointTypes {
			return rowcodec.Range{}, false
		}
	}
	return key.Child.NewRange(key.ChildIndex, values, rowcodec.Bound{}, rowcodec.Bound{}), true
}

func isRestricting(key *rowcodec.ForeignKey, action protocol.ForeignKey_Action) bool {
	return key.Definition.IsPending || !catalog.ChangesChildren(action)
}

// scanChildren returns the keys of the rows in ranges, which it locks. With stopsAtFirst it returns at most one, without a lock.
func (e *foreignKeyEnforcer) scanChildren(key *rowcodec.ForeignKey, ranges []rowcodec.Range, stopsAtFirst bool) (map[string][][]byte, error) {
	firstCheckIndex, children := len(e.rangeChecks), map[string][][]byte{}
	defer func() { // Error 1062 must not exempt these scans from validation.
		for _, check := range e.rangeChecks[min(firstCheckIndex, len(e.rangeChecks)):] {
			e.outdated.requiredRanges = addToSet(e.outdated.requiredRanges, check)
		}
	}()
	template, reader := scan.Scan{Schema: key.Child}, e.NewReader(ReadOptions{Lock: ForUpdate})
	if stopsAtFirst {
		if reader = e.Transaction; len(ranges) == 1 {
			template.Limit = 1
		}
	}
	var values []rowcodec.Value
	var cacheableKeys [][]byte
	cachedBytes := e.cachedBytes
	collectRows := func(scanner *scan.Scanner) (err error) {
		defer scanner.Close()
		for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
			if values, err = key.Child.DecodeRow(values[:0], row.Value); err != nil {
				return err
			}
			parent, _ := newChildRange(key, values, key.Columns)
			childKey := key.Child.AppendKey(nil, values)
			if children[string(parent.Lower)] = append(children[string(parent.Lower)], childKey); stopsAtFirst {
				return nil
			} else if cachedBytes += len(row.Value); cachedBytes <= maxCachedBytes && len(ranges) > 1 {
				cacheableKeys = append(cacheableKeys, childKey)
			}
		}
		return scanner.Err()
	}
	for grouped := range template.GroupRanges(ranges, scan.NeedsAllRows) {
		if err := collectRows(reader.Scan(e.ctx, grouped)); err != nil || stopsAtFirst && len(children) > 0 {
			return children, err
		}
	}
	// A lock has cached its row. The rows beyond MaxLockCount would otherwise take one round trip for each parent.
	_, err := e.GetMany(e.ctx, key.Child, cacheableKeys)
	return children, err
}

// prefetchChildren shares round trips among the rows of a DELETE. Its actions can remove children, but add none.
func (e *foreignKeyEnforcer) prefetchChildren(mutations []kvclient.Mutation) (prefetchedChildren, error) {
	if len(mutations) < 2 || len(mutations[0].Schema.References) == 0 || slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool {
		return m.Kind != kvclient.Delete || m.ChangesKey || len(m.Filter) > 0 || m.Schema != mutations[0].Schema
	}) {
		return nil, nil
	}
	schema, keys := mutations[0].Schema, make([][]byte, len(mutations))
	for index := range mutations {
		keys[index] = mutations[index].Key
	}
	rows, err := e.GetMany(e.ctx, schema, keys)
	if err != nil {
		return nil, err
	}
	prefetched := prefetchedChildren{}
	for _, key := range schema.References {
		if key.ChildIndex == nil {
			continue
		}
		var ranges []rowcodec.Range
		for _, row := range slices.DeleteFunc(slices.Clone(rows), func(row []byte) bool { return row == nil }) {
			values, err := schema.DecodeRow(nil, row)
			if err != nil {
				return nil, err
			} else if childRange, hasRange := newChildRange(key, values, key.ParentColumns); hasRange {
				ranges = append(ranges, childRange)
			}
		}
		stopsAtFirst := isRestricting(key, key.Definition.OnDelete)
		children, err := e.scanChildren(key, ranges, stopsAtFirst)
		if err != nil {
			return nil, err
		} else if !stopsAtFirst || len(children) == 0 {
			prefetched[key] = children
		}
	}
	return prefetched, nil
}

// applyAction follows the change of a parent from oldRow to newRow, which is nil after a deletion.
func (e *foreignKeyEnforcer) applyAction(
	key *rowcodec.ForeignKey, oldRow, newRow []rowcodec.Value, path cascadePath, prefetched prefetchedChildren,
) (err error) {
	if key.ChildIndex == nil {
		return sqlerror.New(sqlerror.Retryable, "the index of foreign key '%s' is being built or replaced; not applied, retry", key.Definition.Name)
	}
	childRange, hasRange := newChildRange(key, oldRow, key.ParentColumns)
	if !hasRange {
		return nil
	}
	action := key.Definition.OnDelete
	if newRow != nil {
		action = key.Definition.OnUpdate
	}
	deletes := newRow == nil && action == protocol.ForeignKey_CASCADE
	path = append(slices.Clip(path), cascadeStep{key.Parent.Table.Id, newRow != nil})
	// As in InnoDB, an action does not update a table that is already being updated.
	restricts := isRestricting(key, action) || !deletes && slices.Contains(path, cascadeStep{key.Child.Table.Id, true})
	if restricts && key.Child == key.Parent { // As in InnoDB, a row that references itself counts as its own child.
		if own, _ := newChildRange(key, oldRow, key.Columns); bytes.Equal(own.Lower, childRange.Lower) {
			return newViolationError(key, sqlerror.RowIsReferenced)
		}
	}
	children, isPrefetched := prefetched[key]
	if !isPrefetched || restricts && len(children) > 0 {
		children, err = e.scanChildren(key, []rowcodec.Range{childRange}, restricts)
	}
	childKeys := children[string(childRange.Lower)]
	if err != nil || len(childKeys) == 0 {
		return err
	} else if restricts {
		return newViolationError(key, sqlerror.RowIsReferenced)
	}
	if action == protocol.ForeignKey_SET_NULL {
		newRow = make([]rowcodec.Value, len(oldRow))
	}
	if _, err := e.GetMany(e.ctx, key.Child, childKeys); err != nil {
		return err
	}
	if deletes {
		return e.deleteChildren(key, childKeys, childRange, path)
	}
	for index := 0; index < len(childKeys) && err == nil; index++ {
		err = e.updateChild(key, childKeys[index], childRange, newRow, path)
	}
	return err
}

// readChild returns nil if an earlier action has removed the row at rowKey from childRange.
func (e *foreignKeyEnforcer) readChild(key *rowcodec.ForeignKey, rowKey []byte, childRange rowcodec.Range, path cascadePath) ([]rowcodec.Value, error) {
	encoded, err := e.Get(e.ctx, key.Child, rowKey)
	if err != nil || encoded == nil {
		return nil, err
	}
	row, err := key.Child.DecodeRow(nil, encoded)
	if err != nil {
		return nil, err
	} else if current, _ := newChildRange(key, row, key.Columns); !bytes.Equal(current.Lower, childRange.Lower) {
		return nil, nil
	} else if len(path) >= maxCascadeDepth {
		return nil, sqlerror.New(sqlerror.CascadeTooDeep, "Foreign key cascade delete/update exceeds max depth of %d.", maxCascadeDepth)
	}
	return row, nil
}

func (e *foreignKeyEnforcer) deleteChildren(key *rowcodec.ForeignKey, childKeys [][]byte, childRange rowcodec.Range, path cascadePath) error {
	var deletions []kvclient.Mutation
	for _, rowKey := range childKeys {
		if row, err := e.readChild(key, rowKey, childRange, path); err != nil {
			return err
		} else if row != nil {
			deletions = append(deletions, kvclient.Mutation{Kind: kvclient.Delete, Schema: key.Child, Key: rowKey})
		}
	}
	_, err := e.applyMutations(deletions, path)
	return err
}

// updateChild gives the row at rowKey the referenced values of parentRow.
func (e *foreignKeyEnforcer) updateChild(
	key *rowcodec.ForeignKey, rowKey []byte, childRange rowcodec.Range, parentRow []rowcodec.Value, path cascadePath,
) error {
	child := key.Child
	row, err := e.readChild(key, rowKey, childRange, path)
	if err != nil || row == nil {
		return err
	}
	// Only virtual columns can read the columns of an action. ALTER TABLE may be dropping key and adding another rule.
	if catalog.HasPendingRuleOn(child.Table, key.Definition.ColumnIds) {
		return newValidatingError(child)
	}
	for position, columnIndex := range key.Columns {
		if row[columnIndex], err = child.Columns[columnIndex].Convert(parentRow[key.ParentColumns[position]], 1); err != nil {
			return newViolationError(key, sqlerror.RowIsReferenced) // As in InnoDB, for a NULL or a string that does not fit.
		}
	}
	if catalog.WritesGenerationInput(child.Table, key.Definition) {
		if e.client.ApplyRowRules == nil {
			return sqlerror.New(sqlerror.NotSupported, "this client cannot compute the generated columns of table '%s'", child.Table.Name)
		} else if err := e.client.ApplyRowRules(e.ctx, child, row); err != nil {
			return err
		}
	}
	encoded, err := child.AppendRow(nil, row)
	if err != nil {
		return err
	}
	newKey := child.AppendKey(nil, row)
	mutations := []kvclient.Mutation{{Kind: kvclient.Put, Schema: child, Key: newKey, Row: encoded}}
	if !bytes.Equal(newKey, rowKey) {
		// Routers' expressions, which would check a row that moves behind the validation, are not evaluated here.
		if catalog.HasPendingConstraint(child.Table) || slices.ContainsFunc(child.Table.Columns, (*protocol.Column).HasGuard) {
			return newValidatingError(child)
		}
		mutations = []kvclient.Mutation{
			{Kind: kvclient.Delete, Schema: child, Key: rowKey, ChangesKey: true}, {Kind: kvclient.Insert, Schema: child, Key: newKey, Row: encoded},
		}
	}
	for _, columnIndex := range key.Columns {
		if child.Columns[columnIndex].Definition.AutoIncrement && e.client.ObserveCascadedValue != nil {
			if err := e.client.ObserveCascadedValue(e.ctx, child, columnIndex, row); err != nil {
				return err
			}
		}
	}
	savepoint := e.GetSavepoint()
	if _, err = e.applyMutations(mutations, path); err == nil {
		err = e.checkInsertsSince(e.ctx, savepoint)
	}
	if sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		duplicate := sqlerror.New(sqlerror.DuplicateInCascade, "Foreign key constraint would lead to a duplicate entry in a child table")
		duplicate.Detail = catalog.NewForeignKeyDetail(key, " '"+child.Table.Name+"' of '"+key.Parent.Table.Name+"': "+sqlerror.From(err).Message)
		return duplicate
	}
	return err
}

func newValidatingError(schema *rowcodec.Schema) error {
	return sqlerror.New(sqlerror.Retryable, "ALTER TABLE is validating the rows of table '%s'; not applied, retry", schema.Table.Name)
}
