package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Approximate sizes for Template.EstimatedBytes.
const (
	templateNodeBytes = 512
	derivedValueBytes = 48
	valueIndexBytes   = 8
)

// templateBuilder reads a Template from a compiled statement. It implements Tables.
type templateBuilder struct {
	*scope
	Template
	snapshot *catalog.Snapshot
	database string

	isParameterUsed []bool
	valueIndexes    map[*scalar.Expression]int
}

// CompileTemplate compiles parsed for any session whose current database is database.
// After an error the statement must be compiled with its values, which may succeed.
func CompileTemplate(
	parsed *syntax.Statement, snapshot *catalog.Snapshot, database string, memory *scalar.MemoryBudget,
) (*Template, error) {
	collation, _ := rowcodec.LookupCollation(rowcodec.DefaultCollationName)
	b := &templateBuilder{
		snapshot: snapshot, database: database,
		isParameterUsed: make([]bool, parsed.ParameterCount), valueIndexes: map[*scalar.Expression]int{},
	}
	newStatement := func(inputs scalar.Inputs) *Statement {
		return &Statement{Tables: b, Parsed: parsed, IsPreparing: true, Environment: &scalar.Environment{
			Context: context.Background(), Parameters: make([]rowcodec.Value, parsed.ParameterCount),
			Location: time.UTC, Collation: collation, Memory: memory, Inputs: inputs, Session: templateSession{builder: b},
		}}
	}
	statement := newStatement(scalar.Inputs{})
	defer func() {
		statement.ReleaseMemory()
		// The template's expressions refer to both, and it can outlive the catalog version and the session.
		b.snapshot, statement.Memory = nil, nil
	}()
	b.scope = statement.newScope()
	b.require(parsed.PastTimes == nil)
	switch node := parsed.Node.(type) {
	case *ast.Select:
		if relation := b.compileQuery(node); b.require(parsed.Timeout == 0 && b.readsOneTable()) {
			b.buildSelect(node, relation.Fields)
		}
	case ast.Write:
		if _, err := b.CompileWrite(node); b.require(err == nil && b.buildTemplate != nil) {
			b.buildTemplate(b)
		}
	default:
		b.require(false)
	}
	for _, fixed := range parsed.FixedValues {
		b.isParameterUsed[fixed.Index] = true
	}
	// The value of an unused parameter could make the statement fail.
	if !b.require(!slices.Contains(b.isParameterUsed, false)) {
		return nil, b.Err()
	}
	if parsed.HasPlaceholders {
		typed := newStatement(nil)
		defer typed.ReleaseMemory()
		b.ParameterTypes = make(resolve.Parameters, parsed.ParameterCount)
		if _, err := typed.ResolveTypes(parsed.Node, b.ParameterTypes); err != nil {
			return nil, err
		}
	}
	return new(b.Template), b.Err()
}

// ResolveTable records privilege, which each user of the template must check.
func (b *templateBuilder) ResolveTable(name ast.TableName, privilege accounts.Privilege) (*rowcodec.Schema, error) {
	schema := b.snapshot.GetTable(cmp.Or(name.Database, b.database), name.Name)
	if schema == nil || schema.Table.LoadId != 0 || catalog.IsTemporaryName(name.Name) || b.Schema != nil && b.Schema != schema {
		return nil, scalar.ErrNoTemplate
	}
	if privilege&^accounts.PrivilegeSelect != 0 && slices.ContainsFunc(schema.ForeignKeys, func(key *rowcodec.ForeignKey) bool { return key.Parent == nil }) {
		return nil, scalar.ErrNoTemplate // The engine looks for the parent in a newer catalog.
	}
	b.Schema, b.Privileges = schema, b.Privileges|privilege
	return schema, nil
}

// ResolveSystemTable leaves a system table to ResolveTable, which does not find it.
func (b *templateBuilder) ResolveSystemTable(ast.TableName) (*scalar.Relation, error) {
	return nil, nil
}

// ResolveView leaves a view to ResolveTable too.
func (b *templateBuilder) ResolveView(ast.TableName) (View, error) { return View{}, nil }

// RefreshTable finds nothing, because a template belongs to one version of its table.
func (b *templateBuilder) RefreshTable(uint32) *rowcodec.Schema { return nil }

// require reports whether condition holds and nothing has failed before.
func (b *templateBuilder) require(condition bool) bool {
	if !condition {
		b.Fail(scalar.ErrNoTemplate)
	}
	return b.Err() == nil
}

// refuseTemplate ends the compilation of a template, which cannot be interrupted, at a clause that no template has.
func (s *Statement) refuseTemplate() {
	if s.Inputs != nil {
		s.Fail(scalar.ErrNoTemplate)
	}
}

func (s *scope) readsOneTable() bool {
	return len(s.storedTables) == 1 && slices.Equal(s.from.tables, s.storedTables) &&
		len(s.storedTables[0].joinConditions) == 0 && len(s.storedTables[0].localConditions) > 0
}

func (b *templateBuilder) buildSelect(node *ast.Select, fields []scalar.Field) {
	only := b.storedTables[0]
	b.require(b.Parsed.Into == nil && node.Having == nil && !b.output.isDistinct && !b.grouping.isNeeded())
	b.require(node.Locks == nil || only.readOptions.Lock == txn.ForUpdate && only.readOptions.Policy == 0)
	for _, projection := range b.output.projections {
		b.require(projection.IsStoredColumnOf(only.source))
	}
	s := &SelectTemplate{
		Fields: fields, LimitIndex: NoValue, OffsetIndex: NoValue, ReadOptions: only.readOptions,
		table: *only, valueIndexes: b.valueIndexes, conditions: map[*rowcodec.Index]*KeyCondition{},
	}
	s.table.Statement = nil
	if node.Limit != nil {
		if s.LimitIndex = b.addInput(node.Limit); node.Offset != nil {
			s.OffsetIndex = b.addInput(node.Offset)
		}
	}
	filters := b.translateConditions(only)
	if s.Key = b.findPrimaryKey(only, filters); s.Key == nil {
		for _, index := range only.listIndexes() {
			s.conditions[index] = b.divideConditions(only, index, filters)
		}
	}
	b.EstimatedBytes += (len(fields) + len(only.fields)) * templateNodeBytes
	b.Select = s
}

func (b *templateBuilder) buildChange(c *change, hasOrderOrLimit bool) {
	if !b.require(!hasOrderOrLimit && c.readsOneTable()) {
		return
	}
	only := c.targets[0]
	key := b.findPrimaryKey(only.table, b.translateConditions(only.table))
	b.require(key != nil)
	b.Change = &ChangeTemplate{Key: key, Assignments: b.translateAssignments(only, nil), ClockColumns: only.getClockColumns()}
}

func (b *templateBuilder) buildInsert(
	kind protocol.MutationKind, rows *rowBuilder, columnIndexes []int, tuples []ast.Tuple, onDuplicate *upsert,
) {
	const maxValueCount = 1 << 19
	columnCount := len(b.Schema.Columns)
	// The id that the other kinds report depends on which rows were inserted.
	b.require(rows.autoIncrementIndex < 0 || kind == kvclient.Insert || kind == kvclient.Replace)
	b.require(len(b.storedTables) == 0 && len(tuples)*columnCount <= maxValueCount)
	b.Insert = &InsertTemplate{Kind: kind, AutoIncrementColumn: rows.autoIncrementIndex}
	if catalog.HasRowRules(b.Schema.Table) {
		var err error
		b.Insert.ViolationFilters, err = compileViolationFilters(b.Schema)
		b.require(err == nil)
		b.EstimatedBytes += len(b.Insert.ViolationFilters) * templateNodeBytes
	}
	if onDuplicate != nil && b.require(!onDuplicate.needsRouter()) {
		b.Insert.Assignments = b.translateAssignments(onDuplicate.target, onDuplicate.inserted.source)
	}
	defaults := slices.Repeat([]int{NoValue}, columnCount)
	for _, tuple := range tuples {
		if b.Err() != nil {
			return
		}
		row := slices.Clone(defaults)
		for position, node := range tuple {
			if !isDefaultKeyword(node) {
				row[columnIndexes[position]] = b.addInput(node)
			}
		}
		for index, column := range b.Schema.Columns {
			if row[index] == NoValue {
				defaults[index] = b.addDefault(column)
				row[index] = defaults[index]
			}
		}
		b.Insert.Rows = append(b.Insert.Rows, row)
		b.EstimatedBytes += (3 + columnCount) * valueIndexBytes
	}
}

func (b *templateBuilder) addDefault(column *rowcodec.Column) (valueIndex int) {
	compiled := b.compileDefault(column)
	if column.Definition.DefaultSql == "" {
		return b.addConstant(compiled.Evaluate())
	}
	return b.addInput(b.Inputs[compiled])
}

func (b *templateBuilder) addInput(node ast.Expr) (valueIndex int) {
	if parameter, ok := node.(*ast.Parameter); ok {
		b.isParameterUsed[parameter.Index] = true
		return parameter.Index
	}
	if scale, isClock := scalar.GetClockScale(node); isClock {
		return b.addDerivedValue(DerivedValue{IsClock: true, ClockScale: scale})
	}
	if !b.require(scalar.IsInput(node)) {
		return 0
	}
	return b.addConstant(b.getCompiler().EvaluateLiteral(node))
}

func (b *templateBuilder) addConstant(value rowcodec.Value, err error) (valueIndex int) {
	b.require(err == nil)
	return b.addDerivedValue(DerivedValue{Constant: value})
}

func (b *templateBuilder) addDerivedValue(value DerivedValue) (valueIndex int) {
	b.DerivedValues = append(b.DerivedValues, value)
	b.EstimatedBytes += derivedValueBytes + len(value.Constant.Text())
	return len(b.isParameterUsed) + len(b.DerivedValues) - 1
}

// translateExpression returns the stores' form of root, in which each input is a parameter.
func (b *templateBuilder) translateExpression(
	root *scalar.Expression, source, inserted *scalar.Source,
) *expression.Node {
	node, _ := root.Translate(source, inserted, func(current *scalar.Expression) (*expression.Node, error) {
		b.EstimatedBytes += templateNodeBytes
		input, isInput := b.Inputs[current]
		if !isInput {
			return nil, nil
		}
		if _, isAdded := b.valueIndexes[current]; !isAdded {
			b.valueIndexes[current] = b.addInput(input)
		}
		return expression.NewParameter(b.valueIndexes[current]), nil
	})
	b.require(node != nil)
	return node
}

func (b *templateBuilder) translateAssignments(t *target, inserted *scalar.Source) (result []expression.Assignment) {
	b.require(!t.changesRuleInput())
	for _, current := range t.assignments {
		value := b.translateExpression(current.value, t.source, inserted)
		result = append(result, expression.Assignment{ColumnIndex: current.columnIndex, Value: value})
	}
	return result
}

// translateConditions maps each condition of t to its form for the stores.
func (b *templateBuilder) translateConditions(t *table) map[*scalar.Expression]*expression.Node {
	filters := map[*scalar.Expression]*expression.Node{}
	for _, condition := range t.localConditions {
		filters[condition] = b.translateExpression(condition, t.source, nil)
	}
	return filters
}

// findPrimaryKey returns nil unless equalities fix every column of the primary key.
func (b *templateBuilder) findPrimaryKey(t *table, filters map[*scalar.Expression]*expression.Node) *KeyCondition {
	if key := b.divideConditions(t, t.schema.Primary, filters); len(key.valueIndexes) == len(key.Index.KeyColumns) {
		return key
	}
	return nil
}

// divideConditions assumes that each input is a key, which KeyCondition.ConvertKey checks.
func (b *templateBuilder) divideConditions(
	t *table, index *rowcodec.Index, filters map[*scalar.Expression]*expression.Node,
) *KeyCondition {
	isInput := func(_ *rowcodec.Column, operand *scalar.Expression) bool { return b.Inputs[operand] != nil }
	operands, remaining := t.splitKeyEqualities(index, t.localConditions, isInput)
	result := &KeyCondition{Index: index}
	for _, operand := range operands {
		result.valueIndexes = append(result.valueIndexes, b.valueIndexes[operand])
	}
	var nodes []*expression.Node
	for _, condition := range remaining {
		nodes = append(nodes, filters[condition])
	}
	if len(nodes) == 1 {
		result.Filter = nodes[0]
	} else if len(nodes) > 1 {
		result.Filter = expression.NewCall(expression.And, nodes...)
	}
	return result
}

// templateSession implements the methods of scalar.Session that the expressions of a template can reach.
type templateSession struct {
	scalar.Session
	builder *templateBuilder
}

func (templateSession) GetInformation(string) (rowcodec.Value, bool) { return rowcodec.Value{}, false }

func (s templateSession) AddWarnings(int, *sqlerror.Error) { s.builder.require(false) }
