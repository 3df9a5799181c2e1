package txn

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// newPendingCall returns a call, and a channel that receives its notifications.
func newPendingCall(client *Client) (*PendingCall, chan struct{}) {
	call, notified := &PendingCall{}, make(chan struct{}, 2)
	call.Initialize(client, func() { notified <- struct{}{} })
	return call, notified
}

func TestPendingCommitsApplyOnce(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 1)
	store.injectRandomFaults()
	store.repartitionBetweenRequests(25)
	var nextID, startedCount atomic.Int64
	runWorkers(t, store, 150, func(client *Client, random *rand.Rand) (err error) {
		call, notified := newPendingCall(client)
		seller, id := random.Int64N(4), nextID.Add(1)
		// A repeated upsert would add too much, and a repeated insert would fail.
		if upsert := plainTable.newMutation(kvclient.Upsert, order{seller, 0, 0, 0, 1}); call.StartMutate([]kvclient.Mutation{upsert}) {
			<-notified
			_, err = call.FinishMutate(t.Context())
		} else {
			_, err = client.Mutate(t.Context(), upsert)
		}
		if err != nil {
			return err
		}
		transaction := client.Begin()
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{seller, id, 0, 0, 1}), plainTable.newMutation(kvclient.Insert, order{seller, -id, 0, 0, 1})))
		if call.StartCommit(transaction) {
			startedCount.Add(1)
			<-notified
		}
		return transaction.Commit(t.Context())
	})
	require.Positive(t, startedCount.Load())
	require.EqualValues(t, 3*900, must(sumAmounts(t.Context(), store.newClient(kvclient.Config{}), plainTable, plainTable.newScan(plainTable.Primary))))
}

// The reply is lost, and the router learns of a split between the rows before it retries.
func TestPendingCommitKeepsItsRequestAfterRouteChange(t *testing.T) {
	store := newFakeStore(t, 2)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), plainTable.Table))
	attemptCount := 0
	store.setFaults(func(*protocol.WriteRequest) writeFault {
		if attemptCount++; attemptCount == 1 {
			return faultDropReply
		}
		return faultNone
	})
	call, notified := newPendingCall(client)
	require.True(t, call.StartMutate([]kvclient.Mutation{plainTable.newMutation(kvclient.Insert, order{0}), plainTable.newMutation(kvclient.Insert, order{1})}))
	<-notified
	store.split(getSellerPrefix(0))
	store.split(getSellerPrefix(1))
	require.NoError(t, client.LoadRoutes(t.Context()))
	require.EqualValues(t, 2, must(call.FinishMutate(t.Context())).AffectedRows)
}

// startHeldLeader returns a client whose only store leaves each request of method to the test.
func startHeldLeader(t *testing.T, method protocol.Method, timeout time.Duration) (*Client, chan transport.Call) {
	store, requests := newFakeStore(t, 3), make(chan transport.Call, 8)
	leader, address := startServer(t)
	leader.Handle(method, func(call transport.Call) { requests <- call })
	routes := store.newRouteWithLeader(address)
	routes[0].Partition.Replicas = routes[0].Partition.Replicas[1:]
	client := store.newClient(kvclient.Config{Timeout: timeout, Directory: directoryFunc(func() ([]*protocol.Route, error) { return routes, nil })})
	require.NoError(t, client.LoadRoutes(t.Context()))
	return client, requests
}

func TestPendingReadAcceptsReplyAfterAttemptTimeout(t *testing.T) {
	t.Parallel()
	client, requests := startHeldLeader(t, protocol.MethodRead, time.Minute)
	call, notified := newPendingCall(client)
	require.True(t, call.StartGet(plainTable.Schema, plainTable.getKey(order{})))
	request := <-requests
	<-notified
	time.AfterFunc(20*time.Millisecond, func() {
		request.Reply(&protocol.ReadResponse{Rows: protocol.AppendPackedRow(nil, protocol.PackedRow{Value: []byte("row")})})
	})
	require.Equal(t, "row", string(must(call.FinishGet(t.Context()))))
	require.Empty(t, notified)
}

func TestUnansweredPendingWriteHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	client, requests := startHeldLeader(t, protocol.MethodWrite, 300*time.Millisecond)
	call, notified := newPendingCall(client)
	mutations := []kvclient.Mutation{plainTable.newMutation(kvclient.Insert, order{})}
	require.True(t, call.StartMutate(mutations))
	<-requests
	<-notified
	_, err := call.FinishMutate(t.Context())
	expectCode(t, err, sqlerror.OutcomeUnknown)
}
