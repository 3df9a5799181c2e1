package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestRefusedHeartbeatKeepsOnlyARunningStoreRunning(t *testing.T) {
	const clusterID, bootID = 5, 7
	for name, test := range map[string]struct {
		identity  *protocol.StoreIdentity
		bootID    uint64
		isRunning bool
	}{
		"same process":  {&protocol.StoreIdentity{ClusterId: clusterID, StoreId: 1}, bootID, true},
		"new process":   {&protocol.StoreIdentity{ClusterId: clusterID, StoreId: 1}, bootID + 1, false},
		"other cluster": {&protocol.StoreIdentity{ClusterId: clusterID + 1, StoreId: 1}, bootID, false},
		"unknown store": {&protocol.StoreIdentity{ClusterId: clusterID, StoreId: 2}, bootID, false},
		"no identity":   {nil, bootID, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				state := &storeState{record: &protocol.StoreRecord{StoreId: 1}, bootID: bootID, heartbeatTime: startTime, reportTime: startTime}
				handler := &storeHandler{&clusterState{leaderTerm: &leaderTerm{clusterID: clusterID}, stores: storeTable{
					byID: map[uint64]*storeState{1: state}, getCluster: func() *protocol.ClusterRecord { return &protocol.ClusterRecord{Settings: &protocol.ClusterSettings{}} },
				}}}
				request := &protocol.StoreHeartbeatRequest{Identity: test.identity, BootId: test.bootID, Zone: "a", Followers: []*protocol.Descriptor{{}}}
				encoded, err := request.MarshalVT()
				require.NoError(t, err)
				for length := range 4 {
					handler.recordRefusedHeartbeat(encoded[:length])
					time.Sleep(storeDownTimeout / 2)
					handler.recordRefusedHeartbeat(encoded)
				}
				require.Equal(t, test.isRunning, state.isRunning())
				require.Equal(t, startTime, state.reportTime)
			})
		})
	}
}
