package archive

import (
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// ChangeForm is how the binary log sends a change: in the time zone with that UTC offset in minutes, or not at all.
// The collector records it, so that the events of a segment depend on no router's release.
type ChangeForm int32

// Hidden is the form of a change that only a restore needs, such as the value of a column that ALTER TABLE has not yet added.
const Hidden ChangeForm = math.MinInt16

// ZoneFinder returns the UTC offset in minutes, if possible preferredOffset, at which a replica stores row unchanged.
type ZoneFinder = func(schema *rowcodec.Schema, row []byte, preferredOffset int) (offset int, isFound bool)

// formChooser chooses the forms of consecutive changes.
type formChooser struct {
	catalog              *catalog.Snapshot
	findZone             ZoneFinder
	offset               int
	changes              []changefeed.Change
	oldValues, newValues []rowcodec.Value
	unmatchedTables      []*rowcodec.Schema // See ListUnmatchedTables.
}

// chooseForms returns changes, in which it may have split updates, and their forms, which it appends to forms. It appends none without c.findZone.
func (c *formChooser) chooseForms(changes []changefeed.Change, forms []ChangeForm) ([]changefeed.Change, []ChangeForm, error) {
	if c.findZone == nil {
		return changes, forms, nil
	}
	c.changes = append(c.changes[:0], changes...)
	changes = changes[:0]
	for _, change := range c.changes {
		schema, err := changefeed.FindTable(c.catalog, change.Key)
		if err != nil {
			return nil, nil, err
		}
		form := c.chooseForm(schema, change)
		if form != Hidden && change.GetKind() == changefeed.Update && recomputesOldRows(schema.Table) {
			if oldOffset := c.findOffset(schema, change.OldRow); oldOffset != c.offset {
				changes, forms = append(changes, changefeed.Change{Key: change.Key, OldRow: change.OldRow}), append(forms, ChangeForm(oldOffset))
				change.OldRow = nil
			}
		}
		changes, forms = append(changes, change), append(forms, form)
	}
	return changes, forms, nil
}

// recomputesOldRows reports whether a replica may evaluate a generated column of table to find a row or its index entries.
// An update whose rows need different zones must then be a delete and an insert.
func recomputesOldRows(table *protocol.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
		return column.Generation != nil && (column.Generation.IsVirtual || table.HasRowID() || slices.Contains(table.PrimaryKeyColumnIds, column.Id))
	})
}

func (c *formChooser) chooseForm(schema *rowcodec.Schema, change changefeed.Change) ChangeForm {
	if catalog.IsTemporaryName(schema.Table.Name) || change.GetKind() == changefeed.Update && c.hasEqualImages(schema, change) {
		return Hidden
	}
	row := change.NewRow
	if row == nil {
		row = change.OldRow
	}
	c.offset = c.findOffset(schema, row)
	return ChangeForm(c.offset)
}

func (c *formChooser) findOffset(schema *rowcodec.Schema, row []byte) int {
	offset, isFound := c.findZone(schema, row, c.offset)
	if !isFound && !slices.Contains(c.unmatchedTables, schema) {
		c.unmatchedTables = append(c.unmatchedTables, schema)
	}
	return offset
}

// ListUnmatchedTables returns the tables of which builders have a row that a replica reproduces at no offset.
func ListUnmatchedTables(builders []*SegmentBuilder) (tables []*rowcodec.Schema) {
	for _, builder := range builders {
		for _, schema := range builder.unmatchedTables {
			if !slices.Contains(tables, schema) {
				tables = append(tables, schema)
			}
		}
	}
	return tables
}

// hasEqualImages leaves a malformed row to the router that sends it.
func (c *formChooser) hasEqualImages(schema *rowcodec.Schema, change changefeed.Change) bool {
	var oldErr, newErr error
	c.oldValues, oldErr = schema.DecodeRow(c.oldValues[:0], change.OldRow)
	c.newValues, newErr = schema.DecodeRow(c.newValues[:0], change.NewRow)
	columnCount := len(schema.GetVisibleColumns())
	return oldErr == nil && newErr == nil && slices.Equal(c.oldValues[:columnCount], c.newValues[:columnCount])
}

// isSent reports whether the binary log has a commit whose changes have forms, which is empty below cluster version 5.
func isSent(forms []ChangeForm) bool {
	return len(forms) == 0 || slices.ContainsFunc(forms, func(form ChangeForm) bool { return form != Hidden })
}

// addForm records the form of the next change of the pending block.
func (b *SegmentBuilder) addForm(form ChangeForm) {
	if count := len(b.runForms); count == 0 || b.runForms[count-1] != int32(form) {
		b.runLengths, b.runForms = append(b.runLengths, 0), append(b.runForms, int32(form))
	}
	b.runLengths[len(b.runLengths)-1]++
}

// FormReader returns the forms of the changes of Segment.ListParts.
type FormReader struct {
	blocks              []*protocol.SegmentBlock
	runIndex, readCount int
}

// NewFormReader returns nil if the segment has no forms, because it is from below cluster version 5.
func (s Segment) NewFormReader() *FormReader {
	if len(s.Blocks) == 0 || len(s.Blocks[0].RunForms) == 0 {
		return nil
	}
	return &FormReader{blocks: s.Blocks}
}

// ReadForm returns the form of the next change, or ErrDamaged.
func (r *FormReader) ReadForm() (ChangeForm, error) {
	for len(r.blocks) > 0 {
		switch block := r.blocks[0]; {
		case r.runIndex >= min(len(block.RunLengths), len(block.RunForms)):
			r.blocks, r.runIndex = r.blocks[1:], 0
		case r.readCount >= int(block.RunLengths[r.runIndex]):
			r.runIndex, r.readCount = r.runIndex+1, 0
		default:
			r.readCount++
			return ChangeForm(block.RunForms[r.runIndex]), nil
		}
	}
	return 0, ErrDamaged
}
