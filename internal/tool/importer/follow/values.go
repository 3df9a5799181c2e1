package follow

import (
	"fmt"
	"slices"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// convertBinlogRow tolerates an invalid value outside the key of an old row, which becomes NULL, so that an update can correct it.
func convertBinlogRow(schema *rowcodec.Schema, fields []any, isOldRow bool) ([]rowcodec.Value, error) {
	row := make([]rowcodec.Value, len(fields))
	for index, field := range fields {
		column := schema.Columns[index]
		value, err := decodeBinlogField(column, field)
		if err == nil {
			row[index], err = column.ConvertInput(value, time.UTC, 1)
		}
		if err != nil && (!isOldRow || slices.Contains(schema.Primary.Columns, index)) {
			return nil, err
		}
	}
	return row, nil
}

func decodeBinlogField(column *rowcodec.Column, field any) (rowcodec.Value, error) {
	switch field := field.(type) {
	case nil:
		return rowcodec.Value{}, nil
	case int8:
		return decodeInteger(column, int64(field)), nil
	case int16:
		return decodeInteger(column, int64(field)), nil
	case int32:
		return decodeInteger(column, int64(field)), nil
	case int64:
		return decodeInteger(column, field), nil
	case uint8:
		return rowcodec.NewUint(uint64(field)), nil
	case uint16:
		return rowcodec.NewUint(uint64(field)), nil
	case uint32:
		return rowcodec.NewUint(uint64(field)), nil
	case uint64:
		return rowcodec.NewUint(field), nil
	case float32:
		return rowcodec.NewFloat(field), nil
	case float64:
		return rowcodec.NewDouble(field), nil
	case string:
		return decodeString(column, rowcodec.NewString(field).Bytes()), nil
	case replication.JSONBinary:
		return DecodeJSON(field.String()), nil
	case []byte:
		return decodeString(column, field), nil
	}
	return rowcodec.Value{}, fmt.Errorf("column %s has a binlog value of the unsupported type %T", column.Name, field)
}

// decodeInteger undoes the sign extension of an unsigned value. MariaDB's binlog does not say which columns are unsigned.
func decodeInteger(column *rowcodec.Column, number int64) rowcodec.Value {
	switch {
	case number >= 0:
		return rowcodec.NewInt(number)
	case column.IsBit():
		return rowcodec.NewUint(uint64(number))
	case column.Unsigned:
		return rowcodec.NewUint(uint64(number) & column.GetMaxInteger())
	}
	return rowcodec.NewInt(number)
}

// decodeString takes the bytes of a string column to be in the column's character set.
func decodeString(column *rowcodec.Column, data []byte) rowcodec.Value {
	switch {
	case column.Kind == protocol.TypeKind_TYPE_JSON && len(data) == 0: // ADD COLUMN ... JSON NOT NULL leaves that in the existing rows.
		return DecodeJSON("null")
	case column.Kind == protocol.TypeKind_TYPE_JSON:
		return DecodeJSON(string(data))
	case column.ValueKind.IsString():
		return rowcodec.NewBytes(data)
	}
	return rowcodec.NewText(data)
}

// DecodeJSON returns a document that a source has printed, for Column.ConvertInput. Unlike a client's input, its decimals keep all their digits.
func DecodeJSON(text string) rowcodec.Value {
	document, err := jsondoc.Parse(text, func(spelling string) (string, bool) { return spelling, true })
	if err != nil {
		return rowcodec.NewString(text) // The conversion reports it.
	}
	markDecimals(&document)
	return rowcodec.NewJSON(document.Encode())
}

// markDecimals finds the numbers that MySQL would not print so as an integer or a double.
func markDecimals(node *jsondoc.Node) {
	for index := range node.Children {
		markDecimals(&node.Children[index])
	}
	if node.Kind != jsondoc.Number {
		return
	}
	number, isValid := rowcodec.ParseNumber(node.Text)
	switch {
	case isValid && number.Kind() == rowcodec.KindDouble:
		node.Text = rowcodec.FormatJSONDouble(number.Float())
	case isValid && number.Kind() == rowcodec.KindDecimal && rowcodec.FormatJSONDouble(number.ToDouble()) != node.Text:
		node.SQLType = jsondoc.TypeDecimal
	}
}
