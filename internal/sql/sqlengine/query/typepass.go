package query

import (
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// ResolveTypes checks the statement node, and derives the unresolved types in parameters.
// fields describes the result of a query. s cannot run afterwards.
func (s *Statement) ResolveTypes(node any, parameters resolve.Parameters) (fields []scalar.Field, err error) {
	s.IsPreparing = true
	s.StartTypePass(parameters)
	switch node := node.(type) {
	case ast.Query:
		relation, err := s.CompileSelect(node)
		return relation.Fields, err
	case ast.Write:
		_, err = s.CompileWrite(node)
		return nil, err
	case *syntax.BatchedChange:
		return s.ResolveTypes(node.Write, parameters)
	case *syntax.CreateTable:
		if node.Insert != nil {
			_, err = s.CompileSelect(node.Insert.Query)
		}
		return nil, err
	case *syntax.Explain:
		_, err = s.ResolveTypes(node.Node, parameters)
		return nil, err
	case *syntax.Do:
		for _, expression := range node.Expressions {
			s.newScope().compile(expression)
		}
	case *syntax.Set:
		for _, assignment := range node.Assignments {
			if assignment.Scope == ast.ScopeUser { // The value of a system variable can be a keyword.
				s.newScope().compile(assignment.Value)
			}
		}
	}
	return nil, s.Err()
}

func (s *scope) getTypePass() resolve.Pass { return s.getCompiler().GetTypePass() }
