package catalog

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// ListAddedForeignKeys returns the foreign keys of final that current lacks.
func ListAddedForeignKeys(current, final *protocol.Table) []*protocol.ForeignKey {
	return slices.DeleteFunc(slices.Clone(final.ForeignKeys), func(key *protocol.ForeignKey) bool {
		return slices.ContainsFunc(current.ForeignKeys, func(old *protocol.ForeignKey) bool { return old.Id == key.Id })
	})
}

// ListAddedChecks returns the conditions that final enforces and current does not, or only with other types.
func ListAddedChecks(current, final *protocol.Table) []*protocol.ColumnCheck {
	return slices.DeleteFunc(slices.Clone(final.Checks), func(check *protocol.ColumnCheck) bool {
		return check.IsNotEnforced || !readsRetypedColumn(current, final, check.ColumnIds) && slices.ContainsFunc(current.Checks, func(old *protocol.ColumnCheck) bool {
			return !old.IsNotEnforced && old.Sql == check.Sql && slices.Equal(old.ColumnIds, check.ColumnIds)
		})
	})
}

// addPendingConstraints makes the writes to transitional, a copy of the current definition, satisfy the constraints that final adds.
func addPendingConstraints(transitional, final *protocol.Table) {
	var columnIDs []uint32
	for _, key := range ListAddedForeignKeys(transitional, final) {
		key = key.CloneVT()
		key.IsPending, transitional.ForeignKeys, columnIDs = true, append(transitional.ForeignKeys, key), append(columnIDs, key.ColumnIds...)
	}
	for _, check := range ListAddedChecks(transitional, final) {
		check = check.CloneVT()
		check.IsPending, transitional.Checks, columnIDs = true, append(transitional.Checks, check), append(columnIDs, check.ColumnIds...)
	}
	addPendingColumns(transitional, final, columnIDs)
}

// addPendingGenerations makes the writes to transitional store the generated columns that final adds. They keep their order.
func addPendingGenerations(transitional, final *protocol.Table) {
	var inputIDs []uint32
	for _, added := range slices.Backward(final.Columns) {
		if added.Generation != nil && transitional.FindColumnByID(added.Id) == nil {
			addPendingColumn(transitional, added)
			column := transitional.FindColumnByID(added.Id)
			column.Generation, column.MissingValue, column.RejectsNewNulls, column.Checks = added.Generation, nil, !added.Nullable, added.Checks
			inputIDs = append(inputIDs, added.Generation.ColumnIds...)
		}
	}
	addPendingColumns(transitional, final, inputIDs)
}

// IsPendingGeneration reports whether ALTER TABLE is adding column, a generated one, to the rows.
func IsPendingGeneration(column *protocol.Column) bool {
	return column.IsPending && column.Generation != nil
}

// addPendingColumns adds those of columnIDs that transitional lacks.
func addPendingColumns(transitional, final *protocol.Table, columnIDs []uint32) {
	for _, id := range columnIDs {
		if transitional.FindColumnByID(id) == nil {
			addPendingColumn(transitional, final.FindColumnByID(id))
		}
	}
}

func addPendingColumn(table *protocol.Table, added *protocol.Column) {
	table.Columns = slices.Insert(table.Columns, table.CountVisibleColumns(), &protocol.Column{
		Id: added.Id, Name: added.Name, Type: added.Type, MissingValue: added.MissingValue, Nullable: true, IsPending: true,
	})
}

// HasPendingConstraint reports whether ALTER TABLE is validating the rows of table against a foreign key or a CHECK, or filling a generated column.
func HasPendingConstraint(table *protocol.Table) bool {
	return slices.ContainsFunc(table.ForeignKeys, (*protocol.ForeignKey).GetIsPending) || HasPendingRule(table)
}

// HasPendingRule reports whether ALTER TABLE is adding a CHECK or a generated column to table.
func HasPendingRule(table *protocol.Table) bool {
	return slices.ContainsFunc(table.Columns, IsPendingGeneration) || slices.ContainsFunc(table.Checks, (*protocol.ColumnCheck).GetIsPending)
}

// HasPendingRuleOn reports whether ALTER TABLE is adding a CHECK or a generated column to table that reads one of columnIDs.
func HasPendingRuleOn(table *protocol.Table, columnIDs []uint32) bool {
	return slices.ContainsFunc(listPendingInputs(table), func(id uint32) bool { return slices.Contains(columnIDs, id) })
}

// listPendingInputs returns the columns that the pending CHECK constraints and generated columns of table read.
func listPendingInputs(table *protocol.Table) (columnIDs []uint32) {
	for _, check := range table.Checks {
		if check.IsPending {
			columnIDs = append(columnIDs, check.ColumnIds...)
		}
	}
	for _, column := range table.Columns {
		if IsPendingGeneration(column) {
			columnIDs = append(columnIDs, column.Generation.ColumnIds...)
		}
	}
	return columnIDs
}

// NewPendingViolationError replaces the violation of a pending constraint, which may never exist.
func NewPendingViolationError(violation *sqlerror.Error) error {
	return sqlerror.New(sqlerror.Retryable, "%s; ALTER TABLE is adding that constraint or column; not applied, retry", violation.Message)
}

// NewCheckError returns the error for a row that violates check.
func NewCheckError(check *protocol.ColumnCheck) *sqlerror.Error {
	if check.GeneratedColumnId != 0 {
		return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support this change of type, because it changes a value of the generated column '%s', "+
			"on which the primary key or a foreign key depends", check.Name)
	}
	return sqlerror.New(sqlerror.CheckViolated, "Check constraint '%s' is violated.", check.Name)
}

// NeedsRouterRules reports whether table has a foreign key, a CHECK or a generated column that only routers enforce.
func NeedsRouterRules(table *protocol.Table) bool {
	return len(table.ForeignKeys) > 0 || HasRowRules(table)
}

// HasRowRules reports whether routers evaluate expressions for each written row of table.
func HasRowRules(table *protocol.Table) bool {
	return len(table.Checks) > 0 || slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool { return column.Generation != nil })
}
