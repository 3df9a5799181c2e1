package fastpath

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// noValue is the value index of an absent clause.
const noValue = -1

// selectOperation reads columns of one row or of one index range.
type selectOperation struct {
	path          *accessPath
	order         protocol.ScanOrder
	limitIndex    int
	offsetIndex   int
	columnIndexes []int
	columns       *mysqlserver.ColumnSet
	isForUpdate   bool
	readOptions   kvclient.ReadOptions
}

// selectItem is a column or "*" in the select list.
type selectItem struct {
	column qualifiedName
	alias  string
}

func (p *parser) parseSelect() operation {
	var items []selectItem
	p.parseList(func() {
		var item selectItem
		if len(items) > 0 || !p.acceptSymbol("*") {
			item.column = p.parseQualifiedName()
		}
		if item.column.name != "" && (p.acceptKeywords("as") || p.isAtName()) {
			item.alias = p.parseName()
		}
		items = append(items, item)
	})
	p.require(p.acceptKeywords("from"))
	p.parseTable(true)
	conjuncts := p.parseWhere()
	s := &selectOperation{order: kvclient.Unordered, limitIndex: noValue, offsetIndex: noValue}
	orderColumns := p.parseOrder(s, items)
	p.parseLimit(s)
	s.isForUpdate = p.acceptKeywords("for", "update")
	if p.isRejected() {
		return nil
	}
	p.resolveSelectItems(s, items)
	if s.path = chooseAccessPath(p.plan.schema, conjuncts, orderColumns); s.path == nil {
		return nil
	}
	p.plan.privileges, s.readOptions.UnusedColumns = sqlengine.PrivilegeSelect, ^p.usedColumns
	if s.isForUpdate {
		s.readOptions.Lock = kvclient.ForUpdate
	}
	return s
}

// parseOrder parses an optional ORDER BY whose columns share one direction.
func (p *parser) parseOrder(s *selectOperation, items []selectItem) (orderColumns []int) {
	if !p.acceptKeywords("order", "by") {
		return nil
	}
	p.parseList(func() {
		column := p.parseQualifiedName()
		// An alias takes precedence over the table's column of that name.
		p.require(column.qualifier != "" || !slices.ContainsFunc(items, func(item selectItem) bool {
			return strings.EqualFold(item.alias, column.name) && !strings.EqualFold(item.column.name, column.name)
		}))
		order := kvclient.Ascending
		if !p.acceptKeywords("asc") && p.acceptKeywords("desc") {
			order = kvclient.Descending
		}
		p.require(len(orderColumns) == 0 || order == s.order)
		s.order, orderColumns = order, append(orderColumns, p.resolveColumn(column))
	})
	return orderColumns
}

func (p *parser) parseLimit(s *selectOperation) {
	if !p.acceptKeywords("limit") {
		return
	}
	s.limitIndex = p.parseLiteralOrParameter()
	if p.acceptSymbol(",") {
		s.offsetIndex, s.limitIndex = s.limitIndex, p.parseLiteralOrParameter()
	} else if p.acceptKeywords("offset") {
		s.offsetIndex = p.parseLiteralOrParameter()
	}
}

func (p *parser) resolveSelectItems(s *selectOperation, items []selectItem) {
	addColumn := func(columnIndex int, name string) {
		if p.countNode(); p.isRejected() {
			return
		}
		p.usedColumns = p.usedColumns.With(columnIndex)
		column := mysqlserver.Column(sqlengine.DescribeColumn(p.plan.schema.Table, columnIndex))
		column.Table, column.Name = p.tableAlias, cmp.Or(name, column.Name)
		s.columnIndexes, p.plan.columns = append(s.columnIndexes, columnIndex), append(p.plan.columns, column)
	}
	for _, item := range items {
		if item.column.name != "" {
			addColumn(p.resolveColumn(item.column), cmp.Or(item.alias, item.column.name))
			continue
		}
		p.require(item.column.qualifier == "" || item.column.qualifier == p.tableAlias)
		for columnIndex := range p.plan.schema.GetVisibleColumns() {
			addColumn(columnIndex, "")
		}
	}
	s.columns = mysqlserver.NewColumnSet(p.plan.columns)
}

func (s *selectOperation) run(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	e.returnedRowCount, e.isSnapshot = 0, true
	return e.finishSelect(s.writeRows(ctx, e))
}

func (s *selectOperation) resume(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	e.returnedRowCount, e.isSnapshot = 0, true
	row, err := e.pending.call.FinishGet(ctx)
	if err == nil {
		err = s.writePointResult(e, row, e.pending.filter)
	}
	return e.finishSelect(err)
}

func (e *execution) finishSelect(err error) (result mysqlserver.Result, _ error) {
	if err != nil {
		return result, err
	}
	if e.session.RecordFastStatement(-1, e.returnedRowCount+int64(e.skippedRowCount), 0); !e.isSnapshot {
		result.WarningCount = e.session.WarnNotSnapshot()
	}
	return result, nil
}

func (s *selectOperation) writeRows(ctx context.Context, e *execution) (err error) {
	var limit, offset int
	if s.limitIndex != noValue {
		if limit, err = e.getCount(s.limitIndex); err != nil || limit == 0 {
			return ErrUnsupported
		}
	}
	if s.offsetIndex != noValue {
		if offset, err = e.getCount(s.offsetIndex); err != nil {
			return err
		}
	}
	filter, err := s.path.compileFilter(e)
	if err != nil {
		return err
	}
	if s.isForUpdate && e.session.GetTransaction() == nil {
		return ErrUnsupported // The engine runs it in a transaction of its own.
	}
	if s.path.isPoint(e.schema) && offset == 0 {
		return s.readRow(ctx, e, filter)
	}
	keyRange, err := s.path.encodeRange(e)
	if err != nil {
		return err
	}
	// A transaction keeps the filter, to validate the scan at commit.
	scan := kvclient.Scan{Schema: e.schema, Range: keyRange, Filter: slices.Clone(filter), Order: s.order, Limit: offset + limit}
	scan.Memory = e.memory
	return s.scanRows(ctx, e, scan, offset)
}

func (s *selectOperation) readRow(ctx context.Context, e *execution, filter []byte) error {
	key, err := s.path.encodeKey(e)
	if err != nil {
		return err
	}
	var reader kvclient.Executor = e.kv
	if transaction := e.session.GetReadTransaction(s.isForUpdate); transaction != nil {
		reader = transaction.NewReader(s.readOptions)
	} else if e.writer.AllowsPending() && e.pending.call.StartGet(e.schema, key) {
		e.pending.filter = filter
		return mysqlserver.ErrPending
	}
	row, err := reader.Get(ctx, e.schema, key)
	if err != nil {
		return err
	}
	return s.writePointResult(e, row, filter)
}

// writePointResult writes a result set with row, unless that is nil or fails filter.
func (s *selectOperation) writePointResult(e *execution, row, filter []byte) (err error) {
	isMatch := row != nil
	if isMatch && filter != nil {
		if isMatch, err = e.evaluator.Match(e.schema, filter, row); err != nil {
			return err
		}
	}
	e.writer.WriteColumns(s.columns)
	if !isMatch {
		return nil
	}
	return s.writeRow(e, row)
}

func (s *selectOperation) scanRows(ctx context.Context, e *execution, scan kvclient.Scan, offset int) (err error) {
	e.writer.WriteColumns(s.columns)
	if transaction := e.session.GetReadTransaction(s.isForUpdate); transaction != nil {
		return s.drainScanner(e, transaction.NewReader(s.readOptions).Scan(ctx, scan), offset, nil)
	}
	e.isSnapshot, err = e.kv.RunQuery(ctx, func(ctx context.Context, reads *kvclient.ReadSet) error {
		e.dropHeldRows()
		return s.drainScanner(e, e.kv.Scan(ctx, scan), offset, reads)
	})
	if err == nil {
		err = s.writeHeldRows(e)
	}
	e.dropHeldRows()
	return err
}

// drainScanner writes the rows after the first offset. It holds them back while
// reads, which may be nil, can still be validated.
func (s *selectOperation) drainScanner(e *execution, scanner *kvclient.Scanner, offset int, reads *kvclient.ReadSet) error {
	defer scanner.Close()
	e.skippedRowCount = 0
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		if e.skippedRowCount < offset {
			e.skippedRowCount++
			continue
		}
		if e.heldRows = append(e.heldRows, row.Value); reads == nil || reads.IsAbandoned() {
			if err := s.writeHeldRows(e); err != nil {
				return err
			}
		} else if err := e.memory.Set(&e.heldCharge, int(e.heldCharge)+len(row.Key)+len(row.Value)); err != nil {
			return err
		}
	}
	return scanner.Err()
}

func (s *selectOperation) writeHeldRows(e *execution) error {
	defer e.dropHeldRows()
	for _, row := range e.heldRows {
		if err := s.writeRow(e, row); err != nil {
			return err
		}
	}
	return nil
}

func (s *selectOperation) writeRow(e *execution, encodedRow []byte) (err error) {
	if e.row, err = e.schema.DecodeRow(e.row[:0], encodedRow); err != nil {
		return err
	}
	e.fields = e.fields[:0]
	for _, columnIndex := range s.columnIndexes {
		e.fields = append(e.fields, e.row[columnIndex])
	}
	e.returnedRowCount++
	return e.writer.WriteRow(e.fields)
}
