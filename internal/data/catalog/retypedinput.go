package catalog

import (
	"regexp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// The result of a rule depends on the types of its columns as well as on their values.

// unifyingTermPattern matches the expressions whose type is derived from those of several operands.
var unifyingTermPattern = regexp.MustCompile(`(?i)\b(coalesce|ifnull|nullif|if|least|greatest)\(|\bcase\b`)

// hasUnifyingRule reports whether a rule of table that reads the column with id matches unifyingTermPattern.
func hasUnifyingRule(table *protocol.Table, id uint32) bool {
	return slices.ContainsFunc(table.Checks, func(check *protocol.ColumnCheck) bool {
		return slices.Contains(check.ColumnIds, id) && unifyingTermPattern.MatchString(check.Sql)
	}) || slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
		return slices.Contains(column.Generation.GetColumnIds(), id) && unifyingTermPattern.MatchString(column.Generation.Sql)
	})
}

// changesEvaluation reports whether an expression can have another result once the column with id has its type in final.
func changesEvaluation(current, final *protocol.Table, id uint32) bool {
	column, changed := current.FindColumnByID(id), final.FindColumnByID(id)
	if column == nil || changed == nil || column.Type.EqualVT(changed.Type) {
		return false
	}
	// As a string, a BIT value has as many bytes as its type. The common type of BIGINT UNSIGNED and a signed integer is DECIMAL.
	return !IsWidening(column.Type, changed.Type) || hasKind(column, protocol.TypeKind_TYPE_BIT) || hasKind(changed, protocol.TypeKind_TYPE_BIT) ||
		changed.Type.Unsigned && hasKind(changed, protocol.TypeKind_TYPE_BIGINT) && !hasKind(column, protocol.TypeKind_TYPE_BIGINT) && hasUnifyingRule(final, id)
}

func readsRetypedColumn(current, final *protocol.Table, columnIDs []uint32) bool {
	return slices.ContainsFunc(columnIDs, func(id uint32) bool { return changesEvaluation(current, final, id) })
}

// IsGenerationOutdated reports whether changed, a generated column of final, can have other values than current has stored for it.
func IsGenerationOutdated(current, final *protocol.Table, changed *protocol.Column) bool {
	column := current.FindColumnByID(changed.Id)
	if column.GetGeneration() == nil || changed.Generation == nil {
		return false
	}
	// These types strip or pad what they store, or take the bytes of a string for a number.
	changesInput := hasKind(column, protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_BINARY, protocol.TypeKind_TYPE_BIT) && column.Type.Kind != changed.Type.Kind
	// These drop the trailing spaces past their length. A column that has its writers' zones keeps them, as in MySQL, which copies no row for this.
	dropsSpaces := hasKind(column, protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_TEXT) && !column.Type.EqualVT(changed.Type) && !ColumnDependsOnZone(current, column)
	return (changesInput || dropsSpaces) && IsWidening(column.Type, changed.Type) ||
		readsRetypedColumn(current, final, changed.Generation.ColumnIds) ||
		slices.ContainsFunc(changed.Generation.ColumnIds, func(id uint32) bool { return current.FindColumnByID(id) == nil })
}

// addGenerationChecks makes the rows of transitional prove that the outdated generated columns which final keeps, such as those of a key, retain their values.
func addGenerationChecks(transitional, current, final *protocol.Table) {
	for _, changed := range final.Columns {
		if IsGenerationOutdated(current, final, changed) && changed.Generation.EqualVT(current.FindColumnByID(changed.Id).Generation) {
			transitional.Checks = append(transitional.Checks, &protocol.ColumnCheck{
				Name: changed.Name, Kind: protocol.ColumnCheck_EXPRESSION, Sql: changed.Generation.Sql, ColumnIds: changed.Generation.ColumnIds,
				IsPending: true, GeneratedColumnId: changed.Id,
			})
			if column := transitional.FindColumnByID(changed.Id); !column.Type.EqualVT(changed.Type) {
				column.PendingType = changed.Type
			}
		}
	}
}

// addPendingTypes gives the pending rules of transitional the types of final.
func addPendingTypes(transitional, final *protocol.Table) {
	for _, id := range listPendingInputs(transitional) {
		if changesEvaluation(transitional, final, id) {
			transitional.FindColumnByID(id).PendingType = final.FindColumnByID(id).Type
		}
	}
}

// HasPendingType reports whether the pending rules of table read a column as another type, which requires cluster version 5.
func HasPendingType(table *protocol.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool { return column.PendingType != nil })
}

// ApplyPendingTypes returns the columns of table with the types that its pending rules are compiled for.
func ApplyPendingTypes(table *protocol.Table) *protocol.Table {
	table = table.CloneVT()
	table.Indexes = nil
	for _, column := range table.Columns {
		if column.PendingType != nil {
			column.Type, column.MissingValue = column.PendingType, nil
		}
	}
	return table
}

// CheckAlterVersion refuses a request, with its transitional definition, whose rules a node of an earlier release would evaluate wrongly.
func CheckAlterVersion(request *protocol.AlterTable, transitional *protocol.Table, version clusterversion.Version) error {
	if version < clusterversion.V5 && (request.TimeZone != "" || HasPendingType(transitional)) {
		return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support evaluating a CHECK or a generated column for existing rows "+
			"in a time zone other than UTC, or with a changed type of its column, until the upgrade to cluster version 5 has ended")
	}
	return nil
}
