package changefeed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// DivideParts decodes the parts up to limit, and divides them into batchCount batches with ascending, disjoint
// intervals of timestamps. pages hold encoded parts, in any order and with any repetitions.
func DivideParts(pages [][]byte, limit hlc.Timestamp, batchCount int) ([][]Commit, error) {
	var timestamps []hlc.Timestamp
	if err := visitParts(pages, limit, func(part Commit) { timestamps = append(timestamps, part.Timestamp) }); err != nil || len(timestamps) == 0 {
		return nil, err
	}
	first := slices.Min(timestamps)
	length := max((slices.Max(timestamps)-first)/hlc.Timestamp(batchCount), 1)
	batches, counts := make([][]Commit, batchCount), make([]int, batchCount)
	getIndex := func(timestamp hlc.Timestamp) int {
		return int(min((timestamp-first)/length, hlc.Timestamp(batchCount-1)))
	}
	for _, timestamp := range timestamps {
		counts[getIndex(timestamp)]++
	}
	for index, count := range counts {
		batches[index] = make([]Commit, 0, count)
	}
	return batches, visitParts(pages, limit, func(part Commit) {
		index := getIndex(part.Timestamp)
		batches[index] = append(batches[index], part)
	})
}

func visitParts(pages [][]byte, limit hlc.Timestamp, visit func(Commit)) error {
	for _, page := range pages {
		for len(page) > 0 {
			part, rest, err := ReadCommit(page)
			if err != nil {
				return err
			}
			if page = rest; part.Timestamp <= limit {
				visit(part)
			}
		}
	}
	return nil
}

// JoinParts sorts a batch of DivideParts, and passes its whole commits to visit, in their serial order.
// changes is in key order, so it does not depend on the pages. visit may modify it, but not retain it.
func JoinParts(parts []Commit, visit func(timestamp hlc.Timestamp, id []byte, changes []Change) error) error {
	slices.SortFunc(parts, Compare)
	var changes []Change
	for len(parts) > 0 {
		first, err := parts[0], error(nil)
		for changes = changes[:0]; len(parts) > 0 && Compare(first, parts[0]) == 0 && err == nil; parts = parts[1:] {
			changes, err = parts[0].AppendDecodedChanges(changes)
		}
		slices.SortFunc(changes, func(left, right Change) int { return bytes.Compare(left.Key, right.Key) })
		changes = slices.CompactFunc(changes, func(left, right Change) bool {
			isRepeated := bytes.Equal(left.Key, right.Key)
			if isRepeated && (!bytes.Equal(left.OldRow, right.OldRow) || !bytes.Equal(left.NewRow, right.NewRow)) {
				err = fmt.Errorf("two records differ in row %x", left.Key)
			}
			return isRepeated
		})
		if err == nil {
			err = visit(first.Timestamp, first.ID, changes)
		}
		if err != nil {
			return fmt.Errorf("commit %x at timestamp %v: %w", first.ID, first.Timestamp, err)
		}
	}
	return nil
}

// Kind is what a Change does. In ascending order of Kind, a unique value is free before a row takes it.
type Kind uint8

// The kinds of changes.
const (
	Delete Kind = iota
	Update
	Insert
)

// GetKind returns what c does.
func (c Change) GetKind() Kind {
	switch {
	case c.NewRow == nil:
		return Delete
	case c.OldRow == nil:
		return Insert
	}
	return Update
}

// FindTable returns the table of the row at key.
func FindTable(known *catalog.Snapshot, key []byte) (*rowcodec.Schema, error) {
	if len(key) >= hashvector.GroupPrefixLength {
		if layout := known.GetGroupByID(hashvector.GetGroupID(key)).GetLayout(); layout != nil {
			tableID, _ := rowcodec.GetIndexID(layout, key)
			if schema := known.GetTableByID(tableID); schema != nil {
				return schema, nil
			}
		}
	}
	return nil, fmt.Errorf("row %x is in no table of catalog %d", key, known.GetVersion())
}

// Sorter orders the changes of commits for consumers that apply one row at a time.
type Sorter struct {
	Catalog *catalog.Snapshot
	rows    []tableChange
	values  []rowcodec.Value
}

type tableChange struct {
	Change
	schema *rowcodec.Schema
}

// SortChanges sorts changes stably by Kind and then by table, so that none violates a unique index.
// An update whose unique value another update takes becomes a delete and an insert.
func (s *Sorter) SortChanges(changes []Change) ([]Change, error) {
	s.rows = s.rows[:0]
	updateCount := 0
	for _, change := range changes {
		schema, err := FindTable(s.Catalog, change.Key)
		if err != nil {
			return nil, err
		}
		if s.rows = append(s.rows, tableChange{change, schema}); change.GetKind() == Update && slices.ContainsFunc(schema.AllIndexes, isUnique) {
			updateCount++
		}
	}
	if updateCount > 1 {
		if err := s.splitExchanges(); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(s.rows, func(left, right tableChange) int {
		return cmp.Or(cmp.Compare(left.GetKind(), right.GetKind()), cmp.Compare(left.schema.Table.Id, right.schema.Table.Id))
	})
	changes = changes[:0]
	for _, row := range s.rows {
		changes = append(changes, row.Change)
	}
	return changes, nil
}

func isUnique(index *rowcodec.Index) bool { return index.Unique }

func (s *Sorter) splitExchanges() error {
	oldOwners, newOwners := map[string]int{}, map[string]int{}
	for position, row := range s.rows {
		if row.GetKind() != Update {
			continue
		}
		if err := cmp.Or(s.addUniqueValues(oldOwners, position, row.OldRow), s.addUniqueValues(newOwners, position, row.NewRow)); err != nil {
			return err
		}
	}
	isSplit := make([]bool, len(s.rows))
	for value, position := range oldOwners {
		if taker, isTaken := newOwners[value]; isTaken && taker != position {
			isSplit[position] = true
		}
	}
	for position, row := range s.rows {
		if isSplit[position] {
			s.rows[position].NewRow, row.OldRow = nil, nil
			s.rows = append(s.rows, row)
		}
	}
	return nil
}

func (s *Sorter) addUniqueValues(owners map[string]int, position int, encodedRow []byte) (err error) {
	schema := s.rows[position].schema
	if s.values, err = schema.DecodeRow(s.values[:0], encodedRow); err != nil {
		return err
	}
	for _, index := range schema.AllIndexes {
		if value, hasValue := schema.AppendUniqueValue(nil, index, s.values); index.Unique && hasValue {
			owners[string(value)] = position
		}
	}
	return nil
}
