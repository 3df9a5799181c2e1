package scalar

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// CanonicalizeSynonym returns one spelling for all synonyms of the function or operator at the root of node.
func CanonicalizeSynonym(node ast.Expr) ast.Expr {
	switch node := node.(type) {
	case *ast.Call:
		if isDateAdd(node.Name) && len(node.Arguments) == 2 {
			return canonicalizeDateAdd(node)
		} else if node.Name == "mod" && len(node.Arguments) == 2 {
			return &ast.Binary{Operator: "%", Left: node.Arguments[0], Right: node.Arguments[1]}
		} else if name, isBuiltin := canonicalNames[node.Name]; isBuiltin {
			renamed := *node
			renamed.Name = name
			return &renamed
		}
	case *ast.Binary:
		if _, isInterval := node.Left.(*ast.Interval); isInterval {
			return &ast.Binary{Operator: node.Operator, Left: node.Right, Right: node.Left}
		}
		extraction := &ast.Call{Name: "json_extract", Arguments: []ast.Expr{node.Left, node.Right}}
		switch node.Operator {
		case "->":
			return extraction
		case "->>":
			return &ast.Call{Name: "json_unquote", Arguments: []ast.Expr{extraction}}
		}
	}
	return node
}

func isDateAdd(name string) bool {
	return name == "date_add" || name == "adddate" || name == "date_sub" || name == "subdate"
}

func canonicalizeDateAdd(node *ast.Call) ast.Expr {
	result := &ast.Binary{Operator: "+", Left: node.Arguments[0], Right: node.Arguments[1]}
	if strings.Contains(node.Name, "sub") {
		result.Operator = "-"
	}
	if _, isInterval := result.Right.(*ast.Interval); !isInterval {
		result.Right = &ast.Interval{Count: result.Right, Unit: "day"}
	}
	return result
}
