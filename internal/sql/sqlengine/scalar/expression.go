// Package scalar compiles SQL expressions to closures over rowcodec values.
//
// Comparison, arithmetic and collations come from package rowcodec, which also
// orders the keys, so a condition means the same here and at the stores.
// Each implicit conversion is a node of its own, chosen from the operand types.
//
// Invariant: an expression evaluates to NULL or to a value of its Type's kind,
// because result metadata, hashing and sorting rely on the static type.
package scalar

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Value is an SQL value.
type Value = rowcodec.Value

// Source holds the current row of a table in a FROM clause.
type Source struct {
	Alias string
	Row   []Value
	// IsOptional is set on the side of an outer join that can be all NULL.
	IsOptional bool
	// IsProposedRow is set for the row that VALUES() reads in ON DUPLICATE KEY UPDATE.
	IsProposedRow bool
}

// NewSource returns a Source whose row is all NULL.
func NewSource(alias string, columnCount int) *Source {
	return &Source{Alias: alias, Row: make([]Value, columnCount)}
}

// MergeSources returns the union of two sets. It modifies neither.
func MergeSources(left, right []*Source) []*Source {
	if len(left) == 0 {
		return right
	}
	for _, source := range right {
		if !slices.Contains(left, source) {
			left = append(slices.Clip(left), source)
		}
	}
	return left
}

// Expression is a compiled expression.
type Expression struct {
	Type
	Evaluate func() (Value, error)
	// Sources are the tables whose current rows the expression reads.
	Sources []*Source
	// IsVolatile means that the result can differ for the same rows.
	IsVolatile bool
	// IsStrict means that the result is NULL if any of Operands is.
	IsStrict bool

	// Operator, if nonzero, applied to Operands by the rules of package
	// expression gives the same result as Evaluate.
	Operator expression.Operator
	Operands []*Expression
	// ListCandidates is set for "Operands[0] IN (uncorrelated subquery)".
	ListCandidates func() ([]*Expression, error)
	// IsLike is set for "Operands[0] LIKE Operands[1]", of strings, in the collation of the first and without ESCAPE.
	IsLike bool
	// SubqueryTest is set for EXISTS, and for IN with a subquery.
	SubqueryTest *SubqueryTest
	// soleCandidate is set for "Operands[0] IN (SELECT soleCandidate)".
	soleCandidate *Expression
	// otherBound is set for each of the two comparisons of a BETWEEN.
	otherBound *Expression

	// Source and ColumnIndex are set for a column reference.
	Source      *Source
	ColumnIndex int
	// isConverted marks a TIMESTAMP column read in a time zone other than UTC.
	isConverted bool
	// isComputed marks a column whose stored value the router replaces.
	isComputed bool
	// isMaterializedColumn marks a column of a derived table that MySQL reads from a temporary table.
	isMaterializedColumn bool
	// unrounded keeps the extra digits of a division, as MySQL does internally.
	unrounded *Expression
	// uncast is set if MySQL takes a number from the value before its conversion to Type,
	// such as the hexadecimal literal or date that IF has selected.
	uncast *Expression
	// integer is set if MySQL reads an integer otherwise than by rounding that number.
	integer *Expression
	// selected is set for a conditional from which MySQL can read the chosen branch in that branch's own type.
	selected *Expression
	// textAsJSON says how a string becomes JSON.
	textAsJSON textAsJSON
	// isParameter marks a placeholder, and readsParameter an expression with one. Its value cannot decide a type.
	isParameter, readsParameter bool
	// isBlobForText marks a BLOB that is bound where latin1 or JSON expects text, and a conditional that selects one.
	isBlobForText bool
	// selectsBoundTime and selectsInvalidTemporal are set by markTemporalParameters.
	selectsBoundTime, selectsInvalidTemporal bool
	// selectedText is set for a numeric IF or CASE that can select a bound string that is no number. It is the text of the selected branch.
	selectedText *Expression
	// keepsBinaryText marks text that MySQL treats as binary in JSON, because a function has computed it from such a number.
	keepsBinaryText bool
	// boundValue is set for the cast of a bound value to the type of its placeholder.
	boundValue *Expression
	// isFolded marks a constant that only literals determine. MySQL evaluates it when it resolves the statement.
	isFolded bool
	// foldedField is the constant of a subquery that only selects a folded constant.
	foldedField *Expression
	// isAssignedAsText marks LEAST or GREATEST of times with a placeholder, whose text MySQL assigns to a column.
	isAssignedAsText bool
	// showsBranchScale marks IF or CASE, which does not pad a decimal to the scale of its type.
	showsBranchScale bool
	// countIntegerDigits, if set, returns the precision of an exact number without its scale.
	countIntegerDigits func() int
	// mayBeEmpty marks a subquery that can have no row.
	mayBeEmpty bool
	// isTextBranch is set by newTextBranch.
	isTextBranch bool
	// hasSubquery keeps even a constant from being evaluated during compilation.
	hasSubquery bool
	// isDeferred does the same for an expression that reads the boundValue of a cast.
	isDeferred bool
	// environment is set if the expression can run in several executions, and must be reset between them.
	environment *Environment
}

// HasSubquery reports whether evaluating e may run a subquery.
func (e *Expression) HasSubquery() bool { return e.hasSubquery }

// IsRequiredColumn reports whether e is a stored column that is never NULL.
func (e *Expression) IsRequiredColumn() bool {
	return e.Source != nil && e.Schema != nil && !e.Source.IsOptional && !e.IsNullable && !e.Schema.Columns[e.SchemaColumnIndex].Nullable
}

// mayBeNull is false for a required column, a literal other than NULL, and simple operations on those.
func (e *Expression) mayBeNull() bool {
	switch e.Operator {
	case expression.Add, expression.Subtract, expression.Multiply, expression.Negate:
		return slices.ContainsFunc(e.Operands, (*Expression).mayBeNull)
	case expression.Coalesce:
		return !slices.ContainsFunc(e.Operands, func(operand *Expression) bool { return !operand.mayBeNull() })
	}
	return !e.IsRequiredColumn() && (!e.isFolded || len(e.Operands) > 0 || e.Kind == rowcodec.KindNull)
}

// NewConstant returns a literal.
func NewConstant(value Value) *Expression {
	return &Expression{Type: getValueType(value), Evaluate: func() (Value, error) { return value, nil }}
}

// NewNull returns the NULL literal.
func NewNull() *Expression { return NewConstant(Value{}) }

// NewFailure returns an expression whose evaluation fails with err.
func NewFailure(err error) *Expression {
	return &Expression{Evaluate: func() (Value, error) { return Value{}, err }}
}

// NewColumn refers to a column of source.
func NewColumn(source *Source, columnIndex int, columnType Type) *Expression {
	return &Expression{
		Type: columnType, Sources: []*Source{source}, Source: source, ColumnIndex: columnIndex,
		Evaluate: func() (Value, error) { return source.Row[columnIndex], nil },
	}
}

// newOperation returns an expression that depends on operands. A constant one
// is evaluated at most once.
func newOperation(resultType Type, operands []*Expression, evaluate func() (Value, error)) *Expression {
	result := &Expression{Type: resultType, Operands: operands, Evaluate: evaluate}
	for _, operand := range operands {
		result.Sources = MergeSources(result.Sources, operand.Sources)
		result.IsVolatile = result.IsVolatile || operand.IsVolatile
		result.hasSubquery = result.hasSubquery || operand.hasSubquery
		result.isDeferred = result.isDeferred || operand.isDeferred
		result.readsParameter = result.readsParameter || operand.readsParameter
		result.environment = cmp.Or(result.environment, operand.environment)
	}
	if result.IsConstant() {
		result.Evaluate = memoize(result.environment, evaluate)
	}
	return result
}

// memoize keeps the first result of compute in each execution of environment, which may be nil.
func memoize[Result any](environment *Environment, compute func() (Result, error)) func() (Result, error) {
	var result Result
	var isComputed bool
	environment.AddReset(func() { result, isComputed = *new(Result), false })
	return func() (_ Result, err error) {
		if !isComputed {
			result, err = compute()
			isComputed = err == nil
		}
		return result, err
	}
}

// newArgumentBuffer returns one value for each operand. An idle plan does not retain them.
func newArgumentBuffer(operands []*Expression) []Value {
	values := make([]Value, len(operands))
	for _, operand := range operands {
		if operand.environment != nil && operand.Kind.IsString() {
			operand.environment.AddReset(func() { clear(values) })
			break
		}
	}
	return values
}

// newFunction returns an operation that evaluates all operands first.
func newFunction(resultType Type, operands []*Expression, compute func(values []Value) (Value, error)) *Expression {
	values := newArgumentBuffer(operands)
	return newOperation(resultType, operands, func() (Value, error) {
		if err := EvaluateAll(operands, values); err != nil {
			return Value{}, err
		}
		return compute(values)
	})
}

// newStrictFunction is newFunction, but stops with a NULL result at the first NULL operand.
func newStrictFunction(resultType Type, operands []*Expression, compute func(values []Value) (Value, error)) *Expression {
	values := newArgumentBuffer(operands)
	result := newOperation(resultType, operands, func() (_ Value, err error) {
		for index, operand := range operands {
			if values[index], err = operand.Evaluate(); err != nil || values[index].IsNull() {
				return Value{}, err
			}
		}
		return compute(values)
	})
	result.IsStrict = true
	return result
}

// newUnaryFunction is newStrictFunction for one operand.
func newUnaryFunction(resultType Type, operand *Expression, compute func(Value) (Value, error)) *Expression {
	return newStrictFunction(resultType, []*Expression{operand}, func(values []Value) (Value, error) { return compute(values[0]) })
}

// newVolatileOperand is an extra operand that keeps an operation from being a constant.
func newVolatileOperand() *Expression {
	operand := NewConstant(rowcodec.NewInt(0))
	operand.IsVolatile = true
	return operand
}

func (e *Expression) withOperator(operator expression.Operator) *Expression {
	e.Operator = operator
	return e
}

// EvaluateAll stores the value of each expression at the same index of values.
func EvaluateAll(expressions []*Expression, values []Value) (err error) {
	for index, current := range expressions {
		if values[index], err = current.Evaluate(); err != nil {
			return err
		}
	}
	return nil
}

// Test reports whether e is true.
func (e *Expression) Test() (bool, error) {
	value, err := e.GetUnrounded().Evaluate()
	return value.IsTrue(), err
}

// GetUnrounded returns e with the digits that a division computes beyond its scale.
func (e *Expression) GetUnrounded() *Expression {
	if e.unrounded != nil {
		return e.unrounded
	}
	return e
}

// Materialize returns e as MySQL stores it in a temporary table: a decimal from IF gets the scale of its type.
func (e *Expression) Materialize() *Expression {
	if e.Kind != rowcodec.KindDecimal || e.Source != nil {
		return e
	}
	return newUnaryFunction(e.Type, e, e.Cast)
}

// PrepareForResultColumn returns e as MySQL reads it for a column of a set operation with type t.
func (t Type) PrepareForResultColumn(e *Expression) *Expression {
	if t.Kind == rowcodec.KindDouble && t.Scale > 0 {
		return newUnaryFunction(t, e.GetUnrounded(), func(value Value) (Value, error) {
			return rowcodec.NewFixedDouble(rowcodec.RoundToScale(value.ToDouble(), t.Scale), t.Scale), nil
		})
	} else if t.Kind.IsNumber() {
		return e.GetUnrounded()
	} else if t.Kind.IsString() && e.Kind == rowcodec.KindDecimal {
		return e.getBoundValue().getBranchValue()
	} else if t.Kind.IsString() {
		return e.getBoundValue()
	}
	return e
}

// PrepareForColumn returns e as MySQL reads it for an assignment to column.
func (e *Expression) PrepareForColumn(column *rowcodec.Column) *Expression {
	switch {

	case (column.ValueKind == rowcodec.KindBytes || column.IsBit()) && e.Kind.IsString():
		return convertCharacterSet(e, bytesType).GetUnrounded()
	case e.Kind == rowcodec.KindString && needsDecoding(e.Collation, column.Collation):
		return convertCharacterSet(e, newStringType(column.Collation, coercibilityLiteral))
	case e.Kind == rowcodec.KindDecimal && column.ValueKind.IsString() && column.Kind != protocol.TypeKind_TYPE_JSON:
		// MySQL stores the digits of the value, without padding them to the scale of its type.
		return e.getBranchValue()
	case e.Kind == rowcodec.KindDouble && column.IsLargeObject() && column.Kind != protocol.TypeKind_TYPE_JSON:
		return convertCharacterSet(e, textType)
	case e.Kind == rowcodec.KindDate && e.isColumn() && column.ValueKind.IsInteger():
		// MySQL appends the digits of midnight in some plans.
		return newRefusal(e, "assigning a DATE column to an integer column; add + 0")
	case e.isAssignedAsText && column.ValueKind != rowcodec.KindTime:
		return newUnaryFunction(textType, e, textType.Cast)
	}
	return e.GetUnrounded()
}

// newRefusal returns an expression that reports feature as unsupported unless operand is NULL.
func newRefusal(operand *Expression, feature string) *Expression {
	return newUnaryFunction(operand.Type, operand, func(Value) (Value, error) {
		return Value{}, syntax.NewUnsupportedError("%s", feature)
	})
}

// IsConstant reports whether e has one value during the whole statement.
func (e *Expression) IsConstant() bool { return len(e.Sources) == 0 && !e.IsVolatile }

// isKnown reports whether e can be evaluated during compilation.
func (e *Expression) isKnown() bool { return e.IsConstant() && !e.hasSubquery && !e.isDeferred }

// IsIndependentOf reports whether e has the same value for all rows of source.
func (e *Expression) IsIndependentOf(source *Source) bool {
	return !e.IsVolatile && !slices.Contains(e.Sources, source)
}

// ReadsOnly reports whether the row of source determines e.
func (e *Expression) ReadsOnly(source *Source) bool {
	return e.IsConstant() || !e.IsVolatile && len(e.Sources) == 1 && e.Sources[0] == source
}

// IsStoredColumnOf reports whether e is a column of source, exactly as stored.
func (e *Expression) IsStoredColumnOf(source *Source) bool {
	return e.IsIndexableColumnOf(source) && !e.isComputed
}

// IsIndexableColumnOf is IsStoredColumnOf, but also true after MarkComputed. An index of such a column has the stored values.
func (e *Expression) IsIndexableColumnOf(source *Source) bool {
	return e.Source != nil && e.Source == source && !e.isConverted
}

// MarkComputed keeps the stores from evaluating e, a column whose stored value the router replaces.
func (e *Expression) MarkComputed() { e.isComputed = true }

// isColumn reports whether e is a column of a stored table, possibly read through a derived table.
func (e *Expression) isColumn() bool { return e.Source != nil && e.Schema != nil }

// SplitConjunction returns the operands of nested ANDs.
func SplitConjunction(condition *Expression) []*Expression {
	if condition.Operator != expression.And {
		return []*Expression{condition}
	}
	var conjuncts []*Expression
	for _, operand := range condition.Operands {
		conjuncts = append(conjuncts, SplitConjunction(operand)...)
	}
	return conjuncts
}

// maxStoreNodeCount limits the size of an expression that is sent to the stores.
const maxStoreNodeCount = 2048

// ToStoreNode translates e for evaluation on the rows of source, with the
// current values of everything else as constants. inserted is the proposed row
// of an upsert, or nil. The result is nil if there is no translation.
func (e *Expression) ToStoreNode(source, inserted *Source) (*expression.Node, error) {
	return e.Translate(source, inserted, func(current *Expression) (*expression.Node, error) {
		if !current.IsIndependentOf(source) || !current.IsIndependentOf(inserted) {
			return nil, nil
		}
		value, err := current.Evaluate()
		return expression.NewConstant(value), err
	})
}

// Translate is ToStoreNode, but replaces each subexpression for which replace returns a node.
func (e *Expression) Translate(
	source, inserted *Source, replace func(*Expression) (*expression.Node, error),
) (*expression.Node, error) {
	nodeCount := 0
	var translate func(*Expression) (*expression.Node, error)
	translate = func(current *Expression) (*expression.Node, error) {
		if nodeCount++; nodeCount > maxStoreNodeCount {
			return nil, nil
		}
		switch node, err := replace(current); {
		case node != nil || err != nil:
			return node, err
		case current.IsStoredColumnOf(source):
			return expression.NewColumn(current.ColumnIndex), nil
		case current.IsStoredColumnOf(inserted):
			return expression.NewInserted(current.ColumnIndex), nil
		case current.Operator == 0, current.isFixedFloating(): // The stores do not derive its scale.
			return nil, nil
		}
		operands := make([]*expression.Node, len(current.Operands))
		for index, operand := range current.Operands {
			node, err := translate(operand)
			if node == nil || err != nil {
				return nil, err
			}
			// A constant has no collation at the stores, so a string there keeps that of its columns.
			readsRow := slices.Contains(operand.Sources, source) || slices.Contains(operand.Sources, inserted) || source == nil && len(operand.Sources) > 0
			if readsRow && operand.Collation != nil && current.Collation != nil && operand.Collation != current.Collation {
				return nil, nil
			}
			// NULL has no type at the stores, so it cannot be what converts the other branches of a conditional.
			isBranch := current.Operator == expression.Coalesce || current.Operator == expression.If && index > 0
			if isBranch && !current.Kind.IsExact() && operand.Kind != rowcodec.KindNull && operand.Kind != current.Kind {
				return nil, nil
			}
			operands[index] = node
		}
		return expression.NewCall(current.Operator, operands...), nil
	}
	return translate(e)
}

// NewMappedColumn returns convert of a column of source. convert is not called for NULL.
func NewMappedColumn(source *Source, columnIndex int, resultType Type, convert func(Value) Value) *Expression {
	return newUnaryFunction(resultType, NewColumn(source, columnIndex, resultType), func(value Value) (Value, error) {
		return convert(value), nil
	})
}
