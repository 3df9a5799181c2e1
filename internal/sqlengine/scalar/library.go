package scalar

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	libraryexpression "github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	// Fills the registry of system variables, which library sessions copy.
	_ "github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

var getLibraryRegistry = sync.OnceValue(function.NewRegistry)

func (e *Environment) getLibraryContext() *sql.Context {
	if e.libraryContext == nil {
		e.libraryContext = sql.NewContext(e.Context)
	}
	return e.libraryContext
}

// newLibraryCall passes evaluated arguments to a library function as a row.
func (c Compiler) newLibraryCall(name string, arguments []*Expression) *Expression {
	if c.err != nil {
		return NewFailure(c.err)
	}
	ctx := c.getLibraryContext()
	factory, found := getLibraryRegistry().Function(ctx, "", name)
	signature, isListed := librarySignatures[name]
	if !found || !isListed {
		return c.Fail(sqlerror.New(sqlerror.DoesNotExist, "FUNCTION %.64s does not exist or is not supported", name))
	}
	arguments = slices.Clone(arguments)
	fields := make([]sql.Expression, len(arguments))
	for index := range arguments {
		if index < len(signature) {
			arguments[index] = c.convertArgument(arguments[index], signature[index])
		}
		if strings.HasPrefix(name, "json_") {
			arguments[index] = toJSONOperand(arguments[index])
		}
		fields[index] = libraryexpression.NewGetField(index, toLibraryType(arguments[index].Type), "argument", true)
	}
	call, err := factory.NewInstance(ctx, fields)
	if err != nil {
		return c.failArgumentCount(name)
	}
	resultType := c.getLibraryResultType(name, call.Type(ctx), arguments)
	row := make(sql.Row, len(arguments))
	if volatile, ok := call.(sql.NonDeterministicExpression); ok && volatile.IsNonDeterministic() || name == "rand" {
		arguments = append(slices.Clip(arguments), newVolatileOperand())
	}
	return newFunction(resultType, arguments, func(values []Value) (_ Value, err error) {
		if signature != "" && len(row) > 0 && values[0].IsNull() && name != "rand" {
			return Value{}, nil
		}
		for index := range row {
			if row[index], err = toLibraryValue(values[index], arguments[index].IsJSON); err != nil {
				return Value{}, err
			}
		}
		if err := checkLibraryArguments(name, values); err != nil {
			return Value{}, err
		}
		result, err := callLibrary(ctx, call, row)
		if err == nil && result != nil {
			return fromLibraryValue(ctx, result, resultType)
		}
		ctx.ClearWarnings()
		if err != nil {
			return Value{}, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to %s: %.200s", name, err.Error())
		}
		return Value{}, nil
	})
}

// callLibrary turns a panic into an error. JSON_EXTRACT, for one, panics if only
// some of its paths match.
func callLibrary(ctx *sql.Context, call sql.Expression, row sql.Row) (_ any, err error) {
	defer func() {
		if recover() != nil {
			err = errors.New("these arguments are not supported")
		}
	}()
	return call.Eval(ctx, row)
}

// checkLibraryArguments refuses the values for which the library's result is wrong.
func checkLibraryArguments(name string, values []Value) error {
	isRefused := name == "inet_ntoa" && toBits(values[0]) > math.MaxUint32
	if strings.HasPrefix(name, "json_") && name != "json_array" && name != "json_object" {
		isRefused = slices.ContainsFunc(values[1:], func(path Value) bool {
			return strings.HasPrefix(path.Text(), "$") && strings.Contains(path.Text(), "**")
		})
	}
	if isRefused {
		return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support %s with an out-of-range number or a ** path", name)
	}
	return nil
}

func toLibraryType(t Type) sql.Type {
	switch {
	case t.IsJSON:
		return types.JSON
	case t.Kind == rowcodec.KindDecimal:
		return types.MustCreateDecimalType(rowcodec.MaxDecimalPrecision, uint8(t.Scale))
	case t.Kind == rowcodec.KindDateTime:
		return types.MustCreateDatetimeType(sqltypes.Datetime, t.Scale)
	}
	return [...]sql.Type{
		rowcodec.KindNull: types.Null, rowcodec.KindInt: types.Int64, rowcodec.KindUint: types.Uint64,
		rowcodec.KindFloat: types.Float64, rowcodec.KindDouble: types.Float64,
		rowcodec.KindString: types.LongText, rowcodec.KindEnum: types.LongText,
		rowcodec.KindBytes: types.LongBlob, rowcodec.KindHex: types.LongBlob,
		rowcodec.KindDate: types.Date, rowcodec.KindTime: types.Time,
	}[t.Kind]
}

func toLibraryValue(value Value, isJSON bool) (native any, err error) {
	switch value.Kind() {
	case rowcodec.KindInt:
		native = value.Int()
	case rowcodec.KindUint:
		native = value.Uint()
	case rowcodec.KindFloat, rowcodec.KindDouble:
		native = value.Float()
	case rowcodec.KindDecimal:
		native, _, err = apd.NewFromString(value.String())
	case rowcodec.KindString, rowcodec.KindEnum:
		if native = value.Text(); isJSON {
			native, err = parseDocument(value.Text())
		}
	case rowcodec.KindBytes, rowcodec.KindHex:
		native = []byte(value.Text())
	case rowcodec.KindDate, rowcodec.KindDateTime:
		native = value.Time()
	case rowcodec.KindTime:
		native = types.Timespan(value.Int())
	}
	return native, err
}

func (c Compiler) getLibraryResultType(name string, libraryType sql.Type, arguments []*Expression) Type {
	switch {
	case name == "last_day":
		return Type{Kind: rowcodec.KindDate}
	case name == "convert_tz":
		return Type{Kind: rowcodec.KindDateTime, Scale: c.inferTemporalType(arguments[0]).Scale}
	case types.IsJSON(libraryType):
		return jsonType
	case types.IsFloat(libraryType) || types.IsDecimal(libraryType):
		return doubleType
	case types.IsUnsigned(libraryType):
		return unsignedType
	case types.IsNumber(libraryType):
		return integerType
	case types.IsBinaryType(libraryType):
		return bytesType
	}
	if resultType := getResultType(arguments...); resultType.Kind == rowcodec.KindString && resultType.coercibility != coercibilityNumber {
		return resultType
	}
	return c.newLiteral(rowcodec.NewString("")).Type
}

func fromLibraryValue(ctx *sql.Context, native any, resultType Type) (value Value, err error) {
	switch native := native.(type) {
	case sql.JSONWrapper:
		text, err := types.JsonToMySqlString(ctx, native)
		if err != nil {
			return Value{}, err
		}
		value = rowcodec.NewString(text)
	case *apd.Decimal:
		value, _ = rowcodec.ParseDecimal(native.Text('f'))
	case time.Time:
		if value = newTruncatedDateTime(native, resultType.Scale); resultType.Kind == rowcodec.KindDate {
			value = rowcodec.NewDate(native)
		}
	default:
		value = NewValue(native)
	}
	switch {
	case value.Kind() == rowcodec.KindDouble && math.IsNaN(value.Float()):
		return Value{}, nil
	case value.Kind() == rowcodec.KindDouble && math.IsInf(value.Float(), 0):
		return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DOUBLE value is out of range")
	case resultType.Kind == rowcodec.KindInt:
		return rowcodec.NewInt(toInteger(value)), nil
	case resultType.Kind == rowcodec.KindUint:
		return rowcodec.NewUint(toBits(value)), nil
	case resultType.Kind.IsString():
		return resultType.newText(getText(value))
	case resultType.isTemporal() && value.Kind() != resultType.Kind:
		return Value{}, nil
	}
	return resultType.Cast(value)
}
