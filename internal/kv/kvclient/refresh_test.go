package kvclient

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// countingDirectory has one route, whose generation rises by generationStep with each lookup.
type countingDirectory struct {
	Directory
	generationStep uint64
	lookupCount    atomic.Uint64
}

func (d *countingDirectory) ListRoutes(context.Context, []byte, []byte, int) ([]*protocol.Route, error) {
	partition := &protocol.Descriptor{PartitionId: 2, Generation: 1 + d.generationStep*d.lookupCount.Add(1), Replicas: []*protocol.Replica{{StoreId: 1}}}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	return []*protocol.Route{{Partition: partition}}, nil
}

// requestRefreshes asks for a refresh after a timeout each millisecond for duration, in all parts of a table group.
func requestRefreshes(client *Client, duration time.Duration) (lastKey []byte) {
	for index := range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		lastKey = append(hashvector.AppendGroupPrefix(nil, hashvector.FirstUserGroupID), byte(index))
		client.startRefresh(lastKey, false)
	}
	synctest.Wait()
	return lastKey
}

func TestRefreshesThatChangeNoRouteAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &countingDirectory{}
		client := New(Config{Directory: directory})
		defer client.Close()
		key := requestRefreshes(client, 5*time.Second)
		require.InDelta(t, refreshBurst+10, directory.lookupCount.Load(), 1)
		require.Nil(t, client.startRefresh(key, false))
		require.NotNil(t, client.startRefresh(key, true))
	})
}

func TestRefreshesThatChangeARouteAreNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &countingDirectory{generationStep: 1}
		client := New(Config{Directory: directory})
		defer client.Close()
		requestRefreshes(client, time.Second)
		require.EqualValues(t, 1000, directory.lookupCount.Load())
	})
}

func TestTimeoutsOfOneRouteLeaveRefreshesForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := New(Config{Directory: &countingDirectory{}})
		defer client.Close()
		stale := &protocol.Descriptor{PartitionId: 3, Generation: 1, Replicas: []*protocol.Replica{{StoreId: 2}}}
		stale.Start, stale.End = hashvector.GetGroupSpan(hashvector.FirstUserGroupID + 1)
		client.Routes.Insert([]*protocol.Route{{Partition: stale}})
		key := requestRefreshes(client, 5*time.Second)
		require.Nil(t, client.startRefresh(key, false))
		require.NotNil(t, client.startRefresh(stale.Start, false))
	})
}
