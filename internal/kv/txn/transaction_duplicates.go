package txn

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// outdatedChecks are the checks of reads that the client has since seen to be outdated. An ORM's
// "find or create" reads no row, fails to insert it, reads it again and commits.
type outdatedChecks struct {
	rowChecks []*protocol.RowCheck
	// duplicates has, for scans that found no row, the duplicates that they would find now, by row key.
	duplicates map[*protocol.RangeCheck]map[string]tableRow
	// requiredRows and requiredRanges found no row, but their statement did. They stay checked; see EndStatement.
	requiredRows   map[*protocol.RowCheck]bool
	requiredRanges map[*protocol.RangeCheck]bool
	// candidates are the stored rows that the inserts of the running Mutate have met.
	candidates []tableRow
	// lastRead is the evaluator's latest read, a row or an index entry. After error 1062 it is the colliding key.
	lastRead tableRow
	// collidingTable is nil unless a mutation of the running Mutate has collided with a stored key in that table.
	collidingTable *rowcodec.Schema
}

type tableRow struct {
	schema *rowcodec.Schema
	row    scan.Row
}

// resolveDuplicates follows a Mutate that has returned err, and returns its final error. Error 1062 shows the client
// all duplicates of plain inserts. Other mutations can free keys of their own, so only their colliding key counts.
func (t *Transaction) resolveDuplicates(ctx context.Context, mutations []kvclient.Mutation, err error) error {
	duplicates, collision, table := t.outdated.candidates, t.outdated.lastRead, t.outdated.collidingTable
	t.outdated.candidates, t.outdated.lastRead, t.outdated.collidingTable = nil, tableRow{}, nil
	if !sqlerror.HasCode(err, sqlerror.DuplicateKey) || t.statement.ignoresDuplicates {
		return err
	}
	if slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool { return m.Kind != kvclient.Insert }) {
		if table == nil || !t.hasEmptyScan() {
			return err
		}
		var readErr error
		if duplicates, readErr = t.readDuplicates(ctx, table, collision.schema, []scan.Row{collision.row}); readErr != nil {
			return readErr
		}
	}
	for _, duplicate := range duplicates {
		t.markEmptyScansOutdated(duplicate)
	}
	return err
}

// readDuplicates returns the rows of table that found, which are rows or index entries of schema, refer to.
// It omits the keys that the transaction has written: a mutation meets that write, not the stored value.
func (t *Transaction) readDuplicates(ctx context.Context, table, schema *rowcodec.Schema, found []scan.Row) (duplicates []tableRow, err error) {
	unwritten := slices.DeleteFunc(slices.Clone(found), func(row scan.Row) bool { return t.writes.Find(row.Key) >= 0 })
	rows, err := t.client.readReferencedRows(ctx, table, schema, unwritten)
	for _, row := range rows {
		duplicates = append(duplicates, tableRow{table, scan.Row{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)}})
	}
	return duplicates, err
}

// markEmptyScansOutdated follows error 1062 for duplicate. It applies to the scans that select that row.
func (t *Transaction) markEmptyScansOutdated(duplicate tableRow) {
	for _, check := range t.rangeChecks {
		if !check.Digest.Equals(nil) {
			continue
		} else if _, isSelected := duplicate.findSelectedRow(&t.expressions, check.Selection); !isSelected {
			continue
		}
		if t.outdated.duplicates == nil {
			t.outdated.duplicates = map[*protocol.RangeCheck]map[string]tableRow{}
		}
		if t.outdated.duplicates[check] == nil {
			t.outdated.duplicates[check] = map[string]tableRow{}
		}
		t.outdated.duplicates[check][string(duplicate.row.Key)] = duplicate
	}
}

// findSelectedRow returns r, or its entry in a global index, if selection has it.
func (r tableRow) findSelectedRow(expressions *expression.Evaluator, selection *protocol.Selection) (scan.Row, bool) {
	if r.row.Value == nil {
		return scan.Row{}, false
	}
	if selection.TableId == r.schema.Table.Id {
		key, keyErr := scan.GetScannedKey(r.schema, selection, r.row)
		isMatch, filterErr := expressions.Match(r.schema, selection.Filter, r.row.Value)
		return r.row, keyErr == nil && filterErr == nil && isMatch && selection.ContainsKey(key)
	}
	for _, index := range r.schema.GlobalIndexes {
		if entries := index.Global.Entries; entries.Table.Id == selection.TableId {
			if key, entry, err := r.schema.DeriveEntry(index, r.row.Value); err == nil && key != nil {
				return tableRow{entries, scan.Row{Key: key, Value: entry}}.findSelectedRow(expressions, selection)
			}
		}
	}
	return scan.Row{}, false
}

// dropOutdatedChecks keeps them for a serializable transaction that writes, which then fails.
// An empty scan stays checked for any row other than the duplicates.
func (t *Transaction) dropOutdatedChecks() {
	if t.options.IsReadCommitted || len(t.writes.Writes) == 0 {
		t.outdated.rowChecks = slices.DeleteFunc(t.outdated.rowChecks, func(check *protocol.RowCheck) bool { return t.outdated.requiredRows[check] })
		t.rowChecks = deleteElements(t.rowChecks, t.outdated.rowChecks)
		for check := range t.outdated.duplicates {
			check.Digest, t.exemptions = t.outdated.getExpectedDigest(&t.expressions, check), &t.outdated
		}
	}
}

// getExpectedDigest returns the digest of the duplicates that have outdated check, or its own if there are none or it is required.
func (o *outdatedChecks) getExpectedDigest(expressions *expression.Evaluator, check *protocol.RangeCheck) *protocol.Digest {
	if o.duplicates[check] == nil || o.requiredRanges[check] {
		return check.Digest
	}
	digest := &protocol.Digest{HashKey: check.Digest.HashKey}
	for _, duplicate := range o.duplicates[check] {
		if row, isSelected := duplicate.findSelectedRow(expressions, check.Selection); isSelected {
			digest.AddRow(row.Key, row.Value)
		}
	}
	return digest
}

// refreshDuplicates follows a conflict of the commit of buffers. No lock keeps other transactions from changing an exempt
// duplicate, so it reads those again. It returns nil if a check now expects another digest, and the commit should be repeated.
func (c *Client) refreshDuplicates(op *kvclient.Operation, buffers *commitBuffers) error {
	values, hasChanged := map[string][]byte{}, false
	for _, check := range buffers.work.rangeChecks {
		duplicates := buffers.exemptions.duplicates[check]
		for _, key := range slices.Sorted(maps.Keys(duplicates)) { // The simulation needs a fixed order.
			duplicate := duplicates[key]
			if _, wasRead := values[key]; !wasRead {
				var err error
				if values[key], err = c.getRow(*op, duplicate.schema, duplicate.row.Key); err != nil {
					return err
				}
			}
			duplicate.row.Value = values[key]
			duplicates[key] = duplicate
		}
		if digest := buffers.exemptions.getExpectedDigest(&buffers.expressions, check); !digest.Equals(check.Digest) {
			check.Digest, hasChanged = digest, true
		}
	}
	if !hasChanged {
		return kvclient.ErrConflict
	}
	return op.CheckDeadline("other transactions kept changing a duplicate row")
}

func deleteElements[Element comparable](elements, deleted []Element) []Element {
	if len(deleted) == 0 {
		return elements
	}
	isDeleted := make(map[Element]bool, len(deleted))
	for _, element := range deleted {
		isDeleted[element] = true
	}
	return slices.DeleteFunc(elements, func(element Element) bool { return isDeleted[element] })
}
