package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
)

func TestDerivedColumnsNameTheirTable(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	columns, err := c.Prepare(t.Context(), `WITH a AS (SELECT COUNT(*) AS n FROM t)
		SELECT a.n, b.n, c.n, a.n + 1, COUNT(*) FROM a, (SELECT id / 3 AS n FROM t) b, (SELECT 1 AS n UNION SELECT 2) c`, &resolve.Binder{})
	require.NoError(t, err)
	var tableNames []string
	for _, column := range columns {
		tableNames = append(tableNames, column.Table)
	}
	require.Equal(t, []string{"a", "b", "c", "", ""}, tableNames)
}

func TestPlaceholdersBesideIntegersAreDescribed(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, b BIGINT, u BIGINT UNSIGNED, d DOUBLE)")
	const signed, unsigned, double = rowcodec.KindInt, rowcodec.KindUint, rowcodec.KindDouble
	for expression, expected := range map[string][]rowcodec.Kind{
		"b + ? * 2 - ?": {signed, signed}, "? + u": {unsigned}, "IF(?, ?, b)": {signed, signed}, "GREATEST(b + ?, ?)": {signed, signed},
		"COALESCE(?, u)": {unsigned}, "d + ?": {double}, "b / ? + ?": {signed, rowcodec.KindDecimal}, "? + ?": {signed, signed},
		"b + -? + ?": {signed, signed}, "u + ABS(?)": {unsigned}, "b + ? * ?": {signed, signed}, "d + (? + ?)": {double, double},
	} {
		var binder resolve.Binder
		_, err := c.Prepare(t.Context(), "UPDATE t SET b = "+expression, &binder)
		require.NoError(t, err)
		require.Equal(t, expected, binder.GetTypes().ListKinds(), expression)
	}
}
