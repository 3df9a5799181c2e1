package sqlengine

import (
	"cmp"
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// DefineTable checks and translates CREATE TABLE with a column list, and changes nothing. database need not exist.
func (s *Session) DefineTable(ctx context.Context, node *syntax.CreateTable, database *protocol.Database) (request *protocol.CreateTable, err error) {
	x, finish := s.startExecution(ctx, "CREATE TABLE", &err)
	defer finish()
	x.parsed = &syntax.Statement{Node: node}
	return x.translateTable(node, database)
}

func (x *execution) translateTable(node *syntax.CreateTable, database *protocol.Database) (*protocol.CreateTable, error) {
	definition := *node
	definition.IsFromDump = x.isLoadingDump()
	request, err := ddl.NewTable(&definition, database, x.evaluateForColumn)
	if err != nil {
		return nil, err
	}
	return request, cmp.Or(x.checkDefinitionVersion(request.Table), x.checkConstraints(request.Table))
}

// RunWithGenerations calls body with a function that computes the generated columns of a row of schema. It returns the error of body unchanged.
func (s *Session) RunWithGenerations(ctx context.Context, schema *rowcodec.Schema, body func(generate func(row []rowcodec.Value) error) error) error {
	var err error
	x, finish := s.startExecution(ctx, "INSERT", &err)
	x.parsed = &syntax.Statement{}
	generate, err := x.newStatement().CompileGenerations(schema)
	var bodyErr error
	if err == nil {
		bodyErr = body(generate)
	}
	finish()
	return cmp.Or(bodyErr, err)
}
