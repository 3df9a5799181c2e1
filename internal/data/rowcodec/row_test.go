package rowcodec

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestRowsSurviveColumnChanges(t *testing.T) {
	table := newTestTable(1, findType("INT"), findType("VARCHAR(40)"), findType("DECIMAL(50,20)"), findType("DATE"))
	oldSchema := compileTable(t, table)
	oldRow, _ := oldSchema.AppendRow(nil, convertRow(t, oldSchema, "1", "'dropped'", "2.5", "NULL"))

	table = table.CloneVT()
	table.Columns = slices.Delete(table.Columns, 1, 2)
	table.Columns = slices.Insert(table.Columns, 0,
		&protocol.Column{Id: 9, Type: findType("ENUM('new','Paid','7')"), MissingValue: EncodeMissingValue(Value{kind: KindEnum, number: 2})},
		&protocol.Column{Id: 5, Type: findType("INT"), Nullable: true})
	schema := compileTable(t, table)
	newRow, _ := schema.AppendRow(nil, convertRow(t, schema, "'new'", "5", "1", "0", "20240229"))
	for expected, encoded := range map[string][]byte{
		"[Paid NULL 1 2.50000000000000000000 NULL]":   oldRow,
		"[new 5 1 0.00000000000000000000 2024-02-29]": newRow,
	} {
		row, err := schema.DecodeRow(nil, encoded)
		if err != nil || fmt.Sprint(row) != expected {
			t.Fatalf("decoded %v, %v; expected %s", row, err, expected)
		}
		for columnIndex := range row {
			if value, err := schema.DecodeColumn(encoded, columnIndex); err != nil || value != row[columnIndex] {
				t.Errorf("column %d of %s decodes as %s, %v", columnIndex, expected, value, err)
			}
		}
	}
}

func TestAppendRowRefusesInvalidRows(t *testing.T) {
	schema := compileTable(t, newTestTable(1, findType("INT"), &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BLOB, Length: 1 << 32}))
	if _, err := schema.AppendRow(nil, []Value{NewInt(1), NewBytes(make([]byte, MaxRowBytes))}); !sqlerror.HasCode(err, sqlerror.RowTooLarge) {
		t.Errorf("an oversized row gives %v", err)
	}
	for _, value := range []Value{{}, NewString("1")} {
		if _, err := schema.AppendRow(nil, []Value{value, {}}); err == nil {
			t.Errorf("%s was encoded in an INT NOT NULL column", value)
		}
	}
}

func FuzzDecodeRow(f *testing.F) {
	schema := compileTable(f, newTestTable(2, findType("BIGINT"), findType("DATETIME(3)"), findType("DECIMAL(50,20)"),
		findType("VARCHAR(40)"), findType("ENUM('new','Paid','7')"), findType("DOUBLE"), findType("TIME(1)")))
	seedRow := convertRow(f, schema, "1", "20240229", "2.5", "'a'", "1", "1e300", "5")
	seed, _ := schema.AppendRow(nil, seedRow)
	f.Add(seed)
	f.Add(schema.AppendKey(nil, seedRow))
	f.Fuzz(func(t *testing.T, data []byte) {
		schema.DecodePartitionValues(data, nil)
		row, err := schema.DecodeRow(nil, data)
		if err != nil {
			return
		}
		for columnIndex, value := range row {
			schema.Columns[columnIndex].appendKeyColumn(value.AppendText(nil), value)
		}
		if encoded, err := schema.AppendRow(nil, row); err == nil {
			if decoded, err := schema.DecodeRow(nil, encoded); err != nil || !slices.Equal(decoded, row) {
				t.Fatalf("%v decodes as %v, %v", row, decoded, err)
			}
		}
	})
}
