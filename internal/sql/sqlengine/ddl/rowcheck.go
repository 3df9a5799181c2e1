package ddl

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// RowCheck is a search for a row that prevents a change of a column.
type RowCheck struct {
	// Condition is the SQL that such a row satisfies.
	Condition string
	Err       *sqlerror.Error
}

// RestrictWrites returns the checks that the rows of current must pass before changed replaces it, and a
// copy of current under which no write can add a row that fails them.
func RestrictWrites(current, changed *protocol.Table) (restricted *protocol.Table, checks []RowCheck) {
	restricted = current.CloneVT()
	for _, column := range restricted.Columns {
		index := slices.IndexFunc(changed.Columns, func(other *protocol.Column) bool { return other.Id == column.Id })
		if index < 0 {
			continue
		}
		name := ast.QuoteName(column.Name)
		if !catalog.IsWidening(column.Type, changed.Columns[index].Type) {
			column.RejectsNewValues = true
			checks = append(checks, RowCheck{name + " IS NOT NULL", sqlerror.New(sqlerror.NotSupported,
				"hotsplit does not support this change of column '%s': it has values, so its type can only be widened, "+
					"with the same sign, scale and collation; add a column and copy the values", column.Name)})
		}
		if column.Nullable && !changed.Columns[index].Nullable {
			column.RejectsNewNulls = true
			checks = append(checks, RowCheck{name + " IS NULL",
				sqlerror.New(sqlerror.InvalidNull, "Invalid use of NULL value: column '%s' has one", column.Name)})
		}
	}
	for _, added := range changed.Columns {
		if added.Id >= current.NextColumnId && !added.Nullable && isNullEncoding(added.MissingValue) {
			checks = append(checks, RowCheck{"TRUE", newMissingDefaultError(added)})
		}
	}
	return restricted, checks
}

func isNullEncoding(missingValue []byte) bool {
	return bytes.Equal(missingValue, rowcodec.EncodeMissingValue(rowcodec.Value{}))
}

func newMissingDefaultError(column *protocol.Column) *sqlerror.Error {
	return sqlerror.New(sqlerror.InvalidDefault, "Column '%s' needs a DEFAULT or NULL for the existing rows", column.Name)
}
