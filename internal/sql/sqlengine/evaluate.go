package sqlengine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

func (x *execution) evaluate(node ast.Expr) (rowcodec.Value, error) {
	values, _, err := x.evaluateAll(node)
	return values[0], err
}

// evaluateAll computes expressions that are outside any query. If they have subqueries, they
// run as the items of one query, whose reads are validated together.
func (x *execution) evaluateAll(nodes ...ast.Expr) (values []rowcodec.Value, types []scalar.Type, err error) {
	values, types = make([]rowcodec.Value, len(nodes)), make([]scalar.Type, len(nodes))
	if !slices.ContainsFunc(nodes, ast.ContainsSubquery) {
		statement := x.newStatement()
		for index := 0; index < len(nodes) && err == nil; index++ {
			values[index], types[index], err = statement.Evaluate(nodes[index])
		}
		return values, types, err
	}
	wrapper := &ast.Select{IsOutsideQuery: true, QueryClauses: ast.QueryClauses{IsAssigned: true}}
	for _, node := range nodes {
		wrapper.Items = append(wrapper.Items, ast.SelectItem{Expr: node})
	}
	return values, types, x.retryWithNewerCatalog(func() error {
		statement := x.newStatement()
		relation, err := x.compileQuery(statement, wrapper)
		if err != nil {
			return err
		}
		return x.runQuery(wrapper, statement, relation, func(_ *query.Statement, result *scalar.Relation) error {
			return result.Run(func(row []rowcodec.Value) error {
				for index := range values {
					values[index], types[index] = scalar.CloneValue(row[index]), result.Fields[index].Type
				}
				return nil
			})
		})
	})
}
