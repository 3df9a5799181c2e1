package follow

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Change is the insert, update or delete of one row.
type Change struct {
	Schema *rowcodec.Schema
	// Before and After are converted rows. Before is nil for an insert, and After for a delete.
	Before, After []rowcodec.Value
	// ChecksForeignKeys is the foreign_key_checks of the source's session.
	ChecksForeignKeys bool
}

// HasReferentialAction reports whether the source may have changed child rows too, which its binlog omits.
func (c *Change) HasReferentialAction() bool {
	if !c.ChecksForeignKeys || c.Before == nil {
		return false
	}
	return slices.ContainsFunc(c.Schema.References, func(key *rowcodec.ForeignKey) bool {
		action := key.Definition.OnDelete
		if c.After != nil {
			if !slices.ContainsFunc(key.ParentColumns, c.changesColumn) {
				return false
			}
			action = key.Definition.OnUpdate
		}
		return changesChildren(action)
	})
}

// ReleasesUniqueValue reports whether another row may take a value that the old row had in a unique secondary index.
func (c *Change) ReleasesUniqueValue() bool {
	return c.Before != nil && slices.ContainsFunc(c.Schema.AllIndexes, func(index *rowcodec.Index) bool {
		return index.Unique && (c.After == nil || slices.ContainsFunc(index.KeyColumns, c.changesColumn))
	})
}

func (c *Change) changesColumn(index int) bool {
	return !areValuesIdentical(c.Before[index], c.After[index])
}

// checkCascadePadding refuses an update that can cascade a short CHAR value into a VARCHAR. InnoDB pads it with spaces, and the cluster does not.
func (c *Change) checkCascadePadding() error {
	if !c.ChecksForeignKeys || c.Before == nil || c.After == nil {
		return nil
	}
	isVisited := map[*rowcodec.Column]bool{}
	var checkColumn func(schema *rowcodec.Schema, index int, length uint64) error
	checkColumn = func(schema *rowcodec.Schema, index int, length uint64) error {
		parent := schema.Columns[index]
		isVisited[parent] = true
		for _, key := range schema.References {
			position := slices.Index(key.ParentColumns, index)
			if position < 0 || key.Definition.OnUpdate != protocol.ForeignKey_CASCADE {
				continue
			}
			child := key.Child.Columns[key.Columns[position]]
			if parent.Kind == protocol.TypeKind_TYPE_CHAR && child.Kind == protocol.TypeKind_TYPE_VARCHAR && length < parent.Definition.Type.Length {
				return fmt.Errorf("the source pads the value that foreign key %s cascades from the CHAR column %s to the VARCHAR column %s.%s, and the cluster would not",
					key.Definition.Name, parent.Name, key.Child.Table.Name, child.Name)
			} else if isVisited[child] {
				continue
			} else if err := checkColumn(key.Child, key.Columns[position], length); err != nil {
				return err
			}
		}
		return nil
	}
	for _, key := range c.Schema.References {
		for _, index := range key.ParentColumns {
			if value := c.After[index]; value.Kind().IsString() && c.changesColumn(index) {
				if err := checkColumn(c.Schema, index, uint64(utf8.RuneCountInString(value.Text()))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func changesChildren(action protocol.ForeignKey_Action) bool {
	return action == protocol.ForeignKey_CASCADE || action == protocol.ForeignKey_SET_NULL
}

func areValuesIdentical(left, right rowcodec.Value) bool {
	if left.Kind() == rowcodec.KindFloat && right.Kind() == rowcodec.KindFloat { // Its text has only six digits.
		return left.Float() == right.Float()
	}
	return left == right || left.IsNull() == right.IsNull() && left.String() == right.String()
}

func checkPrimaryKey(schema *rowcodec.Schema) error {
	if slices.ContainsFunc(schema.Columns, func(column *rowcodec.Column) bool { return column.Definition.IsRowId }) {
		return newPermanentError("table %s was created without a primary key, so its rows cannot be identified; leave it out with --exclude", schema.Table.Name)
	}
	return nil
}

// appendChanges appends the rows of an event of the table schema.
func appendChanges(changes []Change, schema *rowcodec.Schema, event *replication.RowsEvent, dropsInvalidRows bool) ([]Change, error) {
	if err := checkPrimaryKey(schema); err != nil {
		return nil, err
	}
	kind := event.Type()
	switch {
	case kind == replication.EnumRowsEventTypePartialUpdate:
		return nil, errors.New("the binlog has a partial JSON update; set binlog_row_value_options = '' for all sessions")
	case slices.ContainsFunc(event.SkippedColumns, func(columns []int) bool { return len(columns) > 0 }):
		return nil, fmt.Errorf("the binlog has a partial row of table %s; set binlog_row_image = FULL for all sessions", schema.Table.Name)
	case int(event.ColumnCount) != len(schema.Columns):
		return nil, newPermanentError("table %s has %d columns in the binlog and %d in the cluster; alter the cluster's table to match, and run the command again",
			schema.Table.Name, event.ColumnCount, len(schema.Columns))
	}
	change := Change{Schema: schema, ChecksForeignKeys: event.Flags&replication.NO_FOREIGN_KEY_CHECKS_F == 0}
	for index, fields := range event.Rows {
		isOldRow := kind == replication.EnumRowsEventTypeDelete || kind == replication.EnumRowsEventTypeUpdate && index%2 == 0
		row, err := convertBinlogRow(schema, fields, isOldRow)
		if err != nil && !isOldRow && !dropsInvalidRows { // An old row with an invalid key was never stored.
			return nil, fmt.Errorf("a row of table %s cannot be stored: %w", schema.Table.Name, err)
		}
		if isOldRow {
			change.Before = row
		} else {
			change.After = row
		}
		if !isOldRow && !dropsInvalidRows {
			if err := change.checkCascadePadding(); err != nil {
				return nil, err
			}
		}
		if !isOldRow || kind == replication.EnumRowsEventTypeDelete {
			changes = append(changes, change)
		}
	}
	return changes, nil
}

// estimateBytes returns about what the change counts against txn.MaxTransactionBytes.
func (c *Change) estimateBytes() int {
	const keyBytes, valueBytes = 100, 9
	row, keyCount := c.After, 1+len(c.Schema.GlobalIndexes)
	if c.Before != nil {
		keyCount *= 2 // Each key is also read.
	}
	byteCount := keyCount * keyBytes
	for _, value := range row {
		if byteCount += valueBytes; value.Kind().IsString() {
			byteCount += len(value.Text())
		}
	}
	return byteCount
}
