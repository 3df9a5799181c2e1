package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A heartbeat of boot 8 has shown the rollback. The collector still has a read from boot 7.
func TestReportFromBeforeARollbackDoesNotConfirmTheStore(t *testing.T) {
	s := &clusterState{stores: storeTable{byID: map[uint64]*storeState{1: {record: &protocol.StoreRecord{StoreId: 1}, bootID: 7}}}}
	s.feed.record = &protocol.FeedRecord{DiskMarks: []*protocol.DiskMark{{StoreId: 1, BootId: 7, RecordNumber: 10, IsRolledBack: true}}}
	require.NoError(t, s.checkBootHistory(t.Context(), &protocol.StoreHeartbeatRequest{Identity: &protocol.StoreIdentity{StoreId: 1}, BootId: 8}))
	for bootID, expected := range map[uint64]bool{7: false, 8: true} {
		_, isConfirmed := s.mergeDiskMarks(s.feed.record.DiskMarks, []*protocol.DiskMark{{StoreId: 1, BootId: bootID, RecordNumber: 11}})
		require.Equal(t, expected, isConfirmed, "boot %d", bootID)
	}
}
