package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// alteration derives the final definition of a table from its current one.
type alteration struct {
	current, final *protocol.Table
	clauses        []any
	evaluate       Evaluator
	// referencedColumnIDs are the columns of current that foreign keys reference.
	referencedColumnIDs []uint32
}

// AlterTable returns the definition that clauses give current. Its new indexes have no id. The name of
// the table and its AUTO_INCREMENT value are left to the caller.
//
// As in MySQL, the clauses are resolved together: what they drop, change or rename has its name in
// current, while positions, new indexes and new constraints use the final names.
func AlterTable(current *protocol.Table, clauses []any, evaluate Evaluator, referencedColumnIDs ...uint32) (*protocol.Table, error) {
	a := &alteration{current, current.CloneVT(), clauses, evaluate, referencedColumnIDs}
	sortUniqueIndexes(a.final) // Earlier releases stored the declared order.
	for _, step := range []func() error{
		a.restorePrefixes, a.dropConstraints, a.alterColumns, a.alterRules, a.regenerateColumns, a.alterIndexes, a.alterForeignKeys, a.addChecks,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	for _, options := range ListClauses[*syntax.ObjectOptions](clauses) {
		if options.Comment != nil {
			a.final.Comment = *options.Comment
		}
		setAutoIDCache(a.final, options.AutoIDCache)
	}
	sortUniqueIndexes(a.final)
	if err := cmp.Or(catalog.ValidateAlteration(current, a.final), checkReferentialActions(a.final)); err != nil {
		return a.final, err
	}
	return a.final, a.checkAlgorithm()
}

// checkAlgorithm refuses ALGORITHM = INSTANT for a change that reads every row.
func (a *alteration) checkAlgorithm() error {
	isInstant := false
	for _, options := range ListClauses[*syntax.ObjectOptions](a.clauses) {
		if options.Algorithm != "" {
			isInstant = options.Algorithm == "instant"
		}
	}
	buildsIndex := slices.ContainsFunc(a.final.Indexes, func(index *protocol.Index) bool { return index.Id == 0 })
	// The check of an added column stops at the first row.
	scansRows := slices.ContainsFunc(catalog.ListRowChecks(a.current, a.final), func(check catalog.RowCheck) bool {
		return check.Err.Code != sqlerror.InvalidDefault
	})
	addsConstraint := catalog.HasPendingConstraint(catalog.NewTransitionalTable(a.current, a.final))
	if isInstant && (buildsIndex || scansRows || addsConstraint) {
		return sqlerror.New(sqlerror.UnsupportedAlgorithm,
			"ALGORITHM=INSTANT is not supported for this operation, which reads every row. Try ALGORITHM=INPLACE.")
	}
	return nil
}

// ListClauses returns the clauses of one type.
func ListClauses[Clause any](clauses []any) (matches []Clause) {
	for _, clause := range clauses {
		if match, ok := clause.(Clause); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

func (a *alteration) dropConstraints() error {
	checksByName := indexChecks(a.final)
	for _, clause := range ListClauses[*syntax.DropIndex](a.clauses) {
		position, owned := findIndex(a.final, clause.Name), checksByName[foldCase(clause.Name)]
		namesIndex := clause.Kind == syntax.AnyIndex || clause.Kind == syntax.AnyConstraint
		isIndex := namesIndex && position >= 0 && (clause.Kind == syntax.AnyIndex || a.final.Indexes[position].Unique)
		isCheck := owned.check != nil && (clause.Kind == syntax.CheckConstraint || clause.Kind == syntax.AnyConstraint)
		keyPosition := findForeignKey(a.final, clause.Name)
		isForeignKey := keyPosition >= 0 && (clause.Kind == syntax.ForeignKey || clause.Kind == syntax.AnyConstraint)
		switch {
		case namesIndex && isPrimaryKeyName(a.final, clause.Name):
			return syntax.NewUnsupportedError("dropping the primary key, or the unique key that serves as one")
		case isIndex && isCheck, isForeignKey && (isIndex || isCheck):
			return sqlerror.New(sqlerror.AmbiguousConstraint,
				"Table has multiple constraints with the name '%s'. Use constraint specific 'DROP' clause.", clause.Name)
		case isIndex:
			a.final.Indexes = slices.Delete(a.final.Indexes, position, position+1)
		case isForeignKey:
			a.final.ForeignKeys = slices.Delete(a.final.ForeignKeys, keyPosition, keyPosition+1)
		case isCheck:
			owner := &a.final.Checks
			if owned.column != nil {
				owner = &owned.column.Checks
			}
			*owner = slices.DeleteFunc(*owner, func(check *protocol.ColumnCheck) bool { return check == owned.check })
			delete(checksByName, foldCase(clause.Name))
		case clause.IfExists && namesIndex && a.final.HasUnknownKeyName && !hasIndex(a.current, clause.Name):
			return syntax.NewUnsupportedError("a conditional drop of '%s', which may be the declared name of the primary key of this table "+
				"from an earlier release; if that key was declared PRIMARY, confirm it once with ALTER TABLE %s ALTER INDEX `PRIMARY` VISIBLE",
				clause.Name, ast.QuoteName(a.current.Name))
		case clause.IfExists:
		case clause.Kind == syntax.CheckConstraint:
			return newUnknownCheckError(clause.Name)
		case clause.Kind == syntax.AnyConstraint:
			return newUnknownConstraintError(clause.Name)
		default:
			return newCannotDropError(clause.Name)
		}
	}
	return nil
}

func newCannotDropError(name string) error {
	return sqlerror.New(sqlerror.CannotDropColumnOrIndex, "Can't DROP '%s'; check that column/key exists", name)
}

func (a *alteration) alterIndexes() error {
	unrenamed := &protocol.Table{Indexes: slices.Clone(a.final.Indexes)}
	for _, clause := range ListClauses[*syntax.RenameIndex](a.clauses) {
		position := findIndex(unrenamed, clause.From)
		if strings.EqualFold(clause.From, "primary") || strings.EqualFold(clause.To, "primary") {
			return newReservedIndexNameError()
		} else if isPrimaryKeyName(a.final, clause.From) {
			return syntax.NewUnsupportedError("renaming the unique key '%s', which serves as the primary key", clause.From)
		} else if position < 0 {
			return newUnknownIndexError(a.current, clause.From)
		}
		unrenamed.Indexes[position].Name = clause.To
		unrenamed.Indexes = slices.Delete(unrenamed.Indexes, position, position+1)
	}
	for _, clause := range ListClauses[*syntax.AlterIndex](a.clauses) {
		if strings.EqualFold(clause.Name, "primary") {
			a.final.HasUnknownKeyName = false // The user has confirmed the name.
		} else if !hasIndex(a.current, clause.Name) {
			return newUnknownIndexError(a.current, clause.Name)
		}
	}
	for _, index := range a.final.Indexes {
		a.replaceDroppedColumns(index)
		a.choosePrefixes(index)
	}
	a.final.Indexes = slices.DeleteFunc(a.final.Indexes, func(index *protocol.Index) bool { return len(index.ColumnIds) == 0 })
	for _, clause := range a.clauses {
		definition, _ := clause.(*syntax.IndexDefinition)
		if column := getColumnDefinition(clause); column != nil && (column.IsUnique || column.IsPrimary) {
			definition = column.GetIndex()
		}
		if definition == nil || definition.IfNotExists && hasIndex(a.final, definition.Name) {
			continue
		}
		if err := cmp.Or(checkKeyPartCount(definition), catalog.ValidateIndexCount(len(a.final.Indexes)+1)); err != nil {
			return err
		}
		if err := addIndexDefinition(a.final, definition); err != nil {
			return err
		}
		if err := setIndexScope(a.final, a.final.Indexes[len(a.final.Indexes)-1], definition); err != nil {
			return err
		}
	}
	return nil
}

func newReservedIndexNameError() error {
	return sqlerror.New(sqlerror.WrongIndexName, "Incorrect index name 'PRIMARY'")
}

func newUnknownIndexError(table *protocol.Table, name string) error {
	return sqlerror.New(sqlerror.UnknownIndex, "Key '%s' doesn't exist in table '%s'", name, table.Name)
}

// replaceDroppedColumns makes index a new one if it has a dropped column. An added column
// of the same name takes that column's position in it.
func (a *alteration) replaceDroppedColumns(index *protocol.Index) {
	replace := func(ids []uint32) (finalIDs []uint32) {
		for _, id := range ids {
			if a.final.FindColumnByID(id) != nil {
				finalIDs = append(finalIDs, id)
				continue
			}
			index.Id = 0
			if added := findColumn(a.final, a.current.FindColumnByID(id).Name); added.GetId() >= a.current.NextColumnId {
				finalIDs = append(finalIDs, added.Id)
			}
		}
		return finalIDs
	}
	index.Prefixes = slices.DeleteFunc(index.Prefixes, func(prefix *protocol.KeyPrefix) bool {
		ids := replace([]uint32{prefix.ColumnId})
		prefix.ColumnId = cmp.Or(ids...)
		return ids == nil
	})
	if index.ColumnIds = replace(index.ColumnIds); index.Global != nil {
		index.Global.CoveringColumnIds = replace(index.Global.CoveringColumnIds)
	}
}

// restorePrefixes gives the indexes their declared prefixes until choosePrefixes, so that those follow their columns.
func (a *alteration) restorePrefixes() error {
	for _, index := range a.final.Indexes {
		index.Prefixes = append(index.Prefixes, index.UnusedPrefixes...)
	}
	return nil
}

// choosePrefixes makes an index of whole columns a new one with its declared prefixes if the final columns do not fit.
func (a *alteration) choosePrefixes(index *protocol.Index) {
	declaredCount := len(index.UnusedPrefixes)
	if declaredCount == 0 {
		return
	}
	index.UnusedPrefixes, index.Prefixes = nil, slices.DeleteFunc(index.Prefixes, func(prefix *protocol.KeyPrefix) bool {
		column := a.final.FindColumnByID(prefix.ColumnId)
		return !hasPrefixes(column.Type) || uint64(prefix.Length) >= column.Type.Length && !isLargeObject(column)
	})
	if fitsWholeColumns(a.final, index) {
		index.Prefixes, index.UnusedPrefixes = nil, index.Prefixes
	}
	if len(index.UnusedPrefixes) != declaredCount {
		index.Id = 0
	}
}

// getColumnDefinition returns nil unless clause adds or redefines a column.
func getColumnDefinition(clause any) *syntax.ColumnDefinition {
	switch clause := clause.(type) {
	case *syntax.AddColumn:
		return clause.Column
	case *syntax.ChangeColumn:
		return clause.Column
	}
	return nil
}

func (a *alteration) addChecks() error {
	checksByName := indexChecks(a.final)
	for _, clause := range ListClauses[*syntax.AlterCheck](a.clauses) {
		if err := setEnforcement(checksByName, clause); err != nil {
			return err
		}
	}
	var checks []*syntax.Check
	for _, clause := range a.clauses {
		if check, isCheck := clause.(*syntax.Check); isCheck {
			checks = append(checks, check)
		} else if column := getColumnDefinition(clause); column != nil {
			checks = append(checks, column.Checks...)
		}
	}
	return addChecks(a.final, checks)
}
