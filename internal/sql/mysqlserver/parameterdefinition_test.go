package mysqlserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestParameterDefinitionsNameIntegerTypes(t *testing.T) {
	var typesAndFlags [][]byte
	for _, definition := range describeParameters([]rowcodec.Kind{rowcodec.KindNull, rowcodec.KindInt, rowcodec.KindUint}).definitions {
		typesAndFlags = append(typesAndFlags, definition[len(definition)-6:][:2])
	}
	require.Equal(t, [][]byte{{TypeVarString, 0}, {TypeLongLong, 0}, {TypeLongLong, FlagUnsigned}}, typesAndFlags)
}
