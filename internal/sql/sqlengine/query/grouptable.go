package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// accumulatorBytes estimates the memory of one aggregate of one group.
	accumulatorBytes = 128
	// If the first sampledGroupCount groups have fewer than minHashedGroupRows rows on average, sorting is faster than hashing.
	sampledGroupCount  = 1 << 14
	minHashedGroupRows = 4
)

// groupTable holds the groups of one run of a grouping. Once it must spill or prefers sorting, it adds no group,
// and sorts the rows of the further ones instead. Each group gets its rows in their order.
type groupTable struct {
	*grouping
	reservation *scalar.Reservation
	overflow    scalar.DistinctOverflow
	groups      []*group
	groupsByKey map[string]*group
	keyTypes    []scalar.Type
	order       []sortKey
	// rowCount counts the calls of addRow. isInterleaved says that a row has belonged to another group than the latest.
	rowCount      int
	isInterleaved bool
	// A row of spilled has group.values, its keyCount, for ROLLUP whether each key is beyond that, and then either
	// the rowCount and the partial aggregates of a protocol.RowGroup, or NULL and the operands of each aggregate.
	spilled *sorter
	// Reused buffers.
	values, spilledRow []rowcodec.Value
	key                []byte
}

func (g *grouping) newGroupTable() *groupTable {
	t := &groupTable{
		grouping: g, reservation: g.scope.NewReservation("GROUP BY"), groupsByKey: map[string]*group{},
		keyTypes: scalar.ListTypes(g.keys), values: make([]rowcodec.Value, len(g.keys)+len(g.retained)),
	}
	for position, key := range g.keys {
		t.order = append(t.order, sortKey{Expression: key, position: position})
	}
	return t
}

func (t *groupTable) close() {
	t.reservation.Release()
	if t.overflow.Close(); t.spilled != nil {
		t.spilled.close()
	}
}

// addRow adds the current row of the input.
func (t *groupTable) addRow() error {
	if err := scalar.EvaluateAll(t.keys, t.values); err != nil {
		return err
	}
	t.rowCount++
	current, err := t.findGroup(len(t.keys), true)
	for ; current != nil && err == nil; current = current.parent {
		err = t.atStores.accumulateRow(current.accumulators)
	}
	return err
}

// findGroup returns the group of the first keyCount keys. If it spills the row for that group instead, it returns the parent.
func (t *groupTable) findGroup(keyCount int, maySpill bool) (found *group, err error) {
	// The keys of groups with different keyCount differ, because no encoding of a value is empty.
	if t.key, err = t.scope.AppendRowHashKey(t.key[:0], t.keyTypes[:keyCount], t.values); err != nil {
		return nil, err
	} else if found = t.groupsByKey[string(t.key)]; found != nil {
		t.isInterleaved = t.isInterleaved || found != t.groups[len(t.groups)-1]
		return found, nil
	}
	saveColumns(t.retained, t.values[len(t.keys):])
	hasParent := t.rollup != nil && keyCount > 0
	if t.spilled != nil || maySpill && len(t.groups) > 0 && (t.prefersSorting() || t.reservation.ShouldSpill()) {
		if err = t.spillRow(keyCount); err != nil || !hasParent {
			return nil, err
		}
		return t.findGroup(keyCount-1, true)
	}
	found = &group{keyCount: keyCount}
	found.values, err = t.reservation.RetainRow(t.values, len(t.key)+accumulatorBytes*len(t.aggregates))
	t.resetAccumulators(found, t.reservation)
	t.groups, t.groupsByKey[string(t.key)] = append(t.groups, found), found
	if err == nil && hasParent {
		found.parent, err = t.findGroup(keyCount-1, false)
	}
	return found, err
}

// prefersSorting requires consecutive rows in each group, because only then do the first groups show the size of the others.
func (t *groupTable) prefersSorting() bool {
	return t.maySortEarly && !t.isInterleaved && len(t.groups) == sampledGroupCount && t.rowCount < minHashedGroupRows*sampledGroupCount
}

func (t *groupTable) resetAccumulators(target *group, reservation *scalar.Reservation) {
	target.accumulators = slices.Grow(target.accumulators[:0], len(t.aggregates))
	for _, aggregate := range t.aggregates {
		target.accumulators = append(target.accumulators, aggregate.NewAccumulator(reservation, &t.overflow))
	}
}

// listSpilledOrder returns the order of compareGroups for the rows of spilled.
func (t *groupTable) listSpilledOrder() (order []sortKey) {
	if t.rollup == nil {
		return t.order
	}
	flag := scalar.NewColumn(t.results, 0, scalar.Type{Kind: rowcodec.KindInt})
	for index, key := range t.order {
		order = append(order, sortKey{Expression: flag, position: len(t.values) + 1 + index}, key)
	}
	return order
}

func (t *groupTable) spillRow(keyCount int) error {
	if t.spilled == nil {
		t.spilled = newSorter(t.scope.Environment, t.listSpilledOrder(), noLimit)
	}
	row := append(append(t.spilledRow[:0], t.values...), rowcodec.NewInt(int64(keyCount)))
	if clear(row[keyCount:len(t.keys)]); t.rollup != nil {
		for index := range t.keys {
			row = append(row, rowcodec.NewBoolean(index >= keyCount))
		}
	}
	if stored := t.atStores.current; stored != nil {
		row = append(row, rowcodec.NewUint(stored.RowCount))
		for _, partial := range stored.Partials {
			row = append(row, rowcodec.NewUint(partial.ValueCount), rowcodec.NewBytes(partial.Value))
		}
	} else {
		row = append(row, rowcodec.Value{})
		for _, aggregate := range t.aggregates {
			operands, err := aggregate.EvaluateOperands()
			if err != nil {
				return err
			}
			row = append(row, operands...)
		}
	}
	t.spilledRow = row
	return t.spilled.addRow(row)
}

// accumulateSpilledRow adds a row of spilled to target.
func (t *groupTable) accumulateSpilledRow(target *group, row []rowcodec.Value) (err error) {
	if row = row[len(t.values)+1:]; t.rollup != nil {
		row = row[len(t.keys):]
	}
	rowCount, row := row[0], row[1:]
	for index := 0; index < len(t.aggregates) && err == nil; index++ {
		if accumulator, operandCount := target.accumulators[index], t.aggregates[index].CountOperands(); rowCount.IsNull() {
			err, row = accumulator.AddOperands(row[:operandCount]), row[operandCount:]
		} else {
			err, row = accumulator.AddGroup(rowCount.Uint(), &protocol.PartialAggregate{ValueCount: row[0].Uint(), Value: row[1].Bytes()}), row[2:]
		}
	}
	return err
}

func (t *groupTable) compareGroups(left, right *group) int {
	return cmp.Or(compareRows(t.order[:min(left.keyCount, right.keyCount)], left.values, right.values), right.keyCount-left.keyCount)
}

// visitGroups ends the input, and calls visit for each group in the order of the keys.
func (t *groupTable) visitGroups(visit func(*group) error) error {
	if len(t.groups) == 0 && len(t.keys) == 0 {
		empty := &group{values: t.values}
		t.resetAccumulators(empty, t.reservation)
		return visit(empty)
	}
	t.groupsByKey = nil
	if err := cmp.Or(t.overflow.Finish(), scalar.SortInterruptibly(t.scope.Environment, t.groups, t.compareGroups)); err != nil {
		return err
	}
	// visitHeldGroups visits those in memory that precede limit, or all if that is nil.
	visitHeldGroups := func(limit *group) error {
		for ; len(t.groups) > 0 && (limit == nil || t.compareGroups(t.groups[0], limit) < 0); t.groups = t.groups[1:] {
			if err := visit(t.groups[0]); err != nil {
				return err
			}
		}
		return nil
	}
	if t.spilled != nil {
		if err := t.visitSpilledGroups(func(current *group) error {
			if err := visitHeldGroups(current); err != nil {
				return err
			}
			return visit(current)
		}); err != nil {
			return err
		}
	}
	return visitHeldGroups(nil)
}

// visitSpilledGroups aggregates one group at a time.
func (t *groupTable) visitSpilledGroups(visit func(*group) error) error {
	reservation, current := t.scope.NewReservation("GROUP BY"), &group{}
	defer reservation.Release()
	finishGroup := func() error {
		if err := t.overflow.Finish(); err != nil || current.values == nil {
			return err
		}
		return visit(current)
	}
	err := t.spilled.emitRows(func(row []rowcodec.Value) error {
		keyCount := int(row[len(t.values)].Int())
		if current.values == nil || keyCount != current.keyCount || compareRows(t.order[:keyCount], current.values, row) != 0 {
			if err := finishGroup(); err != nil {
				return err
			}
			reservation.Release()
			current.values, current.keyCount = append(current.values[:0], row[:len(t.values)]...), keyCount
			t.resetAccumulators(current, reservation)
		}
		return t.accumulateSpilledRow(current, row)
	})
	if err != nil {
		return err
	}
	return finishGroup()
}
