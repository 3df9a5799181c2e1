package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestPromotedKeyOfEarlierClusterVersionKeepsItsName(t *testing.T) {
	parsed, err := syntax.Parse("CREATE TABLE t (a INT NOT NULL, UNIQUE KEY by_a (a))", syntax.Options{})
	require.NoError(t, err)
	request, err := NewTable(parsed.Node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil)
	require.NoError(t, err)
	request.Table.HasPromotedKey, request.Table.PromotedKeyName = false, ""
	knownissue.Expect(t, "old_promoted_key_is_named_primary", func() error {
		if !hasIndex(request.Table, "by_a") {
			return knownissue.NewViolation("the table has no index by_a, so DROP INDEX IF EXISTS by_a does nothing")
		}
		return nil
	})
}
