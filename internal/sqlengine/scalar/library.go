package scalar

import (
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

// libraryFunctionNames lists what go-mysql-server may evaluate. It leaves out
// LOAD_FILE, the named locks, which would be local to one router, and functions
// whose results differ from MySQL's.
var libraryFunctionNames = strings.Fields(`
	acos asin atan atan2 cos cot degrees exp ln log log10 log2 pi pow power radians rand sin sqrt tan
	ascii bin bit_count bit_length char conv crc32 elt format from_base64 hex insert lcase lower ltrim md5 oct ord
	quote reverse rtrim sha sha1 sha2 soundex substring_index to_base64 ucase unhex upper
	bin_to_uuid is_uuid random_bytes uuid uuid_to_bin
	inet_aton inet_ntoa inet6_aton inet6_ntoa is_ipv4 is_ipv6
	convert_tz date_format day dayname dayofmonth dayofweek dayofyear extract from_days last_day
	month monthname quarter time_format timediff to_days
	week weekday weekofyear year yearweek str_to_date
	json_array json_array_append json_array_insert json_contains json_contains_path json_depth json_extract
	json_insert json_keys json_length json_merge_patch json_merge_preserve json_object json_overlaps json_pretty
	json_quote json_remove json_replace json_search json_set json_type json_unquote json_valid json_value`)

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
	if !found || !slices.Contains(libraryFunctionNames, name) {
		return c.Fail(sqlerror.New(sqlerror.DoesNotExist, "FUNCTION %.64s does not exist or is not supported", name))
	}
	fields := make([]sql.Expression, len(arguments))
	for index, argument := range arguments {
		fields[index] = libraryexpression.NewGetField(index, toLibraryType(argument.Type), "argument", true)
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
		for index := range row {
			if row[index], err = toLibraryValue(values[index], arguments[index].IsJSON || isDocumentArgument(name, index)); err != nil {
				return Value{}, err
			}
		}
		result, err := call.Eval(ctx, row)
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
	case name == "last_day" || name == "from_days":
		return Type{Kind: rowcodec.KindDate}
	case name == "convert_tz":
		return Type{Kind: rowcodec.KindDateTime, Scale: c.inferTemporalType(arguments[0]).Scale}
	case name == "str_to_date":
		return c.getParsedDateType(arguments[1])
	case types.IsJSON(libraryType) && name != "json_value":
		return jsonType
	case types.IsFloat(libraryType) || types.IsDecimal(libraryType):
		return doubleType
	case types.IsUnsigned(libraryType):
		return unsignedType
	case types.IsNumber(libraryType):
		return integerType
	case types.IsTimespan(libraryType):
		return Type{Kind: rowcodec.KindTime, Scale: max(c.inferTemporalType(arguments[0]).Scale, c.inferTemporalType(arguments[len(arguments)-1]).Scale)}
	case types.IsBinaryType(libraryType):
		return bytesType
	}
	if resultType := getResultType(arguments...); resultType.Kind == rowcodec.KindString && resultType.coercibility != coercibilityNumber {
		return resultType
	}
	return c.newLiteral(rowcodec.NewString("")).Type
}

// getParsedDateType returns the result type of STR_TO_DATE for format.
func (c Compiler) getParsedDateType(format *Expression) Type {
	if !format.IsConstant() {
		return Type{Kind: rowcodec.KindDateTime, Scale: maxTemporalScale}
	}
	value, _ := format.Evaluate()
	hasSpecifier := func(letters string) bool {
		return strings.ContainsFunc(letters, func(letter rune) bool { return strings.Contains(value.Text(), "%"+string(letter)) })
	}
	switch {
	case hasSpecifier("f"):
		return Type{Kind: rowcodec.KindDateTime, Scale: maxTemporalScale}
	case hasSpecifier("HhIiklrSsT"):
		return Type{Kind: rowcodec.KindDateTime}
	}
	return Type{Kind: rowcodec.KindDate}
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
	case types.Timespan:
		value = rowcodec.NewTime(native.AsTimeDuration(), resultType.Scale)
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
