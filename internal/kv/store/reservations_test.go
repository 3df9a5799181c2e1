package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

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
		reservations.recordSharedLocks(update, [][]byte{[]byte("other")})
		reservations.recordSharedLocks(writer, sharedKeys)
		require.False(t, reservations.blocksPrepare(update), "before another commit's no-op on a reserved key")
		reservations.recordSharedLocks(update, sharedKeys)
		require.True(t, reservations.blocksPrepare(update))
		encoded.MustChange = true
		require.False(t, reservations.blocksPrepare(update), "an update with MustChange")
		encoded.MustChange, encoded.Key = false, []byte("other")
		require.False(t, reservations.blocksPrepare(update), "an update of another row")
		encoded.Kind = protocol.MutationKind_MUTATION_INSERT_IGNORE
		require.False(t, reservations.blocksPrepare(update), "an insert of another row")
		reservations.recordSharedLocks(update, sharedKeys) // It has found the reserved row through a unique index.
		knownissue.Expect(t, "no_op_writes_starve_writers", func() error {
			if !reservations.blocksPrepare(update) {
				return knownissue.NewViolation("the same insert may lock the reserved row again")
			}
			return nil
		})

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
