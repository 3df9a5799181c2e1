package query

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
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
	// parent encloses the block that declares the table. The definition resolves its names there, wherever it is used.
	parent *scope
	// isVolatile is set by the first use if the definition calls a function such as RAND.
	isVolatile bool
	// recursion is set in the entry that a recursive definition finds for its own name.
	recursion *recursion
}

func (s *scope) declareCommonTables(with []ast.CommonTable) {
	isDeclared := map[string]bool{}
	for _, node := range with {
		name := strings.ToLower(node.Name)
		if isDeclared[name] {
			s.Fail(newDuplicateAliasError(name))
		}
		isDeclared[name] = true
		s.commonTables = &commonTable{
			previous: s.commonTables, name: node.Name, columns: node.Columns,
			definition: node.Query, isRecursive: node.IsRecursive, parent: s.parent,
		}
	}
}

// findCommonTable returns nil if no visible common table has name.
func (s *scope) findCommonTable(name string) *commonTable {
	found := s.commonTables
	for found != nil && !strings.EqualFold(found.name, name) {
		found = found.previous
	}
	return found
}

func (s *scope) compileCommonTable(used *commonTable) *scalar.Relation {
	if used.recursion != nil {
		return used.recursion.resolveReference(s)
	}
	if s.commonTableUseCount++; s.commonTableUseCount > maxCommonTableUses {
		s.Fail(sqlerror.New(sqlerror.NestingTooDeep, "statement uses common tables more than %d times", maxCommonTableUses))
	}
	if used.isVolatile {
		// Each use runs the definition again, and would see other values.
		s.Fail(syntax.NewUnsupportedError("a second use of the common table %q, which is not deterministic", used.name))
	}
	block, previousCount, previousMaterializedCount := s.newScope(), s.VolatileNodeCount, s.materializedCount
	block.parent, block.commonTables = used.parent, used.previous
	var relation *scalar.Relation
	if used.isRecursive {
		relation = block.compileRecursion(used)
	} else {
		relation = block.compileQuery(used.definition)
	}
	// A materialized table within the definition belongs to this use alone.
	used.isVolatile = s.VolatileNodeCount > previousCount || s.materializedCount > previousMaterializedCount
	if used.isVolatile && len(relation.OuterSources) > 0 && s.parent != used.parent {
		s.Fail(syntax.NewUnsupportedError(
			"a subquery of the common table %q, which is correlated and not deterministic", used.name))
	}
	s.importSources(used.parent, relation.OuterSources)
	return s.renameFields(relation, used.columns)
}
