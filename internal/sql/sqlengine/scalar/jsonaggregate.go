package scalar

import (
	"cmp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// compileJSONAggregate compiles JSON_ARRAYAGG or JSON_OBJECTAGG. Both keep NULL values, and are NULL without rows.
func (c Compiler) compileJSONAggregate(a *Aggregate, node *ast.Call) {
	if node.IsDistinct {
		c.Fail(sqlerror.New(sqlerror.Syntax, "syntax error: %s does not accept DISTINCT", strings.ToUpper(node.Name)))
	}
	isObject := node.Name == "json_objectagg"
	if a.name, a.Type = node.Name, jsonType; isObject {
		a.operands, a.add = c.CompileArguments(node, 2, 2), addJSONMember
		c.convertJSONMembers(a.operands)
	} else {
		a.operands, a.add = []*Expression{c.toJSONValue(c.CompileArguments(node, 1, 1)[0])}, retainOperands
	}
	a.merge = func(state, later *accumulator) error {
		for _, row := range later.rows {
			if err := a.add(state, row); err != nil {
				return err
			}
		}
		return nil
	}
	a.finish = func(state *accumulator) (Value, error) {
		if len(state.rows) == 0 {
			return Value{}, nil
		}
		trees := c.NewReservation(jsonOperation)
		defer trees.Release()
		result := jsondoc.Node{Kind: jsondoc.Array, Children: make([]jsondoc.Node, len(state.rows))}
		for index, row := range state.rows {
			if err := trees.addJSONTrees(row...); err != nil {
				return Value{}, err
			}
			if result.Children[index] = getJSONNode(row[len(row)-1]); isObject {
				result.Children[index].Name = row[0].Text()
			}
		}
		if isObject {
			result = jsondoc.NewObject(result.Children)
		}
		return newJSONResult(&result)
	}
}

func retainOperands(state *accumulator, values []Value) error {
	row, err := state.reservation.RetainRow(values, 0)
	state.rows = append(state.rows, row)
	return err
}

// addJSONMember takes a name and a value. The last value of each name is kept.
func addJSONMember(state *accumulator, values []Value) (err error) {
	if err := checkMemberName(values[0]); err != nil {
		return err
	}
	if index, found := state.memberIndexes[values[0].Text()]; found {
		state.reservation.ReleaseRow(state.rows[index])
		state.rows[index], err = state.reservation.RetainRow(values, 0)
		return err
	}
	if state.memberIndexes == nil {
		state.memberIndexes = map[string]int{}
	}
	state.memberIndexes[strings.Clone(values[0].Text())] = len(state.rows)
	return cmp.Or(retainOperands(state, values), state.reservation.AddEntry(len(values[0].Text())))
}
