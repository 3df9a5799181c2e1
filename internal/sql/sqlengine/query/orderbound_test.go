package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// A row that the filter rejected although it sorts first would be missing from a write with ORDER BY and LIMIT.
func TestOrderBoundAcceptsPrecedingRows(t *testing.T) {
	const texts = "|a|A|a |a\t|Á|b|10|9"
	for _, test := range []struct {
		columnType *protocol.ColumnType
		values     string
		isExact    bool // The filter rejects all other rows.
	}{
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}, "-9223372036854775808|0|9223372036854775806|9223372036854775807", true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT, Unsigned: true}, "0|7|18446744073709551615", true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: 10, Scale: 2}, "-1.25|0|9.99|10", true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_FLOAT}, "-0.1|0|0.1|0.3|1e30", false},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DOUBLE}, "-0.1|0|0.1|1e300", false},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9}, texts, true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9, Collation: "utf8mb4_bin"}, texts, true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: 9}, texts, true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_ENUM, EnumValues: []string{"b", "a"}}, "a|b", false},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON}, `9|10|"a"|null`, false},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DATE}, "2024-02-29|2024-03-01", true},
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIME}, "-10:00:00|-02:00:00|09:00:00|100:00:00", true},
		// Berlin repeats an hour from 01:00 UTC on.
		{&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIMESTAMP, Scale: 1}, "2024-10-27 00:30:00|2024-10-27 00:30:00.1|2024-10-27 01:10:00", true},
	} {
		t.Run(test.columnType.Kind.String(), func(t *testing.T) {
			only := newSortedTable(t, test.columnType)
			values := []rowcodec.Value{{}}
			for text := range strings.SplitSeq(test.values, "|") {
				value, err := only.schema.Columns[1].Convert(rowcodec.NewString(text), 1)
				require.NoError(t, err)
				values = append(values, value)
			}
			var rows [][]rowcodec.Value
			for _, value := range values {
				rows = append(rows, []rowcodec.Value{rowcodec.NewInt(1), value}, []rowcodec.Value{rowcodec.NewInt(2), value})
			}
			for directions := range 4 {
				order := []sortKey{{only.fields[1].Expression, 1, directions&1 != 0}, {only.fields[0].Expression, 0, directions&2 != 0}}
				checkOrderBounds(t, only, order[:1], rows, test.isExact)
				checkOrderBounds(t, only, order, rows, test.isExact)
			}
		})
	}
}

func newSortedTable(t *testing.T, columnType *protocol.ColumnType) *table {
	schema, err := rowcodec.NewSchema(&protocol.Table{
		Name: "t", Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1},
		Columns: []*protocol.Column{
			{Id: 1, Name: "id", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT}},
			{Id: 2, Name: "c", Type: columnType, Nullable: true},
		},
	})
	require.NoError(t, err)
	location, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	statement := &Statement{Environment: &scalar.Environment{Context: t.Context(), Location: location}}
	return statement.newStoredTable("t", schema)
}

// checkOrderBounds compares the filter for each of rows with the sort order, on all of rows.
func checkOrderBounds(t *testing.T, only *table, order []sortKey, rows [][]rowcodec.Value, isExact bool) {
	projectRow := func(row []rowcodec.Value) []rowcodec.Value {
		only.source.Row = row
		value, err := only.fields[1].Evaluate()
		require.NoError(t, err)
		return []rowcodec.Value{row[0], value}
	}
	for _, last := range rows {
		filter, err := only.compileWatchFilter(only.buildOrderBound(order, last))
		require.NoError(t, err)
		for _, row := range rows {
			encoded, err := only.schema.AppendRow(nil, row)
			require.NoError(t, err)
			isMatch, err := new(expression.Evaluator).Match(only.schema, filter, encoded)
			require.NoError(t, err)
			if precedes := compareRows(order, projectRow(row), projectRow(last)) < 0; precedes || isExact {
				require.Equal(t, precedes, isMatch, fmt.Sprint("row ", row, ", last ", last, ", descending ", order[0].isDescending))
			}
		}
	}
}
