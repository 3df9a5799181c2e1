package query

import (
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// windowFrame is a compiled ROWS or RANGE clause.
type windowFrame struct {
	isRange    bool
	start, end frameBound
	// key is the ORDER BY value to which the offsets of a RANGE frame apply.
	key sortKey
}

type frameBound struct {
	kind ast.FrameBoundKind
	// rowCount is the offset of a ROWS frame. It is a pointer because each execution binds it.
	rowCount *int
	// getLimit is set for an offset of a RANGE frame.
	getLimit scalar.RangeBound
}

// compileFrame takes nil for the default frame, which ends with the peers of the current row.
func compileFrame(s *scope, node *ast.Frame, order []sortKey) windowFrame {
	if node == nil {
		node = &ast.Frame{IsRange: true, End: ast.FrameBound{Kind: ast.CurrentRow}}
	}
	switch {
	case node.Start.Kind == ast.UnboundedFollowing:
		s.Fail(sqlerror.New(sqlerror.IllegalFrameStart, "A window frame cannot start with UNBOUNDED FOLLOWING"))
	case node.End.Kind == ast.UnboundedPreceding:
		s.Fail(sqlerror.New(sqlerror.IllegalFrameEnd, "A window frame cannot end with UNBOUNDED PRECEDING"))
	case node.Start.Kind > node.End.Kind:
		s.Fail(scalar.ErrIllegalFrame)
	}
	frame := windowFrame{isRange: node.IsRange}
	frame.start, frame.end = frame.compileBound(s, node.Start, order), frame.compileBound(s, node.End, order)
	if len(order) == 1 {
		frame.key = order[0]
	}
	return frame
}

func (f *windowFrame) compileBound(s *scope, node ast.FrameBound, order []sortKey) frameBound {
	bound := frameBound{kind: node.Kind, rowCount: new(int)}
	switch _, isInterval := node.Offset.(*ast.Interval); {
	case node.Offset == nil:
	case f.isRange && len(order) != 1:
		s.Fail(scalar.ErrRangeOrderType)
	case f.isRange:
		isSubtraction := (node.Kind == ast.Preceding) != order[0].isDescending
		bound.getLimit = s.newScope().getCompiler().CompileRangeBound(order[0].Type, node.Offset, isSubtraction)
	case isInterval:
		s.Fail(sqlerror.New(sqlerror.IntervalInRowsFrame, "INTERVAL can only be used with RANGE frames"))
	default:
		s.bindCount(bound.rowCount, node.Offset, scalar.ErrIllegalFrame)
	}
	return bound
}

// checkOrder refuses an offset over TIMESTAMP values whose local times are not in the order of their instants.
func (f *windowFrame) checkOrder(rows *scalar.RowArray) error {
	if f.start.getLimit == nil && f.end.getLimit == nil || f.key.Kind != rowcodec.KindDateTime {
		return nil
	}
	for index := 1; index < rows.Len(); index++ {
		if f.compareKey(rows.Get(index), rows.Get(index - 1)[f.key.position]) < 0 {
			return syntax.NewUnsupportedError("a RANGE frame with an INTERVAL over a repeated hour; set time_zone to UTC")
		}
	}
	return nil
}

// compareKey orders the key of row and limit as ORDER BY does.
func (f *windowFrame) compareKey(row []rowcodec.Value, limit rowcodec.Value) (order int) {
	switch key := row[f.key.position]; {
	case key.IsNull() && limit.IsNull():
	case key.IsNull():
		order = -1
	case limit.IsNull():
		order = 1
	default:
		order, _ = rowcodec.Compare(key, limit, nil)
	}
	if f.key.isDescending {
		return -order
	}
	return order
}

// locate moves the frame of p to its current row.
func (f *windowFrame) locate(p *windowPartition) (err error) {
	if p.frameStart, err = f.locateBound(p, &f.start, p.frameStart, 0); err == nil {
		p.frameEnd, err = f.locateBound(p, &f.end, p.frameEnd, 1)
	}
	return err
}

// locateBound returns the index of the first row at bound if side is 0, and of the first row after it if side is 1.
// previous is the result for the previous row, from which the search starts.
func (f *windowFrame) locateBound(p *windowPartition, bound *frameBound, previous, side int) (int, error) {
	switch {
	case bound.kind == ast.UnboundedPreceding:
		return 0, nil
	case bound.kind == ast.UnboundedFollowing:
		return p.rows.Len(), nil
	case !f.isRange && bound.kind == ast.Preceding:
		return max(p.current+side-*bound.rowCount, 0), nil
	case !f.isRange:
		return min(p.current+side+*bound.rowCount, p.rows.Len()), nil
	case bound.kind == ast.CurrentRow || p.rows.Get(p.current)[f.key.position].IsNull():
		return [...]int{p.peerStart, p.peerEnd}[side], nil
	case p.current > p.peerStart:
		return previous, nil
	}
	limit, err := bound.getLimit(p.rows.Get(p.current)[f.key.position])
	isBefore := func(index int) bool {
		if limit.IsNull() && !p.rows.Get(index)[f.key.position].IsNull() {
			return bound.kind == ast.Following
		} else if limit.IsNull() {
			return !f.key.isDescending
		}
		return f.compareKey(p.rows.Get(index), limit) < side
	}
	index := previous
	for index > 0 && !isBefore(index-1) {
		index--
	}
	for index < p.rows.Len() && isBefore(index) {
		index++
	}
	return index, err
}
