package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestTemplateDescribesIntegerPlaceholders(t *testing.T) {
	source := newTestSource("UPDATE orders SET status = status + ? - ? WHERE seller = ? AND id = ?", true)
	plan := buildPlan(source, newTestSnapshot(t, 1), newTestAccount())
	require.NotNil(t, plan.operation)
	require.Equal(t, []rowcodec.Kind{rowcodec.KindInt, rowcodec.KindInt, rowcodec.KindInt, rowcodec.KindInt}, plan.ParameterTypes.ListKinds())
}
