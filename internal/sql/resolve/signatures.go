package resolve

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// argumentTypes holds the types of the leading arguments of functions. Any other argument is text.
var argumentTypes = func() map[string][]Type {
	signatures := map[string][]Type{}
	for names, types := range map[string][]Type{
		"sign sqrt exp sin cos tan asin acos cot degrees radians ln log2 log10 rand sleep": {doubleType},
		"year quarter month day dayofmonth dayofyear to_days dayofweek weekday weekofyear": {dateTimeType},
		"dayname monthname last_day timestamp unix_timestamp convert_tz date_format":       {dateTimeType},
		"std stddev stddev_pop stddev_samp variance var_pop var_samp from_unixtime":        {decimalType},
		"json_extract json_keys json_length json_depth json_pretty json_type json_valid":   {jsonType},
		"json_contains json_contains_path json_search json_remove json_set json_insert":    {jsonType},
		"json_replace json_array_append json_array_insert json_merge_preserve":             {jsonType},
		"left right lpad rpad repeat sha2 uuid_to_bin bin_to_uuid get_lock":                {textType, integerType},
		"if elt space bin oct random_bytes inet_ntoa last_insert_id":                       {integerType},

		"sum avg atan atan2 pow power log":    {doubleType, doubleType},
		"round truncate format":               {decimalType, integerType},
		"substring substr mid conv":           {textType, integerType, integerType},
		"substring_index locate position":     {textType, textType, integerType},
		"bit_count bit_and bit_or bit_xor":    {bytesType},
		"datediff timestampdiff extract":      {dateTimeType, dateTimeType},
		"week yearweek":                       {dateTimeType, integerType},
		"time hour minute second microsecond": {timeOfDayType},
		"time_to_sec time_format":             {timeType},
		"addtime subtime":                     {startTimeType, durationType},
		"sec_to_time":                         {decimalType},
		"to_seconds":                          {dateTimeType},
		"from_days make_set":                  {integerType},
		"makedate period_add period_diff":     {integerType, integerType},
		"maketime":                            {integerType, integerType, decimalType},
		"insert":                              {textType, integerType, integerType},
		"regexp_substr":                       {textType, textType, integerType, integerType},
		"regexp_instr":                        {textType, textType, integerType, integerType, integerType},
		"regexp_replace":                      {textType, textType, textType, integerType, integerType},

		"json_overlaps json_merge_patch": {jsonType, jsonType},
	} {
		for name := range strings.FieldsSeq(names) {
			signatures[name] = types
		}
	}
	return signatures
}()

// jsonEditFunctions take a document, and then pairs of a path and a JSON value.
var jsonEditFunctions = []string{"json_set", "json_insert", "json_replace", "json_array_append", "json_array_insert"}

// castOperandTypes holds the operand type for each target of CAST that does not take text.
var castOperandTypes = map[string]Type{
	"signed": integerType, "unsigned": integerType, "decimal": decimalType, "double": doubleType, "real": doubleType,
	"float": doubleType, "binary": bytesType, "date": dateType, "datetime": dateTimeType, "time": timeOfDayType, "json": jsonType,
}

// genericOperation is an operation whose result type depends on the types of operands.
type genericOperation struct {
	operands []ast.Expr
	// isArithmetic says that the result is a number. Otherwise it is the value of one of operands.
	isArithmetic bool
}

// getGenericOperation returns no operands if the type of node cannot come from its context.
func getGenericOperation(node ast.Expr) genericOperation {
	switch node := node.(type) {
	case *ast.Unary:
		if node.Operator == "-" {
			return genericOperation{[]ast.Expr{node.Operand}, true}
		}
	case *ast.Binary:
		if strings.Contains("+ - * / %", node.Operator) && !isInterval(node.Left) && !isInterval(node.Right) {
			return genericOperation{[]ast.Expr{node.Left, node.Right}, true}
		}
	case *ast.Case:
		if node.Else == nil {
			return genericOperation{operands: node.Results}
		}
		return genericOperation{operands: append(slices.Clip(node.Results), node.Else)}
	case *ast.Call:
		switch node.Name {
		case "abs", "floor", "ceil", "ceiling", "mod":
			return genericOperation{node.Arguments, true}
		case "coalesce", "ifnull", "nullif", "any_value":
			return genericOperation{operands: node.Arguments}
		case "greatest", "least": // MySQL takes no type from a later argument.
			return genericOperation{operands: node.Arguments[:min(2, len(node.Arguments))]}
		case "if":
			return genericOperation{operands: node.Arguments[min(1, len(node.Arguments)):]}
		}
	}
	return genericOperation{}
}

func isInterval(node ast.Expr) bool {
	_, ok := node.(*ast.Interval)
	return ok
}

func isClockUnit(unit string) bool {
	return unit == "hour" || unit == "minute" || unit == "second" || unit == "microsecond"
}

func normalizeUnit(unit string) string { return strings.TrimPrefix(strings.ToLower(unit), "sql_tsi_") }

// unwrapOperand removes parentheses and plus signs, which have no effect on a type.
func unwrapOperand(node ast.Expr) ast.Expr {
	node = ast.StripParentheses(node)
	if signed, ok := node.(*ast.Unary); ok && signed.Operator == "+" {
		return unwrapOperand(signed.Operand)
	}
	return node
}

// listColumns returns the columns of a row constructor, or else node itself.
func listColumns(node ast.Expr) []ast.Expr {
	if row, isRow := ast.StripParentheses(node).(ast.Tuple); isRow {
		return row
	}
	return []ast.Expr{node}
}
