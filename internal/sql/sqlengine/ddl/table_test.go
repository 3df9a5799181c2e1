package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// A store of an earlier release refuses a definition with a field that it does not know.
func TestNewTableUsesOnlyTheFieldsOfItsClusterVersion(t *testing.T) {
	parsed, err := syntax.Parse("CREATE TABLE t (a INT UNSIGNED NOT NULL UNIQUE CHECK (a >= 0))", syntax.Options{})
	require.NoError(t, err)
	for version, hasFields := range map[clusterversion.Version]bool{clusterversion.V2: false, clusterversion.V3: true} {
		request, err := NewTable(parsed.Node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil, version)
		require.NoError(t, err)
		require.Equal(t, hasFields, request.Table.HasPromotedKey)
		require.Equal(t, hasFields, request.Table.PromotedKeyName != "")
		require.Equal(t, hasFields, request.Table.Columns[0].Checks != nil)
	}
}

func TestPromotedKeyOfEarlierClusterVersionKeepsItsName(t *testing.T) {
	parsed, err := syntax.Parse("CREATE TABLE t (a INT NOT NULL, UNIQUE KEY by_a (a))", syntax.Options{})
	require.NoError(t, err)
	request, err := NewTable(parsed.Node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil, clusterversion.V2)
	require.NoError(t, err)
	knownissue.Expect(t, "old_promoted_key_is_named_primary", func() error {
		if !hasIndex(request.Table, "by_a") {
			return knownissue.NewViolation("the table has no index by_a, so DROP INDEX IF EXISTS by_a does nothing")
		}
		return nil
	})
}
