package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// windowStage computes the window functions of one query block. It supports
// ranks, LAG, LEAD and aggregates whose frame starts at the first row.
type windowStage struct {
	scope       *scope
	definitions []*ast.Window
	functions   []*windowFunction
	results     *scalar.Source
	// A buffered row holds these keys, the retained columns, the aggregates'
	// results and the window functions' results.
	keys []*scalar.Expression
}

type windowFunction struct {
	name             string
	partition, order []sortKey
	// countsPeers is false for a ROWS frame, which ends at the current row.
	countsPeers bool
	aggregate   *scalar.Aggregate
	// The arguments of LAG and LEAD.
	value, fallback *scalar.Expression
	offset          int
	resultType      scalar.Type
}

func newWindowStage(s *scope, definitions []*ast.Window) *windowStage {
	isDefined := map[string]bool{}
	for _, definition := range definitions {
		name := strings.ToLower(definition.Name)
		if isDefined[name] {
			s.Fail(sqlerror.New(sqlerror.DuplicateWindow, "Window '%s' is defined twice", definition.Name))
		}
		isDefined[name] = true
	}
	return &windowStage{scope: s, definitions: definitions, results: scalar.NewSource("", 0)}
}

// CompileWindowFunction registers a window function and returns a reference to its result.
func (s *scope) CompileWindowFunction(node *ast.Call) *scalar.Expression {
	w := s.windows
	if w == nil || s.insideAggregate || s.clause == "having clause" {
		return s.Fail(sqlerror.New(sqlerror.InvalidWindowFunction, "You cannot use the window function '%s' in this context", node.Name))
	}
	function := &windowFunction{name: node.Name, countsPeers: true, resultType: scalar.Type{Kind: rowcodec.KindInt}}
	s.windows = nil
	w.compileDefinition(function, node.Over, 0)
	w.compileArguments(function, node)
	s.windows = w
	w.functions = append(w.functions, function)
	w.results.Row = append(w.results.Row, rowcodec.Value{})
	return scalar.NewColumn(w.results, len(w.functions)-1, function.resultType)
}

func (w *windowStage) compileDefinition(function *windowFunction, definition *ast.Window, depth int) {
	s := w.scope
	if definition.BaseName != "" {
		index := slices.IndexFunc(w.definitions, func(named *ast.Window) bool {
			return strings.EqualFold(named.Name, definition.BaseName)
		})
		if index < 0 || depth > len(w.definitions) {
			s.Fail(sqlerror.New(sqlerror.InvalidWindowFunction, "Window name '%s' is not defined", definition.BaseName))
			return
		}
		w.compileDefinition(function, w.definitions[index], depth+1)
		switch {
		case len(definition.PartitionBy) > 0:
			s.Fail(sqlerror.New(sqlerror.WindowRedefinesPartitions, "A window which depends on another cannot define partitioning"))
		case len(definition.OrderBy) > 0 && len(function.order) > 0:
			s.Fail(sqlerror.New(sqlerror.WindowRedefinesOrder, "A window cannot inherit '%s', since both have an ORDER BY", definition.BaseName))
		case w.definitions[index].FrameUnit != "" && (len(definition.OrderBy) > 0 || definition.FrameUnit != ""):
			s.Fail(sqlerror.New(sqlerror.WindowInheritsFrame, "Window '%s' has a frame, so another cannot extend it", definition.BaseName))
		}
	}
	addKey := func(node ast.Expr, isDescending bool) sortKey {
		if literal, ok := ast.StripParentheses(node).(*ast.Literal); ok && literal.Value.Kind().IsInteger() && !literal.IsBoolean {
			s.Fail(sqlerror.New(sqlerror.WindowOrderByPosition, "A window cannot use the position %s; use an expression", literal.Value))
		}
		w.keys = append(w.keys, s.compileTerm(node))
		return sortKey{w.keys[len(w.keys)-1], len(w.keys) - 1, isDescending}
	}
	for _, node := range definition.PartitionBy {
		function.partition = append(function.partition, addKey(node, false))
	}
	for _, item := range definition.OrderBy {
		function.order = append(function.order, addKey(item.Expr, item.IsDescending))
	}
	if definition.FrameUnit != "" {
		function.countsPeers = definition.FrameUnit == "range"
	}
}

func (w *windowStage) compileArguments(function *windowFunction, node *ast.Call) {
	s := w.scope
	switch function.name {
	case "row_number", "rank", "dense_rank":
		s.getCompiler().CompileArguments(node, 0, 0)
	case "lag", "lead":
		arguments := s.getCompiler().CompileArguments(node, 1, 3)
		function.value, function.fallback, function.offset = arguments[0], scalar.NewNull(), 1
		if len(arguments) > 1 {
			s.bindRowCount(&function.offset, node.Arguments[1])
		}
		if len(arguments) > 2 {
			function.fallback = arguments[2]
		}
		function.resultType = s.getCompiler().MergeOffsetTypes(function.value, function.fallback)
		function.value = function.value.Materialize()
	default:
		function.aggregate = s.getCompiler().NewAggregate(node)
		function.resultType = function.aggregate.Type
	}
}

func (w *windowStage) run(runInput func(emit func() error) error, emit func() error) error {
	g := w.scope.grouping
	reservation := w.scope.NewReservation("window function")
	defer reservation.Release()
	aggregateStart := len(w.keys) + len(g.retained)
	resultStart := aggregateStart + len(g.aggregates)
	var rows [][]rowcodec.Value
	values := make([]rowcodec.Value, resultStart+len(w.functions))
	defer func() { g.isMaterialized = false }()
	err := runInput(func() error {
		g.isMaterialized = g.hasGroupBy
		defer func() { g.isMaterialized = false }()
		if err := scalar.EvaluateAll(w.keys, values); err != nil {
			return err
		}
		saveColumns(g.retained, values[len(w.keys):])
		copy(values[aggregateStart:], g.results.Row)
		row, err := reservation.RetainRow(values, 0)
		rows = append(rows, row)
		return err
	})
	if err != nil {
		return err
	}
	g.detachSources()
	g.isMaterialized = g.hasGroupBy
	restoreRow := func(row []rowcodec.Value) {
		restoreColumns(g.retained, row[len(w.keys):])
		copy(g.results.Row, row[aggregateStart:])
		copy(w.results.Row, row[resultStart:])
	}
	for index, function := range w.functions {
		keys := slices.Concat(function.partition, function.order)
		for _, row := range rows {
			if err := reserveSortKeys(g.scope.Environment, keys, row); err != nil {
				return err
			}
		}
		if err := sortRows(g.scope.Environment, keys, rows); err != nil {
			return err
		}
		for rest := rows; len(rest) > 0; {
			partition := rest[:countEqualRows(function.partition, rest)]
			if err := function.computePartition(partition, resultStart+index, restoreRow, reservation); err != nil {
				return err
			}
			rest = rest[len(partition):]
		}
	}
	for _, row := range rows {
		restoreRow(row)
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

// countEqualRows returns the number of leading rows that are equal in keys.
func countEqualRows(keys []sortKey, rows [][]rowcodec.Value) int {
	count := 1
	for count < len(rows) && compareRows(keys, rows[0], rows[count]) == 0 {
		count++
	}
	return count
}

// computePartition stores the function's value at position of each sorted row.
func (f *windowFunction) computePartition(rows [][]rowcodec.Value, position int, restoreRow func([]rowcodec.Value), reservation *scalar.Reservation) (err error) {
	var accumulator scalar.Accumulator
	if f.aggregate != nil {
		accumulator = f.aggregate.NewAccumulator(reservation)
	}
	for start, denseRank := 0, int64(1); start < len(rows); denseRank++ {
		peers := rows[start : start+1]
		if f.name == "rank" || f.name == "dense_rank" || f.aggregate != nil && f.countsPeers {
			peers = rows[start : start+countEqualRows(f.order, rows[start:])]
		}
		result := rowcodec.NewInt(int64(start + 1))
		switch {
		case f.name == "dense_rank":
			result = rowcodec.NewInt(denseRank)
		case f.value != nil:
			operand, index := f.value, start+f.offset
			if f.name == "lag" {
				index = start - f.offset
			}
			if index < 0 || index >= len(rows) {
				operand, index = f.fallback, start
			}
			restoreRow(rows[index])
			if result, err = operand.Evaluate(); err == nil {
				result, err = f.resultType.Cast(result)
			}
		case accumulator != nil:
			for _, row := range peers {
				restoreRow(row)
				if err := accumulator.AddRow(); err != nil {
					return err
				}
			}
			result, err = accumulator.GetResult()
		}
		if err == nil {
			err = reservation.AddText(result)
		}
		if err != nil {
			return err
		}
		for _, row := range peers {
			row[position] = result
		}
		start += len(peers)
	}
	return nil
}
