package sqlengine

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func (x *execution) show(node *syntax.Show) error {
	var relation *scalar.Relation
	build := func() (err error) {
		relation, err = x.buildShowResult(node, cmp.Or(node.Table.Database, x.database))
		return err
	}
	err := build()
	if errors.Is(err, kvclient.ErrStaleSchema) { // From the partition with the AUTO_INCREMENT counter.
		err = x.retryWithNewerCatalog(build)
	}
	if err != nil {
		return err
	}
	if relation, err = x.filterShowResult(node, relation); err != nil {
		return err
	}
	return x.sendRelation(relation.ResolveRows())
}

// filterShowResult applies the LIKE or WHERE clause of node, if any.
func (x *execution) filterShowResult(node *syntax.Show, relation *scalar.Relation) (*scalar.Relation, error) {
	condition := node.Where
	if node.Like != nil {
		condition = &ast.Comparison{Operator: "like", Left: &ast.Column{Name: relation.Fields[0].Name}, Right: node.Like}
	} else if condition == nil {
		return relation, nil
	}
	return x.newStatement().FilterRelation(relation, condition)
}

func (x *execution) buildShowResult(node *syntax.Show, database string) (*scalar.Relation, error) {
	kind := node.Kind
	switch kind {
	case "variables":
		return x.showVariables(node)
	case "status":
		return newVariableTable(x.listStatus()...), nil
	case "binary log status", "binary logs":
		if relation, err := x.showBinlogStatus(kind == "binary logs"); relation != nil || err != nil {
			return relation, err
		}
	}
	view, err := x.newMetadataView()
	if err != nil {
		return nil, err
	}
	switch kind {
	case "tables", "table status", "triggers", "events", "create database":
		definition, err := x.resolveDatabase(x.snapshot, database)
		if err != nil {
			return nil, err
		}
		if database = definition.Name; strings.HasPrefix(kind, "create") {
			return scalar.NewTable([]string{"Database", "Create Database"}, [][]any{{database, ddl.FormatCreateDatabase(definition, node.IfNotExists)}}), nil
		}
	case "columns", "index", "create table", "create view":
		name := ast.TableName{Database: database, Name: node.Table.Name}
		if kind == "create view" || x.findView(name) != nil {
			if relation, err := x.showView(kind, name); relation != nil || err != nil {
				return relation, err
			}
			break
		}
		schema, err := x.ResolveTable(name, 0)
		if err != nil {
			return nil, err
		}
		if table := schema.Table; kind == "create table" {
			nextValue, err := x.peekAutoIncrement(table)
			if err != nil {
				return nil, err
			}
			x.recordShownDefinition(schema)
			text := ddl.FormatCreateTable(schema, x.snapshot.GetGroupByID(table.GroupId), nextValue, x.settings.location)
			if x.tables.isOwn(table.Name) {
				text = strings.Replace(text, "TABLE "+ast.QuoteName(table.Name), "TEMPORARY TABLE "+ast.QuoteName(node.Table.Name), 1)
				table = &protocol.Table{Name: node.Table.Name}
			}
			return scalar.NewTable([]string{"Table", "Create Table"}, [][]any{{table.Name, text}}), nil
		}
		if x.tables.isOwn(schema.Table.Name) {
			return x.tables.restoreRowNames(view.Show(kind, node.IsFull, database, schema.Table.Name)), nil
		} else if err := view.Grants.CheckShowColumns(database, node.Table.Name); err != nil {
			return nil, err
		}
	}
	if relation := view.Show(kind, node.IsFull, database, node.Table.Name); relation != nil {
		return relation, nil
	}
	return nil, syntax.NewUnsupportedError("SHOW %s", strings.ToUpper(kind))
}

func (x *execution) listStatus() [][]any {
	sessionCount := 0
	for range x.engine.sessions.Range {
		sessionCount++
	}
	return [][]any{{"Threads_connected", sessionCount}, {"Uptime", int(time.Since(x.engine.startTime).Seconds())}}
}

func (x *execution) showWarnings(node *syntax.ShowWarnings) error {
	var rows [][]any
	for _, current := range x.diagnostics.conditions {
		if (current.level == "Error" || !node.ErrorsOnly) && (node.Limit == 0 || uint64(len(rows)) < node.Limit) {
			rows = append(rows, []any{current.level, int(current.Code), current.Message})
		}
	}
	switch {
	case node.CountOnly && node.ErrorsOnly:
		return x.sendRelation(scalar.NewTable([]string{"@@session.error_count"}, [][]any{{len(rows)}}))
	case node.CountOnly:
		return x.sendRelation(scalar.NewTable([]string{"@@session.warning_count"}, [][]any{{x.diagnostics.count}}))
	}
	relation := scalar.NewTable([]string{"Level", "Code", "Message"}, rows)
	// There may be no row to infer the type from.
	relation.Fields[1].Type = scalar.Type{Kind: rowcodec.KindInt}
	return x.sendRelation(relation)
}
