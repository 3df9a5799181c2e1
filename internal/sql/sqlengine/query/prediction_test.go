package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

func TestPredictionCoversOnlyItsKeys(t *testing.T) {
	column := newSortedTable(t, &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9}).schema.Columns[1]
	prediction := &keyPrediction{columnType: column}
	key, ok := prediction.encodeKey(rowcodec.NewString("1a"))
	require.True(t, ok)
	prediction.valuesByKey = map[string]rowcodec.Value{key: rowcodec.NewString("1a")}
	for value, isCovered := range map[rowcodec.Value]bool{
		rowcodec.NewString("1A"): true, {}: true, rowcodec.NewString("1b"): false, rowcodec.NewInt(1): false,
	} {
		prediction.operand = scalar.NewConstant(value)
		require.Equal(t, isCovered, prediction.coversRun(), "value %v", value)
	}
}
