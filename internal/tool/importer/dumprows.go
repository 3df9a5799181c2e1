package importer

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/importer/dumpfile"
)

func (d *dump) readChunk(ctx context.Context, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error {
	return d.readFile(part.File, func(content io.Reader) error {
		reader := dumpfile.NewReader(content)
		settings, err := reader.ReadSettings()
		if err == nil {
			err = checkDumpSettings(schema, settings)
		}
		if seeker, canSeek := content.(io.ReadSeeker); canSeek && err == nil {
			err = reader.SkipTo(seeker, part.Start)
		}
		if err != nil {
			return err
		}
		return d.target.runSession(ctx, func(session targetSession) error {
			return session.RunWithGenerations(ctx, schema, func(generate func([]rowcodec.Value) error) error {
				converter := &dumpConverter{schema: schema, isUTF8: settings.CharacterSet != "binary", generate: generate}
				return reader.ReadRows(part.End, func(values []rowcodec.Value) error {
					if !strings.EqualFold(reader.TableName, schema.Table.Name) {
						return fmt.Errorf("the statement inserts into table %s, expected %s", reader.TableName, schema.Table.Name)
					}
					row, err := converter.convertRow(reader.ColumnNames, values)
					if err != nil {
						return err
					}
					return visit(row)
				})
			})
		})
	})
}

func checkDumpSettings(schema *rowcodec.Schema, settings dumpfile.Settings) error {
	if settings.CharacterSet != "binary" && settings.CharacterSet != "utf8mb4" {
		return fmt.Errorf("the file has the character set %q; expected SET NAMES binary or utf8mb4 at its start", settings.CharacterSet)
	}
	for _, column := range schema.Columns {
		if column.Kind == protocol.TypeKind_TYPE_TIMESTAMP && settings.TimeZone != "+00:00" {
			return fmt.Errorf("column %s is a TIMESTAMP, and the file does not set TIME_ZONE='+00:00'; dump without --skip-tz-utc", column.Name)
		}
	}
	return nil
}

// dumpConverter turns the values of INSERT statements into rows.
type dumpConverter struct {
	schema *rowcodec.Schema
	// isUTF8 is false if each string has the character set of its column.
	isUTF8   bool
	generate func(row []rowcodec.Value) error

	// columnIndexes belong to columnNames. The generated columns may be omitted.
	columnNames    []string
	columnIndexes  []int
	omitsGenerated bool
	row            []rowcodec.Value
}

func (c *dumpConverter) resolveColumns(names []string) error {
	columns := c.schema.GetVisibleColumns()
	c.columnNames, c.columnIndexes, c.omitsGenerated = names, nil, false
	c.row = make([]rowcodec.Value, len(columns), len(c.schema.Columns))
	for _, name := range names {
		index := c.schema.FindColumn(name)
		if index < 0 || slices.Contains(c.columnIndexes, index) {
			return fmt.Errorf("column %s is unknown or repeated", name)
		}
		c.columnIndexes = append(c.columnIndexes, index)
	}
	for index, column := range columns {
		switch {
		case names == nil:
			c.columnIndexes = append(c.columnIndexes, index)
		case slices.Contains(c.columnIndexes, index):
		case column.Definition.Generation == nil:
			return fmt.Errorf("the dump omits column %s", column.Name)
		default:
			c.omitsGenerated = true
		}
	}
	return nil
}

func (c *dumpConverter) convertRow(names []string, values []rowcodec.Value) ([]rowcodec.Value, error) {
	// A reader keeps one slice for equal column lists.
	if c.row == nil || len(names) != len(c.columnNames) || len(names) > 0 && &names[0] != &c.columnNames[0] {
		if err := c.resolveColumns(names); err != nil {
			return nil, err
		}
	}
	if len(values) != len(c.columnIndexes) {
		return nil, fmt.Errorf("a row has %d values, expected %d", len(values), len(c.columnIndexes))
	}
	for position, index := range c.columnIndexes {
		value := values[position]
		if kind := value.Kind(); kind == rowcodec.KindHex || kind == rowcodec.KindBytes {
			if value = rowcodec.NewBytes(value.Bytes()); c.isUTF8 && kind == rowcodec.KindBytes && c.schema.Columns[index].ValueKind != rowcodec.KindBytes && !c.schema.Columns[index].IsBit() {
				value = rowcodec.NewText(value.Bytes())
			}
		}
		c.row[index] = value
	}
	if err := convertColumns(c.schema, c.row, c.columnIndexes); err != nil || !c.omitsGenerated {
		return c.row, err
	}
	return c.row, c.generate(c.row[:cap(c.row)])
}
