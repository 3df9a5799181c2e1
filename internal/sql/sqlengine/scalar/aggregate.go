package scalar

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Aggregate is a compiled aggregate function.
type Aggregate struct {
	Type
	// Sources are the tables that the arguments read.
	Sources []*Source
	// CountsRows is set for COUNT(*) and its equivalents.
	CountsRows bool
	// ExtremeOperand is the argument of MIN, or of MAX if IsMaximum.
	ExtremeOperand *Expression
	IsMaximum      bool

	// name is in lower case, and empty for GROUP_CONCAT.
	name string
	// operands holds argumentCount arguments, whose NULL skips the row, then the sort keys of GROUP_CONCAT
	// or the arguments of a JSON aggregate.
	operands      []*Expression
	argumentCount int
	isDistinct    bool
	values        []Value
	// hasExtraDigits says that finish can exceed Scale, and keepsDigits that GetResult does not round them off.
	hasExtraDigits, keepsDigits bool
	// countIntegerDigits is described at Expression.
	countIntegerDigits func() int
	// add receives the operands of a row that has no NULL argument.
	add    func(state *accumulator, values []Value) error
	finish func(state *accumulator) (Value, error)
	// merge, unless nil, adds the rows of later to state, whose rowCount excludes them. Otherwise add takes later.value.
	merge func(state, later *accumulator) error
}

// Accumulator computes an aggregate for one group.
type Accumulator interface {
	// AddRow adds the current rows of the aggregate's sources.
	AddRow() error
	// AddOperands adds a row for which Aggregate.EvaluateOperands has returned values.
	AddOperands(values []Value) error
	// AddGroup adds rowCount rows, for which a store has computed ToStoreAggregate.
	AddGroup(rowCount uint64, partial *protocol.PartialAggregate) error
	GetResult() (Value, error)
}

type accumulator struct {
	aggregate   *Aggregate
	reservation *Reservation
	distinct    *distinctValues
	// rowCount includes the row being added.
	rowCount int64
	value    Value
	// mean and squares are the running sums of Welford's variance algorithm.
	mean, squares float64
	rows          [][]Value
	// memberIndexes holds the index in rows of each member name of JSON_OBJECTAGG.
	memberIndexes map[string]int
}

var aggregateNames = strings.Fields("count sum avg min max bit_and bit_or bit_xor std stddev stddev_pop stddev_samp variance var_pop var_samp " +
	"json_arrayagg json_objectagg")

// IsAggregate reports whether name is that of an aggregate function other than GROUP_CONCAT.
func IsAggregate(name string) bool { return slices.Contains(aggregateNames, name) }

// NewAggregate compiles a call of an aggregate function.
func (c Compiler) NewAggregate(node *ast.Call) *Aggregate {
	a := &Aggregate{}
	if node.Name == "group_concat" && node.Over == nil {
		c.compileGroupConcat(a, node)
	} else if node.Name == "json_arrayagg" || node.Name == "json_objectagg" {
		c.compileJSONAggregate(a, node)
	} else {
		c.compileAggregateCall(a, node)
	}
	for _, operand := range a.operands {
		a.Sources = MergeSources(a.Sources, operand.Sources)
	}
	a.values = make([]Value, len(a.operands), len(a.operands)+1) // merge passes one value, even to COUNT(*).
	return a
}

func (c Compiler) compileAggregateCall(a *Aggregate, node *ast.Call) {
	name, maxArgumentCount := node.Name, 1
	if !IsAggregate(name) {
		c.Fail(syntax.NewUnsupportedError("the window function %.64s", name))
		return
	}
	if a.isDistinct = node.IsDistinct; name == "count" && a.isDistinct {
		maxArgumentCount = anyCount
	}
	if name == "count" && !a.isDistinct && countsEveryRow(node.Arguments) {
		a.CountsRows = true
	} else {
		a.operands = c.CompileArguments(node, 1, maxArgumentCount)
	}
	if name == "avg" || name == "min" || name == "max" {
		operand := a.operands[0]
		a.countIntegerDigits = func() int { return c.getIntegerDigits(operand) }
	}
	a.name, a.argumentCount = name, len(a.operands)
	a.finish = func(state *accumulator) (Value, error) { return state.value, nil }
	switch name {
	case "count":
		a.Type, a.add = integerType, func(*accumulator, []Value) error { return nil }
		a.finish = func(state *accumulator) (Value, error) { return rowcodec.NewInt(state.rowCount), nil }
	case "sum", "avg":
		if a.isDistinct && a.operands[0].isTemporal() {
			c.Fail(syntax.NewUnsupportedError("SUM or AVG of DISTINCT dates or times"))
		}
		a.operands[0] = c.toNumeric(a.operands[0])
		a.defineSum(name == "avg")
	case "min", "max":
		a.defineExtreme(name == "max")
	case "bit_and", "bit_or", "bit_xor":
		c.refuseBitString(a.operands[0])
		a.operands[0] = c.toBits(a.operands[0])
		a.defineBitAggregate(name)
	default:
		a.operands[0] = c.toDouble(a.operands[0])
		a.defineVariance(strings.HasSuffix(name, "_samp"), strings.HasPrefix(name, "std"))
	}
}

// countsEveryRow reports whether the arguments of COUNT are a star or a literal other than NULL.
func countsEveryRow(arguments []ast.Expr) bool {
	if len(arguments) != 1 {
		return len(arguments) == 0
	}
	literal, isLiteral := arguments[0].(*ast.Literal)
	return isLiteral && !literal.Value.IsNull()
}

// hasVariableScale reports whether an aggregate of e keeps the scale of the values, not that of the type.
func (e *Expression) hasVariableScale() bool { return e.unrounded != nil || e.isPaddedToMaxScale() }

// defineSum adds exact numbers as decimals, so that no digit is lost.
func (a *Aggregate) defineSum(isAverage bool) {
	zero := rowcodec.NewDouble(0)
	if a.Type = a.operands[0].getNumericType(); a.Kind.IsExact() {
		a.Kind, zero = rowcodec.KindDecimal, rowcodec.NewDecimal(0, 0)
	}
	if isAverage && !a.isFloating() {
		a.Scale = min(a.Scale+rowcodec.DivisionScaleIncrement, rowcodec.MaxDecimalScale)
	}
	a.hasExtraDigits = a.Kind == rowcodec.KindDecimal && (isAverage || a.operands[0].hasVariableScale())
	if !a.isDistinct {
		a.operands[0] = a.operands[0].GetUnrounded()
	}
	a.add = func(state *accumulator, values []Value) (err error) {
		if state.rowCount == 1 {
			state.value = zero
		}
		state.value, err = rowcodec.Add(state.value, values[0])
		return err
	}
	a.finish = func(state *accumulator) (result Value, err error) {
		if result = state.value; isAverage && state.rowCount > 0 {
			result, err = divideUnrounded(result, rowcodec.NewInt(state.rowCount))
		}
		return result, err
	}
}

// KeepOrdinal makes MIN or MAX of an ENUM return an ENUM, as MySQL does under GROUP BY, and not a string.
func (a *Aggregate) KeepOrdinal() {
	if a.ExtremeOperand != nil && a.ExtremeOperand.Kind == rowcodec.KindEnum {
		a.Kind = rowcodec.KindEnum
	}
}

// defineExtreme compares enums as strings, as MySQL's MIN and MAX do.
func (a *Aggregate) defineExtreme(isMaximum bool) {
	a.Type, a.ExtremeOperand, a.IsMaximum = MergeTypes(a.operands[0].Type), a.operands[0], isMaximum
	if a.operands[0].IsBit() {
		a.Type = a.operands[0].GetDerivedType()
	}
	a.hasExtraDigits, a.operands[0] = a.operands[0].hasVariableScale(), a.operands[0].GetUnrounded()
	a.add = func(state *accumulator, values []Value) error {
		if state.rowCount > 1 {
			order, _ := rowcodec.Compare(a.toUTC(values[0]), a.toUTC(state.value), a.Collation)
			if a.IsJSON {
				trees := state.reservation.environment.NewReservation(jsonOperation)
				defer trees.Release()
				if err := trees.addJSONTrees(values[0], state.value); err != nil {
					return err
				}
				order = compareJSON(values[0], state.value)
			}
			if order == 0 || order > 0 != isMaximum {
				return nil
			}
		}
		growth := len(values[0].Text()) - len(state.value.Text())
		state.value = CloneValue(values[0])
		return state.reservation.addBytes(growth)
	}
}

func (a *Aggregate) defineBitAggregate(name string) {
	var initial uint64
	if name == "bit_and" {
		initial = math.MaxUint64
	}
	operation := bitOperations[map[string]string{"bit_and": "&", "bit_or": "|", "bit_xor": "^"}[name]]
	a.Type = unsignedType
	a.finish = func(state *accumulator) (Value, error) {
		if state.value.IsNull() {
			return rowcodec.NewUint(initial), nil
		}
		return state.value, nil
	}
	a.add = func(state *accumulator, values []Value) error {
		previous, err := a.finish(state)
		state.value = rowcodec.NewUint(operation(previous.Uint(), values[0].Uint()))
		return err
	}
}

func (a *Aggregate) defineVariance(isSample, takesRoot bool) {
	a.Type = doubleType
	a.add = func(state *accumulator, values []Value) error {
		number := values[0].ToDouble()
		deviation := number - state.mean
		state.mean += deviation / float64(state.rowCount)
		state.squares += deviation * (number - state.mean)
		if math.IsNaN(state.squares) || math.IsInf(state.squares, 0) {
			return errDoubleOverflow
		}
		return nil
	}
	a.finish = func(state *accumulator) (Value, error) {
		divisor := state.rowCount
		if isSample {
			divisor--
		}
		switch {
		case divisor <= 0:
			return Value{}, nil
		case takesRoot:
			return rowcodec.NewDouble(math.Sqrt(state.squares / float64(divisor))), nil
		}
		return rowcodec.NewDouble(state.squares / float64(divisor)), nil
	}
}

func (c Compiler) compileGroupConcat(a *Aggregate, node *ast.Call) {
	a.operands = c.CompileArguments(node, 1, anyCount)
	arguments := slices.Clone(a.operands)
	for index, argument := range arguments {
		if argument.IsBit() { // MySQL concatenates its digits or its bytes, depending on the other clauses.
			c.Fail(syntax.NewUnsupportedError("BIT in GROUP_CONCAT; add + 0"))
		}
		if len(node.OrderBy) > 0 && argument.isFloating() && argument.uncast != nil && !argument.IsConstant() {
			a.operands[index] = newUnaryFunction(argument.Type, argument, argument.Cast) // MySQL sorts stored doubles.
		}
	}
	a.argumentCount, a.isDistinct, a.Type = len(a.operands), node.IsDistinct, c.unifyStrings(a.operands)
	for _, item := range node.OrderBy {
		key := c.Compile(item.Expr)
		if index := c.FindPosition(item.Expr, a.argumentCount, "order clause"); index >= 0 {
			key = arguments[index]
		}
		if key.IsJSON {
			c.Fail(syntax.NewUnsupportedError("JSON in the ORDER BY of GROUP_CONCAT; CAST it to a number or a string"))
		}
		a.operands = append(a.operands, key)
	}
	order := node.OrderBy
	if a.isDistinct && len(order) == 0 {
		// MySQL returns distinct values in ascending order.
		order, a.operands = make([]ast.SortItem, len(arguments)), append(a.operands, arguments...)
	}
	if len(order) > 0 {
		for index, operand := range a.operands {
			if !operand.IsConstant() {
				a.operands[index] = operand.Materialize()
			}
		}
	}
	a.add = retainOperands
	a.finish = func(state *accumulator) (_ Value, err error) {
		if len(state.rows) == 0 {
			return Value{}, nil
		}
		err = SortInterruptibly(c.Environment, state.rows, func(left, right []Value) int {
			for position, item := range order {
				index := a.argumentCount + position
				if order := a.operands[index].Compare(left[index], right[index]); order != 0 && item.IsDescending {
					return -order
				} else if order != 0 {
					return order
				}
			}
			return 0
		})
		if err != nil {
			return Value{}, err
		}
		texts := make([]Value, len(state.rows))
		for index, row := range state.rows {
			if texts[index], err = a.joinTexts(row[:a.argumentCount], ""); err != nil {
				return Value{}, err
			}
		}
		joined, err := a.joinTexts(texts, node.Separator)
		if err != nil {
			return Value{}, err
		}
		return c.truncateGroup(a.Type, joined)
	}
}

// truncateGroup applies @@group_concat_max_len.
func (c Compiler) truncateGroup(resultType Type, joined Value) (Value, error) {
	maxLength := cmp.Or(c.MaxGroupBytes, MaxStringBytes)
	if len(joined.Text()) <= maxLength {
		return joined, nil
	}
	for joined.Kind() == rowcodec.KindString && maxLength > 0 && !utf8.RuneStart(joined.Text()[maxLength]) {
		maxLength--
	}
	if err := c.warn(sqlerror.GroupTruncated, "GROUP_CONCAT() was cut at group_concat_max_len"); err != nil {
		return Value{}, err
	}
	return resultType.newText(joined.Text()[:maxLength])
}

// NewAccumulator starts a group. Its memory is charged to reservation. Without overflow, the values of DISTINCT never spill.
func (a *Aggregate) NewAccumulator(reservation *Reservation, overflow *DistinctOverflow) Accumulator {
	state := &accumulator{aggregate: a, reservation: reservation}
	if a.isDistinct {
		state.distinct = &distinctValues{seen: map[string]struct{}{}, overflow: overflow}
	}
	return state
}

// EvaluateOperands returns what the aggregate needs of the current row. The result is valid until its next use.
func (a *Aggregate) EvaluateOperands() ([]Value, error) {
	return a.values, EvaluateAll(a.operands, a.values)
}

// HasStringOperand reports whether a result of EvaluateOperands can have any size.
func (a *Aggregate) HasStringOperand() bool {
	return slices.ContainsFunc(a.operands, func(operand *Expression) bool { return operand.Kind.IsString() })
}

// CountOperands returns the length of the result of EvaluateOperands.
func (a *Aggregate) CountOperands() int { return len(a.operands) }

func (s *accumulator) AddRow() error {
	values, err := s.aggregate.EvaluateOperands()
	if err != nil {
		return err
	}
	return s.AddOperands(values)
}

func (s *accumulator) AddOperands(values []Value) error {
	if slices.ContainsFunc(values[:s.aggregate.argumentCount], Value.IsNull) {
		return nil
	}
	if s.distinct != nil {
		if isNew, err := s.addDistinctKey(values); !isNew || err != nil {
			return err
		}
	}
	s.rowCount++
	return s.aggregate.add(s, values)
}

func (s *accumulator) GetResult() (Value, error) {
	result, err := s.aggregate.finish(s)
	if err != nil || s.aggregate.keepsDigits {
		return result, err
	}
	return s.aggregate.Cast(result)
}

// NewReference returns the aggregate's value, given that source.Row[index] holds the result of an Accumulator.
// While *isMaterialized is set, a decimal reads as from a temporary table of MySQL: rounded to its type's scale.
func (a *Aggregate) NewReference(source *Source, index int, isMaterialized *bool) *Expression {
	a.keepsDigits = a.hasExtraDigits
	column := NewColumn(source, index, a.Type)
	if a.keepsDigits && a.Kind == rowcodec.KindDecimal {
		column.Evaluate = func() (Value, error) {
			if *isMaterialized {
				return a.Cast(source.Row[index])
			}
			return source.Row[index], nil
		}
	}
	reference := newRoundedIf(a.keepsDigits, column)
	reference.countIntegerDigits = a.countIntegerDigits
	if a.name == "avg" && a.Kind == rowcodec.KindDecimal {
		// MySQL reads an integer from the average as a double, which rounds a tie to even.
		reference.integer = newUnaryFunction(doubleType, column, func(average Value) (Value, error) {
			if *isMaterialized {
				return average, nil // readInteger rounds by the kind of the value.
			}
			return doubleType.Cast(average)
		})
	}
	return reference
}
