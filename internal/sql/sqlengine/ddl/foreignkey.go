package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const maxForeignKeyCount = 256

var referentialActions = map[string]protocol.ForeignKey_Action{
	"restrict": protocol.ForeignKey_RESTRICT, "cascade": protocol.ForeignKey_CASCADE, "set null": protocol.ForeignKey_SET_NULL,
}

// addForeignKeys adds definitions to table, with the indexes that they need. The controller checks their parents.
func addForeignKeys(table *protocol.Table, definitions []*syntax.ForeignKeyDefinition) error {
	if len(table.ForeignKeys)+len(definitions) > maxForeignKeyCount {
		return sqlerror.New(sqlerror.TooManyIndexes, "Too many foreign keys specified; max %d allowed", maxForeignKeyCount)
	}
	for _, node := range definitions {
		key, err := newForeignKey(table, node)
		if err != nil {
			return err
		}
		table.ForeignKeys = append(table.ForeignKeys, key)
		if err := addImplicitIndex(table, key, node); err != nil {
			return err
		}
	}
	return nil
}

func newForeignKey(table *protocol.Table, node *syntax.ForeignKeyDefinition) (*protocol.ForeignKey, error) {
	key := &protocol.ForeignKey{
		Name: cmp.Or(node.Name, catalog.GenerateForeignKeyName(table)), ParentColumns: slices.Clone(node.ParentColumns),
		ParentDatabase: cmp.Or(node.Parent.Database, table.Database), ParentTable: node.Parent.Name,
		OnDelete: referentialActions[node.OnDelete], OnUpdate: referentialActions[node.OnUpdate],
	}
	if len(node.Columns) != len(node.ParentColumns) {
		return nil, sqlerror.New(sqlerror.WrongForeignKeyDefinition,
			"Incorrect foreign key definition for '%s': Key reference and table reference don't match", cmp.Or(node.Name, "foreign key without name"))
	}
	err := cmp.Or(catalog.ValidateName(key.Name, sqlerror.WrongIndexName), catalog.ValidateKeyPartCount(key.Name, len(node.Columns)),
		catalog.ValidateName(key.ParentDatabase, sqlerror.WrongDatabaseName), catalog.ValidateName(key.ParentTable, sqlerror.WrongTableName))
	if err != nil {
		return nil, err
	}
	for _, name := range node.Columns {
		column := findColumn(table, name)
		if column == nil {
			return nil, sqlerror.New(sqlerror.UnknownKeyColumn, "Key column '%s' doesn't exist in table", name)
		}
		key.ColumnIds = append(key.ColumnIds, column.Id)
	}
	return key, nil
}

func startsWithColumns(columnIDs, prefix []uint32) bool {
	return slices.Equal(columnIDs[:min(len(prefix), len(columnIDs))], prefix)
}

// hasIndexOn reports whether the primary key of table, or an index other than excluded, starts with columnIDs.
func hasIndexOn(table *protocol.Table, columnIDs []uint32, excluded *protocol.Index) bool {
	return startsWithColumns(table.PrimaryKeyColumnIds, columnIDs) && !table.HasRowID() ||
		slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool {
			return index != excluded && len(index.Prefixes) == 0 && startsWithColumns(index.ColumnIds, columnIDs)
		})
}

func addImplicitIndex(table *protocol.Table, key *protocol.ForeignKey, node *syntax.ForeignKeyDefinition) error {
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *protocol.Index) bool {
		isReplaced := index.Id == 0 || len(index.ColumnIds) < len(key.ColumnIds) // An equal one that is built stays.
		return index.IsImplicit && isReplaced && startsWithColumns(key.ColumnIds, index.ColumnIds)
	})
	if hasIndexOn(table, key.ColumnIds, nil) {
		return nil
	}
	definition := &syntax.IndexDefinition{Name: node.IndexName}
	for _, name := range node.Columns {
		definition.Parts = append(definition.Parts, syntax.KeyPart{Column: name})
	}
	if err := addIndexDefinition(table, definition); err != nil {
		return err
	}
	index := table.Indexes[len(table.Indexes)-1]
	index.IsImplicit = true
	return setIndexScope(table, index, definition)
}

// alterForeignKeys follows alterIndexes.
func (a *alteration) alterForeignKeys() error {
	for _, index := range slices.Clone(a.final.Indexes) {
		if index.IsImplicit && hasIndexOn(a.final, index.ColumnIds, index) {
			a.final.Indexes = slices.DeleteFunc(a.final.Indexes, func(other *protocol.Index) bool { return other == index })
		}
	}
	for _, key := range a.final.ForeignKeys {
		for _, id := range key.ColumnIds {
			if a.final.FindColumnByID(id) == nil {
				return sqlerror.New(sqlerror.CannotDropForeignKeyColumn,
					"Cannot drop column '%s': needed in a foreign key constraint '%s'", a.current.FindColumnByID(id).Name, key.Name)
			}
		}
	}
	if err := a.replacePrefixedIndexes(); err != nil {
		return err
	}
	var definitions []*syntax.ForeignKeyDefinition
	for _, clause := range a.clauses {
		if definition, isForeignKey := clause.(*syntax.ForeignKeyDefinition); isForeignKey {
			definitions = append(definitions, definition)
		} else if column := getColumnDefinition(clause); column != nil && column.Reference != nil {
			definitions = append(definitions, column.Reference)
		}
	}
	if err := addForeignKeys(a.final, definitions); err != nil {
		return err
	}
	for _, key := range a.final.ForeignKeys {
		if err := a.checkForeignKey(key); err != nil {
			return err
		}
	}
	return nil
}

// replacePrefixedIndexes adds an index for each foreign key whose own has a prefix of another column now, and so cannot serve it.
func (a *alteration) replacePrefixedIndexes() error {
	for _, key := range a.final.ForeignKeys {
		hasPrefixedIndex := slices.ContainsFunc(a.final.Indexes, func(index *protocol.Index) bool {
			return startsWithColumns(index.ColumnIds, key.ColumnIds) &&
				!slices.ContainsFunc(key.ColumnIds, func(id uint32) bool { return index.FindPrefixLength(id) != 0 }) && index.Id == 0
		})
		if !hasPrefixedIndex || hasIndexOn(a.final, key.ColumnIds, nil) {
			continue
		}
		node := &syntax.ForeignKeyDefinition{}
		for _, id := range key.ColumnIds {
			node.Columns = append(node.Columns, a.final.FindColumnByID(id).Name)
		}
		if err := addImplicitIndex(a.final, key, node); err != nil {
			return err
		}
	}
	return nil
}

func (a *alteration) checkForeignKey(key *protocol.ForeignKey) error {
	for _, index := range a.current.Indexes {
		if startsWithColumns(index.ColumnIds, key.ColumnIds) && !hasIndexOn(a.final, key.ColumnIds, nil) {
			return catalog.NewNeededIndexError(index.Name)
		}
	}
	if key.Id != 0 || !catalog.IsParent(key, a.current) {
		return nil
	}
	// The rows are validated under the current definition of the parent.
	var parentColumnIDs []uint32
	for _, name := range key.ParentColumns {
		id := findColumn(a.final, name).GetId()
		if parentColumnIDs = append(parentColumnIDs, id); id != findColumn(a.current, name).GetId() {
			return errSelfReference
		}
	}
	isParentKey := func(index *protocol.Index) bool {
		return index.Unique && len(index.Prefixes) == 0 && slices.Equal(index.ColumnIds, parentColumnIDs)
	}
	keepsParentKey := slices.Equal(a.final.PrimaryKeyColumnIds, parentColumnIDs) ||
		slices.ContainsFunc(a.final.Indexes, func(index *protocol.Index) bool { return index.Id != 0 && isParentKey(index) })
	if ListClauses[*syntax.RenameTable](a.clauses) != nil || slices.ContainsFunc(a.final.Indexes, isParentKey) && !keepsParentKey {
		return errSelfReference
	}
	return nil
}

var errSelfReference = syntax.NewUnsupportedError("adding a foreign key to its own table while the referenced key or the table's name changes; use two statements")

// checkReferentialActions refuses the actions that would write a column which cannot take the value, or which a CHECK or a stored column reads.
func checkReferentialActions(table *protocol.Table) error {
	for _, key := range table.ForeignKeys {
		setsNull := key.OnDelete == protocol.ForeignKey_SET_NULL || key.OnUpdate == protocol.ForeignKey_SET_NULL
		for _, id := range key.ColumnIds {
			switch column := table.FindColumnByID(id); {
			case column.Generation.GetIsVirtual():
				return catalog.NewVirtualKeyColumnError(key, column)
			case setsNull && !column.Nullable:
				return sqlerror.New(sqlerror.SetNullOnRequiredColumn,
					"Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL", column.Name, key.Name)
			case setsNull || key.OnUpdate == protocol.ForeignKey_CASCADE:
				if err := checkWrittenByAction(table, key, column); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func checkWrittenByAction(table *protocol.Table, key *protocol.ForeignKey, column *protocol.Column) error {
	if column.Generation != nil {
		return sqlerror.New(sqlerror.ActionOnGeneratedColumn, "Cannot define foreign key '%s' with an action that updates the generated column '%s'.", key.Name, column.Name)
	}
	for _, check := range table.Checks {
		if slices.Contains(check.ColumnIds, column.Id) {
			return newActionUnderCheckError(column, check, key)
		}
	}
	for _, other := range catalog.ListGeneratedFrom(table, column.Id) {
		if !other.Generation.IsVirtual {
			return sqlerror.New(sqlerror.CannotAddForeignKey,
				"Cannot add foreign key constraint '%s': its action updates column '%s', from which '%s' is generated", key.Name, column.Name, other.Name)
		}
	}
	return nil
}

func newActionUnderCheckError(column *protocol.Column, check *protocol.ColumnCheck, key *protocol.ForeignKey) error {
	return sqlerror.New(sqlerror.ReferentialActionUnderCheck,
		"Column '%s' cannot be used in a check constraint '%s': needed in a foreign key constraint '%s' referential action.", column.Name, check.Name, key.Name)
}

func findForeignKey(table *protocol.Table, name string) int {
	return slices.IndexFunc(table.ForeignKeys, func(key *protocol.ForeignKey) bool { return strings.EqualFold(key.Name, name) })
}

// ListForeignKeys returns the foreign keys of table that SQL shows, by name.
func ListForeignKeys(table *protocol.Table) []*protocol.ForeignKey {
	keys := slices.DeleteFunc(slices.Clone(table.ForeignKeys), (*protocol.ForeignKey).GetIsPending)
	slices.SortFunc(keys, func(left, right *protocol.ForeignKey) int {
		return strings.Compare(strings.ToLower(left.Name), strings.ToLower(right.Name))
	})
	return keys
}
