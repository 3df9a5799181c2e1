package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// windowStage computes the window functions of one query block.
type windowStage struct {
	scope       *scope
	definitions []*ast.Window
	functions   []*windowFunction
	results     *scalar.Source
	// definedCount counts the functions whose windows are compiled.
	definedCount int
	// A buffered row holds these keys, the retained columns, the aggregates'
	// results and the window functions' results.
	keys []*scalar.Expression
	// maxRank, if set, is a constant above which the consumer drops the rows; see pushRankLimit.
	maxRank *scalar.Expression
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
	function := &windowFunction{name: node.Name, definition: node.Over, resultType: scalar.Type{Kind: rowcodec.KindInt}}
	s.windows = nil
	function.compileArguments(s, node)
	s.windows = w
	w.functions = append(w.functions, function)
	w.results.Row = append(w.results.Row, rowcodec.Value{})
	return scalar.NewColumn(w.results, len(w.functions)-1, function.resultType)
}

// compileDefinitions compiles the windows of the functions so far. It follows the select list, whose aliases they can use.
func (w *windowStage) compileDefinitions() {
	s := w.scope
	s.windows, s.aliasRule = nil, aliasesLast
	for _, function := range w.functions[w.definedCount:] {
		function.frame = compileFrame(s, w.compileDefinition(function, function.definition, 0), function.order)
		if function.isDistinct && function.frame.start.kind != ast.UnboundedPreceding {
			s.Fail(syntax.NewUnsupportedError("DISTINCT in a window function with a moving frame"))
		}
	}
	s.windows, w.definedCount = w, len(w.functions)
}

// compileDefinition adds the keys of definition to function, and returns its frame or nil.
func (w *windowStage) compileDefinition(function *windowFunction, definition *ast.Window, depth int) (frame *ast.Frame) {
	s := w.scope
	if definition.BaseName != "" {
		index := slices.IndexFunc(w.definitions, func(named *ast.Window) bool {
			return strings.EqualFold(named.Name, definition.BaseName)
		})
		if index < 0 || depth > len(w.definitions) {
			s.Fail(sqlerror.New(sqlerror.InvalidWindowFunction, "Window name '%s' is not defined", definition.BaseName))
			return nil
		}
		frame = w.compileDefinition(function, w.definitions[index], depth+1)
		switch {
		case len(definition.PartitionBy) > 0:
			s.Fail(sqlerror.New(sqlerror.WindowRedefinesPartitions, "A window which depends on another cannot define partitioning"))
		case len(definition.OrderBy) > 0 && len(function.order) > 0:
			s.Fail(sqlerror.New(sqlerror.WindowRedefinesOrder, "A window cannot inherit '%s', since both have an ORDER BY", definition.BaseName))
		case frame != nil && (len(definition.OrderBy) > 0 || definition.Frame != nil):
			s.Fail(sqlerror.New(sqlerror.WindowInheritsFrame, "Window '%s' has a frame, so another cannot extend it", definition.BaseName))
		}
	}
	addKey := func(node ast.Expr, isDescending bool) sortKey {
		if literal, ok := ast.StripParentheses(node).(*ast.Literal); ok && literal.Value.Kind().IsInteger() && !literal.IsBoolean {
			s.Fail(sqlerror.New(sqlerror.WindowOrderByPosition, "A window cannot use the position %s; use an expression", literal.Value))
		}
		key := s.compileTerm(node)
		if slices.Contains(key.Sources, w.results) {
			s.Fail(sqlerror.New(sqlerror.NestedWindowFunction, "You cannot nest a window function in the specification of a window"))
		}
		if !slices.Contains(w.keys, key) {
			w.keys = append(w.keys, key)
		}
		return sortKey{key, slices.Index(w.keys, key), isDescending}
	}
	for _, node := range definition.PartitionBy {
		function.partition = append(function.partition, addKey(node, false))
	}
	for _, item := range definition.OrderBy {
		function.order = append(function.order, addKey(item.Expr, item.IsDescending))
	}
	return cmp.Or(definition.Frame, frame)
}

// run passes the rows through one windowPass for each function.
func (w *windowStage) run(runInput func(emit func() error) error, emit func() error) error {
	g := w.scope.grouping
	aggregateStart := len(w.keys) + len(g.retained)
	resultStart := aggregateStart + len(g.aggregates)
	restoreRow := func(row []rowcodec.Value) {
		restoreColumns(g.retained, row[len(w.keys):])
		copy(g.results.Row, row[aggregateStart:])
		copy(w.results.Row, row[resultStart:])
	}
	values := make([]rowcodec.Value, resultStart+len(w.functions))
	sorted := newSorter(w.scope.Environment, w.functions[0].listSortKeys(), noLimit)
	defer func() { sorted.close(); g.isMaterialized = false }()
	err := runInput(func() error {
		g.isMaterialized = g.hasGroupBy
		defer func() { g.isMaterialized = false }()
		if err := scalar.EvaluateAll(w.keys, values); err != nil {
			return err
		}
		saveColumns(g.retained, values[len(w.keys):])
		copy(values[aggregateStart:], g.results.Row)
		return sorted.addRow(values)
	})
	g.detachSources()
	g.isMaterialized = g.hasGroupBy
	for index := 0; index < len(w.functions) && err == nil; index++ {
		input := sorted
		pass := windowPass{environment: w.scope.Environment, function: w.functions[index], position: resultStart + index, restoreRow: restoreRow}
		if index+1 < len(w.functions) {
			sorted = newSorter(w.scope.Environment, w.functions[index+1].listSortKeys(), noLimit)
			pass.emit = sorted.addRow
		} else {
			pass.emit = func(row []rowcodec.Value) error {
				restoreRow(row)
				return emit()
			}
		}
		err = pass.run(input, len(values))
		input.close()
	}
	return err
}

// windowPass computes one function for sorted rows.
type windowPass struct {
	environment *scalar.Environment
	function    *windowFunction
	// position is that of the function's result in a row.
	position   int
	restoreRow func([]rowcodec.Value)
	emit       rowCallback
}

func (p *windowPass) run(input *sorter, columnCount int) error {
	rows := p.environment.NewRowArray("window function", columnCount)
	defer rows.Clear()
	first := make([]rowcodec.Value, columnCount)
	err := input.emitRows(func(row []rowcodec.Value) error {
		if rows.Len() > 0 && compareRows(p.function.partition, first, row) != 0 {
			if err := p.computePartition(rows); err != nil {
				return err
			}
			rows.Clear()
		}
		if rows.Len() == 0 {
			copy(first, row)
		}
		return rows.Append(row)
	})
	if err != nil || rows.Len() == 0 {
		return err
	}
	return p.computePartition(rows)
}
