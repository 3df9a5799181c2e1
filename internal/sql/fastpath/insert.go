package fastpath

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// insertOperation is INSERT or REPLACE with a VALUES list.
type insertOperation struct {
	kind protocol.MutationKind
	// rows holds a value index for every column of the table.
	rows        [][]int
	assignments []expression.Assignment
	// autoIncrementColumn is a column index, or -1.
	autoIncrementColumn int
}

func (p *parser) parseInsert(isReplace bool) operation {
	insert := &insertOperation{kind: kvclient.Insert}
	p.plan.privileges = sqlengine.PrivilegeInsert
	if isReplace {
		insert.kind = kvclient.Replace
		p.plan.privileges |= sqlengine.PrivilegeDelete
	} else if p.acceptKeywords("ignore") {
		insert.kind = kvclient.InsertIgnore
	}
	p.acceptKeywords("into")
	if p.parseTable(false); p.isRejected() {
		return nil
	}
	insert.rows = p.parseRows(p.parseInsertColumns())
	if insert.kind == kvclient.Insert && p.acceptKeywords("on", "duplicate", "key", "update") {
		p.allowsInsertedValues = true
		insert.kind, insert.assignments = kvclient.Upsert, p.parseAssignments()
		p.plan.privileges |= sqlengine.PrivilegeSelect | sqlengine.PrivilegeUpdate
	}
	insert.autoIncrementColumn = slices.IndexFunc(p.plan.schema.Columns, isAutoIncrement)
	// The reported id of these statements depends on which rows were inserted.
	p.require(insert.autoIncrementColumn < 0 || insert.kind == kvclient.Insert || insert.kind == kvclient.Replace)
	return insert
}

func isAutoIncrement(column *rowcodec.Column) bool { return column.Definition.AutoIncrement }

func (p *parser) parseInsertColumns() (columnIndexes []int) {
	if string(p.text) != "(" {
		for columnIndex := range p.plan.schema.GetVisibleColumns() {
			columnIndexes = append(columnIndexes, columnIndex)
		}
		return columnIndexes
	}
	p.parseParenthesizedList(func() {
		columnIndex := p.resolveColumn(qualifiedName{name: p.parseName()})
		p.require(!slices.Contains(columnIndexes, columnIndex))
		columnIndexes = append(columnIndexes, columnIndex)
	})
	return columnIndexes
}

func (p *parser) parseRows(columnIndexes []int) (rows [][]int) {
	columns := p.plan.schema.Columns
	defaults := slices.Repeat([]int{noValue}, len(columns))
	p.require(p.acceptKeywords("values") || p.acceptKeywords("value"))
	p.parseList(func() {
		row, valueCount := slices.Repeat([]int{noValue}, len(columns)), 0
		p.parseParenthesizedList(func() {
			if valueCount++; valueCount > len(columnIndexes) {
				p.reject()
			} else if !p.acceptKeywords("default") {
				row[columnIndexes[valueCount-1]] = p.parseValue()
			}
		})
		p.require(valueCount == len(columnIndexes))
		for columnIndex, column := range columns {
			if row[columnIndex] == noValue {
				if defaults[columnIndex] == noValue {
					defaults[columnIndex] = p.addDefault(column)
				}
				row[columnIndex] = defaults[columnIndex]
			}
		}
		rows = append(rows, row)
		p.plan.estimatedBytes += (3 + len(row)) * valueIndexBytes
		p.require(len(rows)*len(columns) <= maxValueCount)
	})
	return rows
}

// addDefault returns the value index of a column's default, which must be a
// literal or the current time.
func (p *parser) addDefault(column *rowcodec.Column) (valueIndex int) {
	if column.Definition.DefaultSql == "" {
		p.require(column.Nullable || isAutoIncrement(column))
		return p.plan.addConstant(rowcodec.Value{})
	}
	defaultParser := parser{plan: p.plan, parameterKind: tokenPlaceholder}
	defaultParser.reset([]byte(column.Definition.DefaultSql))
	defaultParser.expectsOperand = true
	defaultParser.scanToken()
	valueIndex = defaultParser.parseValue()
	p.require(defaultParser.kind == tokenEnd)
	return valueIndex
}

func (i *insertOperation) run(ctx context.Context, e *execution) (result mysqlserver.Result, err error) {
	mutation := kvclient.Mutation{Kind: i.kind, Schema: e.schema}
	if i.assignments != nil {
		if mutation.Assignments, err = e.compileAssignments(i.assignments); err != nil {
			return result, err
		}
	}
	var generatedID uint64
	if i.autoIncrementColumn >= 0 {
		if generatedID, result.LastInsertID, err = i.reserveIDs(ctx, e); err != nil {
			return result, err
		}
	}
	row := e.resetRow()
	for rowIndex, valueIndexes := range i.rows {
		for columnIndex, column := range e.schema.Columns {
			value := e.values[valueIndexes[columnIndex]]
			if columnIndex == i.autoIncrementColumn && generatedID != 0 {
				value = rowcodec.NewUint(generatedID + uint64(rowIndex))
			}
			if row[columnIndex], err = column.ConvertInput(value, time.UTC, rowIndex+1); err != nil {
				return result, ErrUnsupported
			}
		}
		if mutation.Row, err = e.keepEncoded(e.schema.AppendRow(e.buffer, row)); err != nil {
			return result, err
		}
		mutation.Key = e.keepAppended(e.schema.AppendKey(e.buffer, row))
		e.mutations = append(e.mutations, mutation)
	}
	if generatedID == 0 && e.startMutations() {
		e.pending.lastInsertID = result.LastInsertID
		return result, mysqlserver.ErrPending
	}
	counts, err := e.applyMutations(ctx)
	if generatedID != 0 && (err != nil || e.session.InTransaction()) && slices.Contains(e.schema.Primary.Columns, i.autoIncrementColumn) {
		keys := make([]query.GeneratedKey, len(e.mutations))
		for index := range keys {
			keys[index] = query.GeneratedKey{Schema: e.schema, Key: e.mutations[index].Key}
		}
		if err == nil {
			e.session.RecordGeneratedKeys(keys)
		} else if e.engine.DiscardUsedBlocks(ctx, err, keys) {
			return result, ErrUnsupported // The engine repeats the statement with new values.
		}
	}
	if err != nil {
		return result, err
	}
	return i.recordResult(e, counts, generatedID, result.LastInsertID), nil
}

func (i *insertOperation) resume(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	counts, err := e.finishMutations(ctx)
	if err != nil {
		return mysqlserver.Result{}, err
	}
	return i.recordResult(e, counts, 0, e.pending.lastInsertID), nil
}

func (i *insertOperation) recordResult(e *execution, counts kvclient.Result, generatedID, reportedID uint64) mysqlserver.Result {
	result := mysqlserver.Result{AffectedRowCount: e.getAffectedRowCount(counts), LastInsertID: reportedID}
	e.session.RecordFastStatement(int64(result.AffectedRowCount), 0, generatedID)
	if len(i.rows) > 1 || i.kind == kvclient.InsertIgnore {
		result.Info, result.WarningCount = e.session.SummarizeFastInsert(i.kind, e.schema.Table, len(i.rows), counts)
	}
	return result
}

// reserveIDs generates the AUTO_INCREMENT values of all rows, or keeps routers
// from generating their explicit values. It returns the first generated
// id, or 0, and the id that the client is told: that one, or the last explicit one.
func (i *insertOperation) reserveIDs(ctx context.Context, e *execution) (generatedID, reportedID uint64, err error) {
	var generatedCount int
	minID, maxID := uint64(math.MaxUint64), uint64(0)
	for _, valueIndexes := range i.rows {
		value := e.values[valueIndexes[i.autoIncrementColumn]]
		switch {
		case value.IsNull() || value.Kind().IsInteger() && value.Int() == 0:
			generatedCount++
		case value.Kind().IsInteger() && value.Int() > 0:
			if _, err := e.schema.Columns[i.autoIncrementColumn].Convert(value, 1); err != nil {
				return 0, 0, ErrUnsupported
			}
			reportedID, minID, maxID = value.Uint(), min(minID, value.Uint()), max(maxID, value.Uint())
		default:
			return 0, 0, ErrUnsupported
		}
	}
	switch {
	case generatedCount == 0:
		isObserved, err := e.engine.TryObserveAutoIncrement(ctx, e.schema.Table, minID, maxID, len(i.rows))
		if err == nil && !isObserved {
			err = ErrUnsupported
		}
		return 0, reportedID, err
	// Another session may store a generated id first. INSERT then fails,
	// but REPLACE would overwrite that row; the engine guards against it.
	case generatedCount == len(i.rows) && i.kind == kvclient.Insert:
		generatedID, err = e.engine.AllocateAutoIncrement(ctx, e.schema.Table, generatedCount)
		return generatedID, generatedID, err
	default:
		return 0, 0, ErrUnsupported
	}
}
