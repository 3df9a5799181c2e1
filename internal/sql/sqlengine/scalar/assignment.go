package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// columnKinds holds the widest column type for each kind of value that Type.Cast can only widen to.
var columnKinds = map[rowcodec.Kind]protocol.TypeKind{
	rowcodec.KindInt: protocol.TypeKind_TYPE_BIGINT, rowcodec.KindUint: protocol.TypeKind_TYPE_BIGINT,
	rowcodec.KindDecimal: protocol.TypeKind_TYPE_DECIMAL, rowcodec.KindFloat: protocol.TypeKind_TYPE_FLOAT,
	rowcodec.KindDouble: protocol.TypeKind_TYPE_DOUBLE, rowcodec.KindDate: protocol.TypeKind_TYPE_DATE,
	rowcodec.KindDateTime: protocol.TypeKind_TYPE_DATETIME, rowcodec.KindTime: protocol.TypeKind_TYPE_TIME,
}

// NewAssignmentConverter returns a function that converts a value of any type as an assignment to a
// column of type t does. That column has no limit on its length or digits, which a Type does not record.
func (e *Environment) NewAssignmentConverter(columnName string, t Type) func(Value) (Value, error) {
	column := &rowcodec.Column{Name: columnName, Nullable: true, Definition: &protocol.Column{}}
	var err error
	switch kind, isListed := columnKinds[t.Kind]; {
	case t.IsJSON:
		column.Type, err = rowcodec.NewType(&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON})
	case isListed:
		definition := &protocol.ColumnType{Kind: kind, Unsigned: t.Kind == rowcodec.KindUint, Scale: uint32(t.Scale)}
		if t.Kind == rowcodec.KindDecimal {
			definition.Length = rowcodec.MaxDecimalPrecision
		}
		column.Type, err = rowcodec.NewType(definition)
	case t.Kind == rowcodec.KindNull:
		err = sqlerror.New(sqlerror.DataTooLong, "Data too long for column '%s', which has the type of NULL; add a CAST", columnName)
	}
	return func(value Value) (Value, error) {
		switch {
		case value.IsNull():
			return value, nil
		case err != nil:
			return Value{}, err
		case column.Type == nil && t.Kind == rowcodec.KindString && !t.Collation.CanRepresent(getText(value)):
			return Value{}, sqlerror.New(sqlerror.IncorrectValue, "Incorrect string value %.40q for column '%s'", value, columnName)
		case column.Type == nil:
			return t.Cast(value)
		}
		converted, err := e.ReadAsStored(column, value, 1)
		if err != nil {
			return Value{}, err
		}
		return t.Cast(converted)
	}
}
