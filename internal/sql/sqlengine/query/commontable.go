package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxCommonTableUses limits the references to common tables in one statement.
// Each one is compiled separately, so a chain of them can grow exponentially.
const maxCommonTableUses = 1000

// commonTable is one table of a WITH clause, in a list of the visible ones.
type commonTable struct {
	previous    *commonTable
	name        string
	columns     []string
	definition  ast.Query
	isRecursive bool
	// isVolatile is set by the first use if the definition calls a function such as RAND.
	isVolatile bool
	// workingTable is set within the recursive part of the definition.
	workingTable *scalar.Relation
}

func (s *scope) declareCommonTables(with []ast.CommonTable) {
	isDeclared := map[string]bool{}
	for _, node := range with {
		name := strings.ToLower(node.Name)
		if isDeclared[name] {
			s.Fail(sqlerror.New(sqlerror.DuplicateAlias, "Not unique table/alias: '%s'", name))
		}
		isDeclared[name] = true
		s.commonTables = &commonTable{
			previous: s.commonTables, name: node.Name, columns: node.Columns,
			definition: node.Query, isRecursive: node.IsRecursive,
		}
	}
}

// compileCommonTable returns nil if no visible common table has name.
func (s *scope) compileCommonTable(name string) *scalar.Relation {
	found := s.commonTables
	for found != nil && !strings.EqualFold(found.name, name) {
		found = found.previous
	}
	if found == nil {
		return nil
	}
	if found.workingTable != nil {
		s.outerSources = scalar.MergeSources(s.outerSources, found.workingTable.OuterSources)
		return found.workingTable
	}
	if s.commonTableUseCount++; s.commonTableUseCount > maxCommonTableUses {
		s.Fail(sqlerror.New(sqlerror.NestingTooDeep, "statement uses common tables more than %d times", maxCommonTableUses))
	}
	if found.isVolatile {
		// Each use runs the definition again, and would see other values.
		s.Fail(syntax.NewUnsupportedError("a second use of the common table %q, which is not deterministic", name))
	}
	defer func(previousCount int) { found.isVolatile = s.VolatileNodeCount > previousCount }(s.VolatileNodeCount)
	if union, ok := found.definition.(*ast.SetOperation); ok && found.isRecursive &&
		slices.ContainsFunc(union.RightTables, func(other string) bool { return strings.EqualFold(other, name) }) {
		return s.compileRecursion(found, union)
	}
	return s.renameFields(s.compileSibling(found.definition, found.previous), found.columns)
}

func (s *scope) compileRecursion(recursive *commonTable, union *ast.SetOperation) *scalar.Relation {
	if union.Operator != "union" || len(union.OrderBy) > 0 || union.Limit != nil || union.With != nil {
		s.Fail(syntax.NewUnsupportedError("a recursive common table other than a plain UNION"))
	}
	seed := s.renameFields(s.compileSibling(union.Left, recursive.previous), recursive.columns)
	var fields []scalar.Field
	var types []scalar.Type
	for _, field := range seed.Fields {
		types = append(types, scalar.MergeTypes(field.Type))
		fields = append(fields, scalar.NewField(field.Name, types[len(types)-1]))
	}
	// The working table changes with each iteration. Declaring an outer source
	// keeps its readers from caching it.
	var currentRows [][]rowcodec.Value
	iteration := scalar.NewSource("", 0)
	working := &scalar.Relation{Fields: fields, OuterSources: []*scalar.Source{iteration}}
	working.Run = func(emit rowCallback) error { return scalar.EmitRows(currentRows, emit) }
	step := s.compileSibling(union.Right, &commonTable{previous: recursive.previous, name: recursive.name, workingTable: working})
	s.outerSources = slices.DeleteFunc(slices.Clone(s.outerSources), func(source *scalar.Source) bool { return source == iteration })
	s.checkColumnCounts(seed, step)

	return &scalar.Relation{Fields: fields, OuterSources: s.outerSources, Run: func(emit rowCallback) error {
		seen := s.newRowCounter(types)
		defer seen.reservation.Release()
		var nextRows [][]rowcodec.Value
		collect := func(row []rowcodec.Value) error {
			retained, err := seen.reservation.RetainRow(row, 0)
			if nextRows = append(nextRows, retained); err != nil {
				return err
			}
			return emit(row)
		}
		if !union.IsAll {
			collect = skipDuplicates(seen, collect)
		}
		err := seed.Run(castRows(types, collect))
		for depth := 1; err == nil && len(nextRows) > 0; depth++ {
			if depth > s.MaxRecursionDepth {
				return sqlerror.New(sqlerror.RecursionTooDeep, "Recursive query aborted after %d iterations; raise @@cte_max_recursion_depth", depth)
			}
			currentRows, nextRows = nextRows, nil
			if err = s.CheckInterrupt(); err == nil {
				err = step.Run(castRows(types, collect))
			}
			for _, row := range currentRows {
				seen.reservation.ReleaseRow(row)
			}
		}
		return err
	}}
}
