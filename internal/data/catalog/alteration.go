package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// An ALTER TABLE that depends on the rows first installs a transitional definition. SQL sees the
// current one in it, but writes already keep the rows and new indexes valid for the final one.

// RowCheck is a search for a row that prevents a change of a column.
type RowCheck struct {
	ColumnID uint32
	// RejectsNull selects the rows in which the column is NULL. Otherwise those with a value are selected.
	RejectsNull bool
	// StartsCounter searches for the highest value instead, above which the counter must start. Err says that none is left.
	StartsCounter bool
	Err           *sqlerror.Error
}

// ListRowChecks returns the checks that the rows of current must pass before final replaces it.
func ListRowChecks(current, final *protocol.Table) (checks []RowCheck) {
	for _, changed := range final.Columns {
		column := current.FindColumnByID(changed.Id)
		if column != nil && changed.Generation != nil && !changed.Generation.EqualVT(column.Generation) {
			checks = append(checks, RowCheck{ColumnID: current.PrimaryKeyColumnIds[0], Err: sqlerror.New(sqlerror.NotSupported,
				"hotsplit does not support a new expression for column '%s' of a table with rows; drop the column and add it again", changed.Name)})
		}
		if column == nil {
			if changed.Generation == nil && (LacksMissingValue(changed) || violatesCheck(changed)) {
				// Every row has a value in its primary key.
				checks = append(checks, RowCheck{ColumnID: current.PrimaryKeyColumnIds[0], Err: sqlerror.New(sqlerror.InvalidDefault,
					"Column '%s' needs a valid DEFAULT or NULL for the existing rows", changed.Name)})
			}
			continue
		}
		if !IsWidening(column.Type, changed.Type) {
			checks = append(checks, RowCheck{ColumnID: column.Id, Err: sqlerror.New(sqlerror.NotSupported,
				"hotsplit does not support this change of column '%s': it has values, so its type can only be widened, "+
					"with the same sign, scale and collation; add a column and copy the values", column.Name)})
		} else if changed.RequiresValidJSON() && !column.RequiresValidJSON() {
			checks = append(checks, RowCheck{ColumnID: column.Id, Err: sqlerror.New(sqlerror.NotSupported,
				"hotsplit does not support adding a CHECK to column '%s', which has values; add a column and copy the values",
				column.Name)})
		}
		if changed.AutoIncrement && !column.AutoIncrement && IsWidening(column.Type, changed.Type) { // Otherwise it has no values.
			checks = append(checks, RowCheck{ColumnID: column.Id, StartsCounter: true, Err: sqlerror.New(sqlerror.AutoIncrementExhausted,
				"Column '%s' cannot become AUTO_INCREMENT, because it has the maximum value", column.Name)})
		}
		if column.Nullable && !changed.Nullable {
			checks = append(checks, RowCheck{ColumnID: column.Id, RejectsNull: true, Err: sqlerror.New(sqlerror.InvalidNull, "Invalid use of NULL value: column '%s' has one", column.Name)})
		}
	}
	return checks
}

// LacksMissingValue reports whether an added column has no valid value for the existing rows.
func LacksMissingValue(column *protocol.Column) bool {
	return !column.Nullable && bytes.Equal(column.MissingValue, rowcodec.EncodeMissingValue(rowcodec.Value{}))
}

// violatesCheck reports whether the value of an added column in the existing rows is not the JSON that it requires.
func violatesCheck(column *protocol.Column) bool {
	var value rowcodec.Value
	_, ok := rowcodec.ReadValue(&value, column.MissingValue)
	return column.RequiresValidJSON() && ok && !value.IsNull() && !rowcodec.IsValidJSON(value.Text())
}

// RestrictWrites returns a copy of current under which no write can add a row that fails one of checks.
func RestrictWrites(current *protocol.Table, checks []RowCheck) *protocol.Table {
	restricted := current.CloneVT()
	for _, check := range checks {
		if column := restricted.FindColumnByID(check.ColumnID); check.RejectsNull {
			column.RejectsNewNulls = true
		} else {
			column.RejectsNewValues = true
		}
	}
	return restricted
}

// NewTransitionalTable returns the definition under which the rows of current are checked, and the
// new indexes of final are built. Those must have ids.
func NewTransitionalTable(current, final *protocol.Table) *protocol.Table {
	table := RestrictWrites(current, ListRowChecks(current, final))
	table.NextColumnId, table.AlterTimeZone = final.NextColumnId, final.AlterTimeZone
	addPendingGenerations(table, final)
	for _, index := range final.Indexes {
		if current.FindIndexByID(index.Id) != nil {
			continue
		}
		unbuilt := index.CloneVT()
		unbuilt.Public = false
		table.Indexes = append(table.Indexes, unbuilt)
		for _, id := range slices.Concat(index.ColumnIds, index.Global.GetCoveringColumnIds()) {
			changed, column := final.FindColumnByID(id), table.FindColumnByID(id)
			if column == nil {
				addPendingColumn(table, changed)
			} else if slices.Contains(index.ColumnIds, id) && !column.HasNullMarker() {
				column.KeepsNullMarker = changed.HasNullMarker()
			}
		}
	}
	addPendingConstraints(table, final)
	addGenerationChecks(table, current, final)
	addPendingTypes(table, final)
	return table
}

// ChangesKeyType reports whether final gives another type to a column of the primary key or of an index of current.
func ChangesKeyType(current, final *protocol.Table) bool {
	return slices.ContainsFunc(current.Columns, func(column *protocol.Column) bool {
		changed := final.FindColumnByID(column.Id)
		return changed != nil && !changed.Type.EqualVT(column.Type) &&
			(slices.Contains(current.PrimaryKeyColumnIds, column.Id) || isIndexed(current, column.Id))
	})
}

// RevertTransition returns a copy of table without the effects of an unfinished schema change.
func RevertTransition(table *protocol.Table) *protocol.Table {
	table = table.CloneVT()
	table.IsWideningKey = false
	table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, (*protocol.ForeignKey).GetIsPending)
	table.Checks = slices.DeleteFunc(table.Checks, (*protocol.ColumnCheck).GetIsPending)
	table.Columns = slices.DeleteFunc(table.Columns, (*protocol.Column).GetIsPending)
	for _, column := range table.Columns {
		column.RejectsNewNulls, column.RejectsNewValues, column.PendingType = false, false, nil
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *protocol.Index) bool { return !index.IsDefined() })
	for _, index := range table.Indexes {
		index.Public, index.IsRetiring = true, false
	}
	return table
}

// ValidateAlteration checks that final can replace current once the rows pass ListRowChecks, and
// the indexes without an id are built.
func ValidateAlteration(current, final *protocol.Table) error {
	if err := ValidateTable(final); err != nil {
		return err
	}
	// ValidateRedefinition compares the columns and indexes that both definitions have.
	before, after := RestrictWrites(current, ListRowChecks(current, final)), final.CloneVT()
	after.Database, after.Name, after.NextColumnId = current.Database, current.Name, current.NextColumnId
	after.AutoIdCache, after.ForeignKeys, after.Checks = current.AutoIdCache, current.ForeignKeys, current.Checks
	after.Columns = slices.DeleteFunc(after.Columns, func(column *protocol.Column) bool {
		return column.Id >= current.NextColumnId && column.Id < final.NextColumnId && !column.AutoIncrement
	})
	after.Indexes = slices.DeleteFunc(after.Indexes, func(index *protocol.Index) bool { return index.Id == 0 })
	before.Indexes = slices.DeleteFunc(before.Indexes, func(index *protocol.Index) bool { return after.FindIndexByID(index.Id) == nil })
	// The order of the indexes decides only which duplicate an upsert finds first, and may change.
	for _, indexes := range [][]*protocol.Index{before.Indexes, after.Indexes} {
		slices.SortFunc(indexes, func(left, right *protocol.Index) int { return cmp.Compare(left.Id, right.Id) })
	}
	if err := ValidateRedefinition(before, after); err != nil {
		return err
	}
	// The dropped and the new indexes of a column coexist, and share its key encoding.
	for _, changed := range after.Columns {
		if isIndexed(current, changed.Id) && isIndexed(final, changed.Id) &&
			current.FindColumnByID(changed.Id).HasNullMarker() != changed.HasNullMarker() {
			return newObstacleError(changed, nullMarkerObstacle)
		}
	}
	return nil
}
