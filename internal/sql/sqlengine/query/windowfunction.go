package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// windowFunction is one call of a window function.
type windowFunction struct {
	name             string
	definition       *ast.Window
	partition, order []sortKey
	frame            windowFrame
	resultType       scalar.Type
	aggregate        *scalar.Aggregate
	isDistinct       bool
	// value is the argument of the functions that read one row. Without that row, they evaluate fallback for the current one.
	value, fallback *scalar.Expression
	// count is the offset of LAG or LEAD, the position of NTH_VALUE, or the bucket count of NTILE.
	count int
}

// windowPartition is the sorted rows of one partition, and a position in them.
type windowPartition struct {
	rows *scalar.RowArray
	// restoreRow makes a row the current one of the block's expressions.
	restoreRow func([]rowcodec.Value)
	current    int
	// The rows from peerStart to before peerEnd equal the current one in ORDER BY. denseRank counts such groups.
	peerStart, peerEnd, denseRank int
	// The frame has the rows from frameStart to before frameEnd, and none if frameEnd is the smaller.
	frameStart, frameEnd int
}

func (f *windowFunction) compileArguments(s *scope, node *ast.Call) {
	compiler := s.getCompiler()
	f.count, f.fallback, f.isDistinct = 1, scalar.NewNull(), node.IsDistinct
	switch f.name {
	case "row_number", "rank", "dense_rank":
		compiler.CompileArguments(node, 0, 0)
	case "percent_rank", "cume_dist":
		compiler.CompileArguments(node, 0, 0)
		f.resultType.Kind = rowcodec.KindDouble
	case "ntile":
		if len(node.Arguments) != 1 {
			compiler.CompileArguments(node, 1, 1)
			return
		}
		f.bindPositiveCount(s, node.Arguments[0])
	case "first_value", "last_value":
		f.value = compiler.CompileArguments(node, 1, 1)[0]
	case "nth_value":
		if f.value = compiler.CompileArguments(node, 2, 2)[0]; s.Err() == nil {
			f.bindPositiveCount(s, node.Arguments[1])
		}
	case "lag", "lead":
		arguments := compiler.CompileArguments(node, 1, 3)
		if f.value = arguments[0]; len(arguments) > 1 {
			s.bindRowCount(&f.count, node.Arguments[1])
		}
		if len(arguments) > 2 {
			f.fallback = arguments[2]
		}
	default:
		f.aggregate = compiler.NewAggregate(node)
		f.resultType = f.aggregate.Type
	}
	if f.value != nil {
		f.resultType, f.value = compiler.MergeOffsetTypes(f.value, f.fallback), f.value.Materialize()
	}
}

func (f *windowFunction) bindPositiveCount(s *scope, node ast.Expr) {
	s.bindRowCount(&f.count, node)
	s.RunOnBind(func() error {
		if f.count == 0 {
			return sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to %s: expected a positive integer", f.name)
		}
		return nil
	})
}

func (f *windowFunction) listSortKeys() []sortKey { return slices.Concat(f.partition, f.order) }

// computePartition emits each of rows with the function's value.
func (w *windowPass) computePartition(rows *scalar.RowArray) error {
	f, p := w.function, &windowPartition{rows: rows, restoreRow: w.restoreRow}
	if err := f.frame.checkOrder(rows); err != nil {
		return cmp.Or(rows.Err(), err)
	}
	computeValue := f.computeValue
	if f.aggregate != nil {
		aggregate := newFrameAggregate(w.environment, f)
		defer aggregate.close()
		if err := aggregate.computeSuffixes(w.environment, p); err != nil {
			return cmp.Or(rows.Err(), err)
		}
		computeValue = aggregate.computeValue
	}
	var row []rowcodec.Value
	for ; p.current < rows.Len(); p.current++ {
		if row = append(row[:0], rows.Get(p.current)...); p.current == p.peerEnd {
			p.peerStart, p.denseRank = p.current, p.denseRank+1
			for p.peerEnd++; p.peerEnd < rows.Len() && compareRows(f.order, row, rows.Get(p.peerEnd)) == 0; {
				p.peerEnd++
			}
		}
		err := f.frame.locate(p)
		if err == nil {
			row[w.position], err = computeValue(p)
		}
		if err = cmp.Or(rows.Err(), err, w.environment.CheckInterrupt()); err != nil {
			return err
		}
		if err := w.emit(row); err != nil {
			return err
		}
	}
	return nil
}

// computeValue returns the result of a function that is no aggregate.
func (f *windowFunction) computeValue(p *windowPartition) (rowcodec.Value, error) {
	rowCount := p.rows.Len()
	switch f.name {
	case "row_number":
		return rowcodec.NewInt(int64(p.current + 1)), nil
	case "rank":
		return rowcodec.NewInt(int64(p.peerStart + 1)), nil
	case "dense_rank":
		return rowcodec.NewInt(int64(p.denseRank)), nil
	case "percent_rank":
		return rowcodec.NewDouble(float64(p.peerStart) / float64(max(rowCount-1, 1))), nil
	case "cume_dist":
		return rowcodec.NewDouble(float64(p.peerEnd) / float64(rowCount)), nil
	case "ntile":
		// The first largeCount buckets have one more row than the others.
		size, largeCount := rowCount/f.count, rowCount%f.count
		if p.current < largeCount*(size+1) {
			return rowcodec.NewInt(int64(p.current/(size+1) + 1)), nil
		}
		return rowcodec.NewInt(int64((p.current-largeCount)/size + 1)), nil
	case "lag":
		return f.readRow(p, p.current-f.count, 0, rowCount)
	case "lead":
		return f.readRow(p, p.current+f.count, 0, rowCount)
	case "last_value":
		return f.readRow(p, p.frameEnd-1, p.frameStart, p.frameEnd)
	}
	return f.readRow(p, p.frameStart+f.count-1, p.frameStart, p.frameEnd)
}

// readRow evaluates f.value for the row at index, if that is from start to before end.
func (f *windowFunction) readRow(p *windowPartition, index, start, end int) (rowcodec.Value, error) {
	operand := f.value
	if index < start || index >= end {
		operand, index = f.fallback, p.current
	}
	p.restoreRow(p.rows.Get(index))
	result, err := operand.Evaluate()
	if err != nil {
		return result, err
	}
	return f.resultType.Cast(result)
}

// frameAggregate follows the frame of an aggregate through one partition.
type frameAggregate struct {
	function *windowFunction
	// A frame that starts at the first row needs no queue, so sliding is nil and accumulator is cumulative.
	sliding     scalar.SlidingAccumulator
	accumulator interface {
		AddRow() error
		GetResult() (rowcodec.Value, error)
	}
	reservation *scalar.Reservation
	// accumulator has the rows from start to before end, whose aggregate is result.
	start, end int
	result     rowcodec.Value
	hasResult  bool
	// suffixes, if set, has the aggregate of the last i+1 rows at index i.
	suffixes *scalar.RowArray
}

func newFrameAggregate(environment *scalar.Environment, function *windowFunction) *frameAggregate {
	a := &frameAggregate{function: function, reservation: environment.NewReservation("window function")}
	if function.frame.start.kind != ast.UnboundedPreceding {
		a.sliding = function.aggregate.NewSlidingAccumulator(environment)
		a.accumulator = a.sliding
	}
	return a
}

func (a *frameAggregate) release() {
	if a.reservation.Release(); a.sliding != nil {
		a.sliding.Reset()
	}
}

func (a *frameAggregate) close() {
	if a.release(); a.suffixes != nil {
		a.suffixes.Clear()
	}
}

// maxQueuedSuffixRows is the largest partition for which computeSuffixes keeps the queue.
const maxQueuedSuffixRows = 128

// computeSuffixes replaces the queue of a frame that ends with the partition, which would hold all its rows.
func (a *frameAggregate) computeSuffixes(environment *scalar.Environment, p *windowPartition) error {
	if a.sliding == nil || a.function.frame.end.kind != ast.UnboundedFollowing || p.rows.Len() <= maxQueuedSuffixRows {
		return nil
	}
	suffix := a.function.aggregate.NewSuffixAccumulator(environment)
	if suffix == nil {
		return nil
	}
	defer suffix.Release()
	// Rows before the first frame are in none, and must not cause an error.
	first := *p
	if err := a.function.frame.locate(&first); err != nil {
		return err
	}
	a.suffixes = environment.NewRowArray("window frame", 1)
	for index := p.rows.Len() - 1; index >= first.frameStart; index-- {
		p.restoreRow(p.rows.Get(index))
		result, err := suffix.PrependRow()
		if err = cmp.Or(err, a.suffixes.Append([]rowcodec.Value{result}), environment.CheckInterrupt()); err != nil {
			return err
		}
	}
	return nil
}

func (a *frameAggregate) computeValue(p *windowPartition) (_ rowcodec.Value, err error) {
	start, end := p.frameStart, max(p.frameStart, p.frameEnd)
	if rowCount := end - start; a.suffixes != nil && rowCount > 0 && rowCount <= a.suffixes.Len() {
		result := a.suffixes.Get(rowCount - 1)[0]
		return result, a.suffixes.Err()
	}
	if a.hasResult && start == a.start && end == a.end {
		return a.result, nil
	}
	// Only an interval of months moves a bound backwards: January 31 at 01:00 reaches less far than January 30 at 23:00.
	if !a.hasResult || start < a.start || end < a.end || start > a.end {
		a.release()
		if a.start, a.end = start, start; a.sliding == nil {
			a.accumulator = a.function.aggregate.NewAccumulator(a.reservation, nil)
		}
	}
	for ; a.start < start; a.start++ {
		a.sliding.RemoveRow()
	}
	for ; a.end < end; a.end++ {
		p.restoreRow(p.rows.Get(a.end))
		if err := a.accumulator.AddRow(); err != nil {
			return rowcodec.Value{}, err
		}
	}
	a.hasResult = true
	a.result, err = a.accumulator.GetResult()
	return a.result, err
}
