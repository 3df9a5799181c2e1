package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func TestTemporaryTableIsNoPrimaryOfPermanentWrite(t *testing.T) {
	const temporaryGroupID, permanentGroupID = 20, 21
	known, err := catalog.NewSnapshot(&protocol.Catalog{
		ClusterVersion: uint32(clusterversion.V5),
		Groups:         []*protocol.TableGroup{{Id: temporaryGroupID, Implicit: true}},
		Tables: []*protocol.Table{{
			Id: 1, Name: catalog.FormatSessionTableName(catalog.TemporaryPrefix, catalog.NewSessionLockName(), 1), GroupId: temporaryGroupID,
			Columns:             []*protocol.Column{{Id: 1, Name: "id", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}}},
			PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1}, Layout: hashvector.NewLayout(1),
		}},
	}, nil)
	require.NoError(t, err)
	var mutations []*protocol.Mutation
	for index, groupID := range []uint32{temporaryGroupID, temporaryGroupID, permanentGroupID, permanentGroupID} {
		mutations = append(mutations, &protocol.Mutation{Key: append(hashvector.AppendGroupPrefix(nil, groupID), byte(index))})
	}
	expected := []*protocol.Mutation{mutations[2], mutations[0], mutations[1], mutations[3]}
	work := workload{mutations: mutations}
	work.choosePermanentPrimary(known)
	require.Equal(t, expected, work.mutations)
}
