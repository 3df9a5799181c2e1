package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// findLinkedTables returns the ids of the tables that have a foreign key, or that one names.
func findLinkedTables(tables []*protocol.Table) map[uint32]bool {
	isLinked, isParent := map[uint32]bool{}, map[tableName]bool{}
	for _, table := range tables {
		for _, key := range table.ForeignKeys {
			isLinked[table.Id], isParent[getParentName(key)] = true, true
		}
	}
	for _, table := range tables {
		if len(isParent) > 0 && isParent[newTableName(table.Database, table.Name)] {
			isLinked[table.Id] = true
		}
	}
	return isLinked
}

func getParentName(key *protocol.ForeignKey) tableName {
	return newTableName(key.ParentDatabase, key.ParentTable)
}

// hasSameLinks reports whether the linked tables of s are those of previous, with the same definitions.
func (s *Snapshot) hasSameLinks(previous *Snapshot) bool {
	return previous != nil && len(s.isLinked) == len(previous.isLinked) &&
		!slices.ContainsFunc(s.Catalog.GetTables(), func(table *protocol.Table) bool {
			return s.isLinked[table.Id] && (!previous.isLinked[table.Id] || !previous.tablesByID[table.Id].Table.EqualVT(table))
		})
}

// linkForeignKeys links them in the order of their names, in which InnoDB applies the actions of those that share an index of the parent.
func (s *Snapshot) linkForeignKeys() error {
	type ownedKey struct {
		*protocol.ForeignKey
		child *rowcodec.Schema
	}
	var keys []ownedKey
	for _, table := range s.Catalog.GetTables() {
		for _, key := range table.ForeignKeys {
			keys = append(keys, ownedKey{key, s.tablesByID[table.Id]})
		}
	}
	slices.SortStableFunc(keys, func(left, right ownedKey) int {
		return cmp.Or(cmp.Compare(left.child.Table.Database, right.child.Table.Database), cmp.Compare(left.Name, right.Name))
	})
	for _, key := range keys {
		if err := rowcodec.LinkForeignKey(key.ForeignKey, key.child, s.tablesByName[getParentName(key.ForeignKey)]); err != nil {
			return fmt.Errorf("compile foreign key %s of %s: %w", key.Name, key.child.Table.FormatName(), err)
		}
	}
	return nil
}

// IndexForeignKeys returns the foreign keys of all tables by id.
func (s *Snapshot) IndexForeignKeys() map[uint32]*rowcodec.ForeignKey {
	keys := map[uint32]*rowcodec.ForeignKey{}
	for tableID := range s.isLinked {
		for _, key := range s.tablesByID[tableID].ForeignKeys {
			keys[key.Definition.Id] = key
		}
	}
	return keys
}

// IsParent reports whether key names table.
func IsParent(key *protocol.ForeignKey, table *protocol.Table) bool {
	return getParentName(key) == newTableName(table.Database, table.Name)
}

// UpdateParentNames makes the foreign keys in tables, which follow previous, name the same parents and columns as in previous.
func UpdateParentNames(previous *Snapshot, tables []*protocol.Table) {
	if len(previous.isLinked) == 0 {
		return
	}
	previousKeys, tablesByID := previous.IndexForeignKeys(), map[uint32]*protocol.Table{}
	for _, table := range tables {
		tablesByID[table.Id] = table
	}
	for _, table := range tables {
		for _, key := range table.ForeignKeys {
			linked := previousKeys[key.Id]
			if linked == nil || linked.Parent == nil {
				continue
			}
			parent := cmp.Or(tablesByID[linked.Parent.Table.Id], linked.Parent.Table)
			key.ParentDatabase, key.ParentTable = parent.Database, parent.Name
			for position, columnIndex := range linked.ParentColumns {
				column := linked.Parent.Columns[columnIndex].Definition
				key.ParentColumns[position] = cmp.Or(parent.FindColumnByID(column.Id), column).Name
			}
		}
	}
}

// ValidateForeignKeys checks the references between tables, which follow previous and have passed UpdateParentNames.
// With skipsChecks, a parent may be missing, dropped or truncated. A pending key has no name yet, and need not match its parent's types.
func ValidateForeignKeys(previous *Snapshot, tables []*protocol.Table, skipsChecks bool) error {
	previousKeys, tablesByName := previous.IndexForeignKeys(), map[tableName]*protocol.Table{}
	// isNewName has the names in use. Duplicates that previous has already prevent no other change.
	isNewName := map[tableName]bool{}
	for _, table := range tables {
		tablesByName[newTableName(table.Database, table.Name)] = table
	}
	for _, child := range tables {
		for _, key := range child.ForeignKeys {
			change := referenceChange{key, previousKeys[key.Id], child, tablesByName[getParentName(key)]}
			if name := newTableName(child.Database, key.Name); !key.IsPending {
				isOtherNew, isUsed := isNewName[name]
				if isNewName[name] = change.takesName(name); isUsed && (isOtherNew || isNewName[name]) {
					return sqlerror.New(sqlerror.DuplicateForeignKeyName, "Duplicate foreign key constraint name '%s'", key.Name)
				}
			}
			if err := change.validate(previous, skipsChecks); err != nil {
				return err
			}
		}
	}
	return nil
}

// referenceChange is a foreign key after a schema change. previous is nil if key is new, and parent if there is none.
type referenceChange struct {
	key           *protocol.ForeignKey
	previous      *rowcodec.ForeignKey
	child, parent *protocol.Table
}

// takesName reports whether name, that of the key in its database, was not the key's before the change.
func (c referenceChange) takesName(name tableName) bool {
	return c.previous == nil || c.previous.Definition.IsPending || newTableName(c.previous.Child.Table.Database, c.previous.Definition.Name) != name
}

func (c referenceChange) validate(previous *Snapshot, skipsChecks bool) error {
	isUnchanged := func(table *protocol.Table) bool {
		schema := previous.GetTableByID(table.Id)
		return schema != nil && schema.Table.EqualVT(table)
	}
	hadParent := c.previous != nil && c.previous.Parent != nil
	switch {
	case c.parent == nil && (skipsChecks || c.previous != nil && !hadParent):
		return nil
	case c.parent == nil && hadParent:
		return sqlerror.New(sqlerror.CannotDropParent, "Cannot drop table '%s' referenced by a foreign key constraint '%s' on table '%s'.",
			c.key.ParentTable, c.key.Name, c.child.Name)
	case c.parent == nil:
		return sqlerror.New(sqlerror.MissingParentTable, "Failed to open the referenced table '%s'", c.key.ParentTable)
	case c.previous == nil && c.parent.LoadId != 0 && c.child.LoadId == 0:
		return sqlerror.New(sqlerror.MissingParentTable, "Failed to open the referenced table '%s', which is still being loaded", c.key.ParentTable)
	case hadParent && c.parent.Id != c.previous.Parent.Table.Id && c.parent != c.child && !skipsChecks:
		return sqlerror.New(sqlerror.CannotTruncateParent, "Cannot truncate a table referenced in a foreign key constraint (%s.%s, CONSTRAINT %s)",
			quoteName(c.child.Database), quoteName(c.child.Name), quoteName(c.key.Name))
	case isUnchanged(c.child) && isUnchanged(c.parent):
		return nil
	}
	return c.validateParentKey(hadParent)
}

func (c referenceChange) validateParentKey(hadParent bool) error {
	var parentColumnIDs []uint32
	for position, name := range c.key.ParentColumns {
		columnIndex := slices.IndexFunc(c.parent.Columns[:c.parent.CountVisibleColumns()], func(column *protocol.Column) bool {
			return strings.EqualFold(column.Name, name)
		})
		if hadParent && c.parent.FindColumnByID(c.previous.Parent.Columns[c.previous.ParentColumns[position]].Definition.Id) == nil {
			return sqlerror.New(sqlerror.CannotDropParentColumn, "Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'",
				name, c.key.Name, c.child.Name)
		} else if columnIndex < 0 {
			return sqlerror.New(sqlerror.MissingParentColumn,
				"Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'",
				name, c.key.Name, c.parent.Name)
		}
		column, parentColumn := c.child.FindColumnByID(c.key.ColumnIds[position]), c.parent.Columns[columnIndex]
		if !c.key.IsPending && !canReference(column.Type, parentColumn.Type) {
			return sqlerror.New(sqlerror.IncompatibleForeignKeyColumns,
				"Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible.", column.Name, name, c.key.Name)
		} else if parentColumn.Generation.GetIsVirtual() {
			return NewVirtualKeyColumnError(c.key, parentColumn)
		}
		parentColumnIDs = append(parentColumnIDs, parentColumn.Id)
	}
	isParentKey := func(index *protocol.Index) bool {
		return index.Unique && len(index.Prefixes) == 0 && slices.Equal(index.ColumnIds, parentColumnIDs)
	}
	switch {
	case slices.Equal(c.parent.PrimaryKeyColumnIds, parentColumnIDs):
		return nil
	case !hadParent && slices.ContainsFunc(c.parent.Indexes, isParentKey):
		return nil
	case !hadParent:
		return sqlerror.New(sqlerror.MissingParentKey,
			"Failed to add the foreign key constraint. Missing unique key for constraint '%s' in the referenced table '%s'", c.key.Name, c.parent.Name)
	}
	// A replacement must be complete before the index goes, because children are checked meanwhile.
	if slices.ContainsFunc(c.parent.Indexes, func(index *protocol.Index) bool {
		return isParentKey(index) && (c.parent.Id != c.previous.Parent.Table.Id || c.previous.Parent.Table.FindIndexByID(index.Id).GetPublic())
	}) {
		return nil
	}
	return NewNeededIndexError(c.previous.ParentIndex.Name)
}

// canReference reports whether equal values of both types have equal keys and hashes, and MySQL accepts the pair.
func canReference(childDefinition, parentDefinition *protocol.ColumnType) bool {
	child, childErr := rowcodec.NewType(childDefinition)
	parent, parentErr := rowcodec.NewType(parentDefinition)
	switch {
	case childErr != nil || parentErr != nil:
		return false
	case child.ValueKind == rowcodec.KindEnum:
		return IsWidening(childDefinition, parentDefinition) || IsWidening(parentDefinition, childDefinition)
	}
	return child.ValueKind == parent.ValueKind && child.Scale == parent.Scale && child.Collation == parent.Collation &&
		(child.Kind == parent.Kind || child.ValueKind.IsString())
}

// NewNeededIndexError refuses to drop the index name.
func NewNeededIndexError(name string) error {
	return sqlerror.New(sqlerror.CannotDropForeignKeyIndex, "Cannot drop index '%s': needed in a foreign key constraint", name)
}

// NewVirtualKeyColumnError refuses a virtual column on either side of key.
func NewVirtualKeyColumnError(key *protocol.ForeignKey, column *protocol.Column) error {
	return sqlerror.New(sqlerror.VirtualForeignKeyColumn, "Foreign key '%s' uses virtual column '%s' which is not supported.", key.Name, column.Name)
}

const foreignKeyNameInfix = "_ibfk_"

// GenerateForeignKeyName returns <table>_ibfk_<number>, with a number above those of table's foreign keys.
func GenerateForeignKeyName(table *protocol.Table) string {
	var highest uint64
	for _, key := range table.ForeignKeys {
		if suffix, hasPrefix := strings.CutPrefix(key.Name, table.Name+foreignKeyNameInfix); hasPrefix {
			number, _ := strconv.ParseUint(suffix, 10, 32) // Any other suffix counts as 0.
			highest = max(highest, number)
		}
	}
	return table.Name + foreignKeyNameInfix + strconv.FormatUint(highest+1, 10)
}

// renameForeignKeys changes the generated names of a table that had previousName.
func renameForeignKeys(table *protocol.Table, previousName string) {
	for _, key := range table.ForeignKeys {
		if suffix, hasPrefix := strings.CutPrefix(key.Name, previousName+foreignKeyNameInfix); hasPrefix {
			key.Name = table.Name + foreignKeyNameInfix + suffix
		}
	}
}

// FormatAction returns a referential action in SQL.
func FormatAction(action protocol.ForeignKey_Action) string {
	return strings.ReplaceAll(action.String(), "_", " ")
}

// FormatForeignKey returns key as SHOW CREATE TABLE and error messages have it.
func FormatForeignKey(table *protocol.Table, key *protocol.ForeignKey) string {
	var columns, parentColumns []string
	for position, id := range key.ColumnIds {
		columns, parentColumns = append(columns, quoteName(table.FindColumnByID(id).Name)), append(parentColumns, quoteName(key.ParentColumns[position]))
	}
	parent := quoteName(key.ParentTable)
	if !strings.EqualFold(key.ParentDatabase, table.Database) {
		parent = quoteName(key.ParentDatabase) + "." + parent
	}
	text := fmt.Sprintf("CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s (%s)",
		quoteName(key.Name), strings.Join(columns, ", "), parent, strings.Join(parentColumns, ", "))
	if key.OnDelete != protocol.ForeignKey_NO_ACTION {
		text += " ON DELETE " + FormatAction(key.OnDelete)
	}
	if key.OnUpdate != protocol.ForeignKey_NO_ACTION {
		text += " ON UPDATE " + FormatAction(key.OnUpdate)
	}
	return text
}

// NewViolationError returns the error for a write that violates key. code is sqlerror.MissingParentRow or sqlerror.RowIsReferenced.
func NewViolationError(key *rowcodec.ForeignKey, code sqlerror.Code) *sqlerror.Error {
	operation, table := "add or update a child row", key.Child.Table
	if code == sqlerror.RowIsReferenced {
		operation = "delete or update a parent row"
	}
	violation := sqlerror.New(code, "Cannot %s: a foreign key constraint fails", operation)
	violation.Detail = NewForeignKeyDetail(key, fmt.Sprintf(" (%s.%s, %s)", quoteName(table.Database), quoteName(table.Name), FormatForeignKey(table, key.Definition)))
	return violation
}

// NewForeignKeyDetail restricts text to the accounts with privileges on both tables of key.
func NewForeignKeyDetail(key *rowcodec.ForeignKey, text string) *sqlerror.Detail {
	return &sqlerror.Detail{Text: text, Tables: []sqlerror.TableName{
		{Database: key.Child.Table.Database, Name: key.Child.Table.Name}, {Database: key.Definition.ParentDatabase, Name: key.Definition.ParentTable},
	}}
}

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// ChangesChildren reports whether action deletes or updates the children of a row, instead of restricting its change.
func ChangesChildren(action protocol.ForeignKey_Action) bool {
	return action == protocol.ForeignKey_CASCADE || action == protocol.ForeignKey_SET_NULL
}
