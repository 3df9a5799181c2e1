package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxRollupKeyCount is MySQL's limit on the keys of GROUP BY with ROLLUP.
const maxRollupKeyCount = 63

// rollup holds the keys of GROUP BY ... WITH ROLLUP as the clauses after grouping see them:
// in a group that covers several values of a key, that key is NULL.
type rollup struct {
	// The row of source has the keys of the current group, and then its keyCount.
	source *scalar.Source
	// nodes holds the expression of each key, and references its column in source.
	nodes      []ast.Expr
	references []*scalar.Expression
	names      []string // Of the select item or the column that each key names.
}

// compileRollup compiles GROUP BY before the select list, in which the keys are then substituted.
func (s *scope) compileRollup(block *ast.Select) {
	if len(block.GroupBy) > maxRollupKeyCount {
		s.Fail(syntax.NewUnsupportedError("ROLLUP of more than %d keys", maxRollupKeyCount))
		return
	}
	s.clause = groupClause
	g, r := s.grouping, &rollup{source: scalar.NewSource("", len(block.GroupBy)+1)}
	for index, node := range block.GroupBy {
		item := s.findRollupKeyItem(node, block.Items)
		node, r.names = ast.StripParentheses(item.Expr), append(r.names, item.Name)
		if s.addGroupKey(node, s.compile(node)); g.keys[index].IsConstant() {
			s.Fail(syntax.NewUnsupportedError("the constant %.60s in GROUP BY with ROLLUP", ast.Format(node)))
		}
		keyType := g.keys[index].Type
		keyType.IsNullable = true
		r.nodes, r.references = append(r.nodes, node), append(r.references, scalar.NewColumn(r.source, index, keyType))
	}
	keyCount := scalar.NewColumn(r.source, len(r.nodes), scalar.Type{Kind: rowcodec.KindInt})
	g.rollup, g.retained = r, slices.Concat(g.retained, r.references, []*scalar.Expression{keyCount})
}

// findRollupKeyItem returns the select item that node is the position or the alias of, or else one of node.
func (s *scope) findRollupKeyItem(node ast.Expr, items []ast.SelectItem) ast.SelectItem {
	name, isName := ast.StripParentheses(node).(*ast.Column)
	if isName && name.Table.IsEmpty() && s.from.countColumns(name.Name) != 1 {
		for _, item := range items {
			if item.Expr != nil && strings.EqualFold(item.Name, name.Name) {
				return item
			}
		}
	}
	if index := s.FindPosition(node, len(items), s.clause); index >= 0 {
		if !slices.ContainsFunc(items[:index+1], func(item ast.SelectItem) bool { return item.Expr == nil }) {
			return items[index]
		}
		s.Fail(syntax.NewUnsupportedError("a position after * in GROUP BY with ROLLUP"))
	} else if isName {
		return ast.SelectItem{Expr: node, Name: name.Name}
	}
	return ast.SelectItem{Expr: node}
}

// selectRollupKey returns the value of the select item with name. Of several equal keys, MySQL uses the first with that name.
func (s *scope) selectRollupKey(name string, value *scalar.Expression) *scalar.Expression {
	if !s.seesRollupKeys() {
		return value
	}
	r := s.grouping.rollup
	if first := slices.Index(r.references, value); first >= 0 {
		for index := first; index < len(r.nodes); index++ {
			if strings.EqualFold(r.names[index], name) && ast.Equal(r.nodes[index], r.nodes[first], scalar.CanonicalizeSynonym, s.areOperandsEqual) {
				return r.references[index]
			}
		}
	}
	return value
}

// seesRollupKeys reports whether the current expression is evaluated for the groups of a ROLLUP.
func (s *scope) seesRollupKeys() bool {
	return s.grouping != nil && s.grouping.rollup != nil && !s.insideAggregate
}

// findRollupColumn returns the reference to the key that is column, or nil.
func (s *scope) findRollupColumn(column *scalar.Expression) *scalar.Expression {
	if s.seesRollupKeys() {
		if index := slices.Index(s.grouping.keys, column); index >= 0 {
			return s.grouping.rollup.references[index]
		}
	}
	return nil
}

// substituteRollupKey implements scalar.Compiler.Substitute for GROUPING, and for the keys that are not columns.
func (s *scope) substituteRollupKey(node ast.Expr) *scalar.Expression {
	_, isColumn := node.(*ast.Column)
	if _, isRow := node.(ast.Tuple); isColumn || isRow || !s.seesRollupKeys() {
		return nil
	} else if call, isCall := node.(*ast.Call); isCall && call.Name == "grouping" && call.Over == nil {
		return s.compileGrouping(call)
	}
	r := s.grouping.rollup
	for index, keyNode := range r.nodes {
		if node == keyNode || ast.Equal(node, keyNode, scalar.CanonicalizeSynonym, s.areOperandsEqual) {
			if s.IsPreparing && node != keyNode { // The placeholders in node need their types.
				s.insideAggregate = true
				s.compile(node)
				s.insideAggregate = false
			}
			return r.references[index]
		}
	}
	return nil
}

// compileGrouping compiles GROUPING, which has one bit for each argument that is rolled up.
func (s *scope) compileGrouping(call *ast.Call) *scalar.Expression {
	r := s.grouping.rollup
	var keyIndexes []int
	for position, argument := range s.getCompiler().CompileArguments(call, 1, maxRollupKeyCount) {
		if keyIndexes = append(keyIndexes, slices.Index(r.references, argument)); keyIndexes[position] < 0 {
			return s.Fail(sqlerror.New(sqlerror.GroupingOfNonKey, "Argument #%d of GROUPING function is not in GROUP BY", position+1))
		}
	}
	return scalar.NewMappedColumn(r.source, len(r.nodes), scalar.Type{Kind: rowcodec.KindInt}, func(keyCount rowcodec.Value) rowcodec.Value {
		var bits int64
		for _, index := range keyIndexes {
			if bits <<= 1; int64(index) >= keyCount.Int() {
				bits |= 1
			}
		}
		return rowcodec.NewInt(bits)
	})
}

func (r *rollup) setRow(current *group) {
	clear(r.source.Row)
	copy(r.source.Row, current.values[:current.keyCount])
	r.source.Row[len(r.nodes)] = rowcodec.NewInt(int64(current.keyCount))
}
