package scalar

import (
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Field is a named result column.
type Field struct {
	Name string
	*Expression
}

// ListFieldNames returns the Name of each of fields.
func ListFieldNames(fields []Field) (names []string) {
	for _, field := range fields {
		names = append(names, field.Name)
	}
	return names
}

// NewField returns a field that only describes a column.
func NewField(name string, fieldType Type) Field {
	return Field{name, &Expression{Type: fieldType}}
}

// hasCorrelatedSubquery reports whether f keeps MySQL from merging its derived table.
func (f Field) hasCorrelatedSubquery() bool { return f.hasSubquery && len(f.Sources) > 0 }

// Relation is a compiled query.
type Relation struct {
	Fields []Field
	// Projections, unless nil, are the expressions that Run evaluates for Fields.
	Projections []*Expression
	// IsMergeable says that MySQL would evaluate Fields in the enclosing query instead of storing rows.
	IsMergeable bool
	// WrapsMergeable says that the relation only adds ORDER BY to a mergeable one, so MySQL merges it too.
	WrapsMergeable bool
	// IsSystemView is set for a table of information_schema that is a view in MySQL.
	IsSystemView bool
	// IsOrdered says that an ORDER BY determines the order of the rows.
	IsOrdered bool
	// HasAtMostOneRow is set for a query without tables, with LIMIT 1 and no offset, or with aggregates and no GROUP BY.
	HasAtMostOneRow bool
	// HasImplicitGroup is set for aggregates without GROUP BY. If the input is empty, the other columns are NULL.
	HasImplicitGroup bool
	// AggregateSource, unless nil, holds the results of the aggregates that Fields refer to.
	AggregateSource *Source
	// IsSelectListOnly is set for a query without other clauses, whose one row is Fields.
	IsSelectListOnly bool
	// OuterSources are the tables of enclosing queries that the rows depend on.
	OuterSources []*Source
	// IsVolatile says that the rows of a subquery can differ for the same rows of OuterSources.
	IsVolatile bool
	// Resolvers holds, by field index, the functions that turn the key in a row into a value that is
	// expensive to compute. NewDerivedColumn and ResolveRows apply them, except to NULL.
	Resolvers map[int]func(key Value) Value
	// Run calls emit for each row. The row is valid only during the call.
	Run func(emit func(row []Value) error) error
}

// isConstant reports whether one run of a subquery gives its rows for the whole statement.
func (r *Relation) isConstant() bool { return len(r.OuterSources) == 0 && !r.IsVolatile }

// ReplaceField makes the rows hold convert(field) in place of the field at index, if r has Projections.
func (r *Relation) ReplaceField(index int, convert func(*Expression) *Expression) {
	if r.Projections != nil {
		r.Projections[index] = convert(r.Projections[index])
	}
}

// NewDerivedColumn refers to the field at index of a derived table whose rows r puts in source.
func (r *Relation) NewDerivedColumn(source *Source, index int) *Expression {
	keepsDigits := r.IsMergeable && r.Fields[index].unrounded != nil
	if keepsDigits {
		r.ReplaceField(index, (*Expression).GetUnrounded)
	} else if !r.IsMergeable && !r.WrapsMergeable && r.Projections != nil && r.Projections[index] == r.Fields[index].Expression {
		r.ReplaceField(index, (*Expression).Materialize)
	}
	column := NewColumn(source, index, r.Fields[index].GetDerivedType())
	if column.Kind.IsString() && r.AggregateSource != nil && r.Fields[index].Source == r.AggregateSource {
		column.coercibility = coercibilityColumn // As in MySQL, only for a bare aggregate.
	}
	column.isMaterializedColumn = !r.IsMergeable && !r.WrapsMergeable || r.Fields[index].isMaterializedColumn ||
		column.isTemporal() && slices.ContainsFunc(r.Fields, Field.hasCorrelatedSubquery)
	if r.Resolvers[index] != nil {
		column.Evaluate = func() (Value, error) { return r.resolveValue(index, source.Row[index]), nil }
	}
	return newRoundedIf(keepsDigits, column)
}

func (r *Relation) resolveValue(index int, value Value) Value {
	if resolve := r.Resolvers[index]; resolve != nil && !value.IsNull() {
		return resolve(value)
	}
	return value
}

// ResolveRows returns a relation without Resolvers, whose rows hold their results.
func (r *Relation) ResolveRows() *Relation {
	resolved := make([]Value, len(r.Fields))
	return &Relation{Fields: r.Fields, Run: func(emit func([]Value) error) error {
		return r.Run(func(row []Value) error {
			for index := range resolved {
				resolved[index] = r.resolveValue(index, row[index])
			}
			return emit(resolved)
		})
	}}
}

// NewValue converts nil, a Value, a Go number, bool, string, byte slice or time.
func NewValue(native any) Value {
	switch native := native.(type) {
	case nil:
		return Value{}
	case Value:
		return native
	case bool:
		return rowcodec.NewBoolean(native)
	case string:
		return rowcodec.NewString(native)
	case []byte:
		return rowcodec.NewBytes(native)
	case float32:
		return rowcodec.NewDouble(float64(native))
	case float64:
		return rowcodec.NewDouble(native)
	case time.Time:
		return rowcodec.NewDateTime(native, 0)
	case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64:
		number, _ := rowcodec.ParseNumber(fmt.Sprint(native))
		return number
	}
	return rowcodec.NewString(fmt.Sprint(native))
}

// NewTable returns a relation of rows of NewValue operands, with inferred types.
func NewTable(columnNames []string, nativeRows [][]any) *Relation {
	types := make([]Type, len(columnNames))
	rows := make([][]Value, len(nativeRows))
	for rowIndex, nativeRow := range nativeRows {
		rows[rowIndex] = make([]Value, len(columnNames))
		for index, native := range nativeRow {
			rows[rowIndex][index] = NewValue(native)
			types[index] = MergeTypes(types[index], getValueType(rows[rowIndex][index]))
		}
	}
	relation := &Relation{Run: func(emit func([]Value) error) error { return EmitRows(rows, emit) }}
	for index, name := range columnNames {
		if types[index].Kind == rowcodec.KindNull {
			types[index] = textType
		}
		for _, row := range rows {
			// Only a double beyond the range of DECIMAL can fail, and doubles merge to DOUBLE.
			row[index], _ = types[index].Cast(row[index])
		}
		types[index].coercibility = coercibilityColumn // A literal in any connection collation then converts.
		relation.Fields = append(relation.Fields, NewField(name, types[index]))
	}
	return relation
}

// EmitRows calls emit for each row.
func EmitRows(rows [][]Value, emit func([]Value) error) error {
	for _, row := range rows {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}
