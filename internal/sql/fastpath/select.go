package fastpath

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// selectOperation reads columns of one row or of ranges of one index.
type selectOperation struct {
	*query.SelectTemplate
	columnIndexes []int
	columns       *mysqlserver.ColumnSet
	isForUpdate   bool
}

func newSelectOperation(template *query.SelectTemplate) (_ *selectOperation, columns []mysqlserver.Column) {
	s := &selectOperation{SelectTemplate: template, isForUpdate: template.ReadOptions.Lock == txn.ForUpdate}
	for index, column := range sqlengine.DescribeFields(template.Fields) {
		columns = append(columns, mysqlserver.Column(column))
		s.columnIndexes = append(s.columnIndexes, template.Fields[index].ColumnIndex)
	}
	s.columns = mysqlserver.NewColumnSet(columns)
	return s, columns
}

func (s *selectOperation) run(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	e.returnedRowCount = 0
	return e.finishSelect(s.writeRows(ctx, e))
}

func (s *selectOperation) resume(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	e.returnedRowCount = 0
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
	e.session.RecordFastStatement(-1, e.returnedRowCount+int64(e.skippedRowCount), 0)
	return result, nil
}

func (s *selectOperation) writeRows(ctx context.Context, e *execution) (err error) {
	var limit, offset int
	if s.LimitIndex != query.NoValue {
		if limit, err = e.getCount(s.LimitIndex); err != nil || limit == 0 {
			return ErrUnsupported
		}
	}
	if s.OffsetIndex != query.NoValue {
		if offset, err = e.getCount(s.OffsetIndex); err != nil {
			return err
		}
	}
	if s.isForUpdate && e.session.GetTransaction() == nil {
		return ErrUnsupported // The engine runs it in a transaction of its own.
	}
	if s.Key != nil && offset == 0 {
		return s.readRow(ctx, e)
	}
	bound, ok := s.PlanScan(e.values, offset+limit)
	if !ok {
		return ErrUnsupported
	}
	filter, err := e.compileFilter(bound.Condition)
	if err != nil {
		return err
	}
	// A transaction keeps the filter, to validate the scan at commit.
	bound.Scan.Filter, bound.Scan.Memory = slices.Clone(filter), e.memory
	return s.scanRows(ctx, e, &bound, offset)
}

func (s *selectOperation) readRow(ctx context.Context, e *execution) error {
	key, filter, err := e.encodeKey(s.Key)
	if err != nil {
		return err
	}
	reader, _ := s.getReader(e)
	if reader == e.kv && e.writer.AllowsPending() && e.pending.call.StartGet(e.schema, key) {
		e.pending.filter = filter
		return mysqlserver.ErrPending
	}
	row, err := reader.Get(ctx, e.schema, key)
	if err != nil {
		return err
	}
	return s.writePointResult(e, row, filter)
}

// getReader returns what reads the rows, and whether the commit of a transaction validates them.
func (s *selectOperation) getReader(e *execution) (_ txn.Executor, isValidatedByCommit bool) {
	transaction, isValidatedByCommit := e.session.GetReadTransaction(s.isForUpdate)
	if transaction == nil {
		return e.kv, false
	}
	options := s.ReadOptions
	options.IsUnvalidated = !isValidatedByCommit
	return transaction.NewReader(options), isValidatedByCommit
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
	return s.writeRow(e, row, nil)
}

func (s *selectOperation) scanRows(ctx context.Context, e *execution, bound *query.BoundScan, offset int) (err error) {
	e.writer.WriteColumns(s.columns)
	reader, isValidatedByCommit := s.getReader(e)
	if isValidatedByCommit {
		transaction := e.session.GetTransaction()
		transaction.BeginStatement()
		defer func() { transaction.EndStatement(err != nil || e.scannedRowCount > 0) }()
		return s.scanWithFallback(ctx, e, reader, bound, offset)
	}
	err = e.kv.RunQuery(ctx, func(ctx context.Context, reads *scan.ReadSet) error {
		e.dropHeldRows()
		reads.ListExtents = func() []scan.Extent { return []scan.Extent{{Scan: bound.Scan, Ranges: bound.Ranges}} }
		reads.HasOneScan = len(bound.Ranges) == 1 && e.session.GetTransaction() == nil
		e.session.GetTransaction().RegisterLockUpgrades(ctx, reads)
		return s.scanRanges(ctx, e, reader, bound, offset, reads, nil)
	})
	if err == nil {
		err = s.writeHeldRows(e, nil)
	}
	e.dropHeldRows()
	return err
}

// scanWithFallback is scanRanges in a transaction. It returns ErrUnsupported, so that the engine tries other indexes,
// if the scan exceeds the transaction's limit before the client has received a row.
func (s *selectOperation) scanWithFallback(
	ctx context.Context, e *execution, reader txn.Executor, bound *query.BoundScan, offset int,
) error {
	attempt, canDiscard := e.session.GetTransaction().StartScanAttempt(ctx)
	if !canDiscard || !bound.MayFallBack {
		return s.scanRanges(ctx, e, reader, bound, offset, nil, nil)
	}
	isDiscarded := false
	checkLimit := func() error {
		if isDiscarded = attempt.HasExceededLimit() && e.writer.Discard(); isDiscarded {
			return ErrUnsupported
		}
		return nil
	}
	err := s.scanRanges(ctx, e, reader, bound, offset, nil, checkLimit)
	if err == nil {
		err = checkLimit()
	}
	if isDiscarded {
		attempt.Discard()
	}
	return err
}

// scanRanges reads the ranges in order, until the limit of the scan is reached.
// beforeRow, which may be nil, is called before each row, and its error ends the scan.
func (s *selectOperation) scanRanges(
	ctx context.Context, e *execution, reader txn.Executor, bound *query.BoundScan, offset int,
	reads *scan.ReadSet, beforeRow func() error,
) error {
	e.scannedRowCount, e.skippedRowCount = 0, 0
	for scan := range bound.Scan.GroupRanges(bound.Ranges, scan.NeedsAllRows) {
		if scan.Limit > 0 {
			if scan.Limit -= e.scannedRowCount; scan.Limit <= 0 {
				break
			}
		}
		if err := s.drainScanner(e, reader.Scan(ctx, scan), offset, reads, beforeRow); err != nil {
			return err
		}
	}
	return nil
}

// drainScanner writes the rows after the first offset. It holds them back while
// reads, which may be nil, can still be validated.
func (s *selectOperation) drainScanner(
	e *execution, scanner *scan.Scanner, offset int, reads *scan.ReadSet, beforeRow func() error,
) error {
	defer scanner.Close()
	for row, hasRow := scanner.Next(); hasRow; row, hasRow = scanner.Next() {
		e.scannedRowCount++
		if beforeRow != nil {
			if err := beforeRow(); err != nil {
				return err
			}
		}
		if e.skippedRowCount < offset {
			e.skippedRowCount++
			continue
		}
		mayStream, err := true, error(nil)
		if reads != nil {
			mayStream, err = reads.MayStream(len(e.heldRows), int(e.heldCharge))
		}
		if err != nil {
			return err
		}
		if e.heldRows = append(e.heldRows, row.Value); mayStream {
			err = s.writeHeldRows(e, reads)
		} else {
			err = e.memory.Set(&e.heldCharge, int(e.heldCharge)+len(row.Key)+len(row.Value))
		}
		if err != nil {
			return err
		}
	}
	return scanner.Err()
}

func (s *selectOperation) writeHeldRows(e *execution, reads *scan.ReadSet) error {
	defer e.dropHeldRows()
	for _, row := range e.heldRows {
		if err := s.writeRow(e, row, reads); err != nil {
			return err
		}
	}
	return nil
}

// writeRow skips a row that an earlier attempt has sent. reads is nil unless it is streaming.
func (s *selectOperation) writeRow(e *execution, encodedRow []byte, reads *scan.ReadSet) (err error) {
	if e.row, err = e.schema.DecodeRow(e.row[:0], encodedRow); err != nil {
		return err
	}
	e.fields = e.fields[:0]
	for _, columnIndex := range s.columnIndexes {
		e.fields = append(e.fields, e.row[columnIndex])
	}
	if reads != nil {
		if isUnsent, err := reads.RecordStreamedRow(e.fields); !isUnsent {
			return err
		}
	}
	e.returnedRowCount++
	return e.writer.WriteRow(e.fields)
}
