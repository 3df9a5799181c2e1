package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// uniqueCodeSchema is a table (seller, id, code) with a unique index on (seller, code), and its own schemaSource.
type uniqueCodeSchema struct{ *rowcodec.Schema }

func newUniqueCodeSchema(t *testing.T) uniqueCodeSchema {
	table := &protocol.Table{
		Id: 20, Version: 1, GroupId: 16, Layout: hashvector.NewLayout(1), PrimaryKeyColumnIds: []uint32{1, 2}, PartitionColumnIds: []uint32{1},
		Indexes: []*protocol.Index{{Id: 21, Name: "by_code", ColumnIds: []uint32{1, 3}, Unique: true}},
	}
	for index, name := range []string{"seller", "id", "code"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	schema, err := rowcodec.NewSchema(table)
	require.NoError(t, err)
	return uniqueCodeSchema{schema}
}

func (s uniqueCodeSchema) FindSchema(uint32, uint64) *rowcodec.Schema { return s.Schema }

func (s uniqueCodeSchema) newInsertIgnore(t *testing.T, id, code int64) *protocol.Mutation {
	values := []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(id), rowcodec.NewInt(code)}
	row, err := s.AppendRow(nil, values)
	require.NoError(t, err)
	return &protocol.Mutation{
		Kind: protocol.MutationKind_MUTATION_INSERT_IGNORE, TableId: s.Table.Id, TableVersion: s.Table.Version, Key: s.AppendKey(nil, values), Row: row,
	}
}

func TestKeyReservations(t *testing.T) {
	newStep := func(action protocol.TransactionStep_Action, blockedSince int64) *protocol.WriteRequest {
		step := &protocol.TransactionStep{Action: action, ChecksReservations: true}
		return &protocol.WriteRequest{BlockedSince: blockedSince, Command: &protocol.WriteRequest_Step{Step: step}}
	}
	newReader := func(key string, blockedSince int64) *protocol.WriteRequest {
		request := newStep(protocol.TransactionStep_PREPARE, blockedSince)
		request.RowChecks = []*protocol.RowCheck{{Key: []byte(key)}}
		return request
	}
	writer := newReader("row", 10)
	writer.Mutations = []*protocol.Mutation{{Key: []byte("row")}}
	locked := &protocol.WriteResponse{
		Failure: &protocol.Failure{Code: protocol.FailureCode_LOCKED},
		Detail:  &protocol.FailureDetail{Holders: []*protocol.LockHolder{{Key: []byte("entry")}}},
	}
	schema := newUniqueCodeSchema(t)
	synctest.Test(t, func(t *testing.T) {
		var reservations keyReservations
		reader := newReader("row", 0)
		reservations.recordOutcome(writer, locked)
		require.True(t, reservations.blocksPrepare(reader))
		require.True(t, reservations.blocksPrepare(newReader("entry", 11)))
		require.False(t, reservations.blocksPrepare(newReader("row", 9)), "a commit that was blocked earlier")
		require.False(t, reservations.blocksPrepare(newReader("entry", 10)), "the reservation's own commit")
		require.False(t, reservations.blocksPrepare(newReader("other", 0)))

		scan := newStep(protocol.TransactionStep_PREPARE, 0)
		scan.RangeChecks = []*protocol.RangeCheck{{Selection: &protocol.Selection{End: []byte("z"), Upper: []byte("z")}}}
		require.True(t, reservations.blocksPrepare(scan))
		scan.IgnoresLocks = true
		require.False(t, reservations.blocksPrepare(scan), "a request that may have been applied")

		update, sharedKeys := newStep(protocol.TransactionStep_PREPARE, 0), [][]byte{[]byte("row")}
		encoded := &protocol.Mutation{Kind: protocol.MutationKind_MUTATION_UPDATE, Key: []byte("row")}
		update.Mutations = []*protocol.Mutation{encoded}
		reservations.recordSharedLocks(update, [][]byte{[]byte("other")}, schema)
		reservations.recordSharedLocks(writer, sharedKeys, schema)
		require.False(t, reservations.blocksPrepare(update), "before another commit's no-op on a reserved key")
		reservations.recordSharedLocks(update, sharedKeys, schema)
		require.True(t, reservations.blocksPrepare(update))
		encoded.MustChange = true
		require.False(t, reservations.blocksPrepare(update), "an update with MustChange")
		encoded.MustChange, encoded.Key = false, []byte("other")
		require.False(t, reservations.blocksPrepare(update), "an update of another row")
		insert := schema.newInsertIgnore(t, 1, 7)
		update.Mutations[0] = insert
		require.False(t, reservations.blocksPrepare(update), "an insert of another row")
		// It has found the reserved row through a unique index.
		reservations.recordSharedLocks(update, append(listUniqueKeys(schema.Schema, insert), insert.Key, []byte("row")), schema)
		require.True(t, reservations.blocksPrepare(update), "the same insert")
		update.Mutations[0] = schema.newInsertIgnore(t, 2, 7)
		require.True(t, reservations.blocksPrepare(update), "the same unique value with another primary key")
		update.Mutations[0] = schema.newInsertIgnore(t, 2, 8)
		require.False(t, reservations.blocksPrepare(update), "an insert of another unique value")

		reservations.recordOutcome(writer, &protocol.WriteResponse{})
		reservations.recordOutcome(newStep(protocol.TransactionStep_RESOLVE_ABORTED, 0), &protocol.WriteResponse{})
		require.True(t, reservations.blocksPrepare(reader), "between two attempts")
		reservations.recordOutcome(newStep(protocol.TransactionStep_RESOLVE_COMMITTED, 10), &protocol.WriteResponse{})
		require.False(t, reservations.blocksPrepare(reader), "after the commit")

		for range 2 * maxReservationCount {
			reservations.recordOutcome(writer, locked)
			writer.BlockedSince++
		}
		require.Len(t, reservations.entries, maxReservationCount)
		require.True(t, reservations.blocksPrepare(newReader("row", 11)), "the oldest reservation remains")
		time.Sleep(reservationLease)
		require.False(t, reservations.blocksPrepare(reader), "after the lease")
	})
}
