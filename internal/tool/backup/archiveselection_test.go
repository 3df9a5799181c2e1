package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func TestValueOfABitColumnIsANumber(t *testing.T) {
	m := newArchiveModel(t, 0)
	m.addCatalogChange(func(table *protocol.Table) {
		table.Columns[0].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIT, Length: 8}
	})
	selected, err := selectRows(m.catalog, ArchiveRequest{Table: "d.t1", Value: new("5")})
	require.NoError(t, err)
	require.EqualValues(t, 5, selected.value.Uint())
	for _, text := range []string{"256", "-1", "a", ""} {
		_, err := selectRows(m.catalog, ArchiveRequest{Table: "d.t1", Value: &text})
		require.ErrorContains(t, err, "invalid value", text)
	}
}

func TestRestoredTableJoinsTheNewGroupOfAnotherMember(t *testing.T) {
	source := newArchiveModel(t, 0).catalog
	definition := source.Catalog.CloneVT()
	restored := definition.Tables[0]
	restored.Id, restored.GroupId = 8, 9
	definition.Tables, definition.Groups = []*protocol.Table{restored}, []*protocol.TableGroup{
		{Id: 9, Name: "tg9", Implicit: true, Layout: restored.Layout, PartitionColumnTypes: catalog.GetPartitionColumnTypes(restored)},
	}
	existing, err := catalog.NewSnapshot(definition, nil)
	require.NoError(t, err)

	group := newPartialCatalog(source, source.GetTableByID(2).Table, "", existing, true).Groups[0]
	require.Equal(t, "tg9", group.Name)
	require.False(t, group.Implicit)
	require.True(t, newPartialCatalog(source, source.GetTableByID(2).Table, "copy", existing, true).Groups[0].Implicit)
	require.True(t, newPartialCatalog(source, source.GetTableByID(3).Table, "", existing, true).Groups[0].Implicit)
}

func TestTemporaryTablesOfVersion4AreNotSelected(t *testing.T) {
	m := newArchiveModel(t, 1)
	m.addBackup(m.position)
	m.addCatalogChange(func(table *protocol.Table) {
		table.Name = catalog.FormatSessionTableName(catalog.TemporaryPrefix, catalog.NewSessionLockName(), 1)
	})
	summary, err := VerifyArchive(t.Context(), Config{}, ArchiveRequest{Bucket: m.bucket, ShareCount: 1})
	require.NoError(t, err)
	require.Equal(t, len(m.catalog.Catalog.Tables)-1, summary.TableCount)
}
