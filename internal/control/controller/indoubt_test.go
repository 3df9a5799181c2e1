package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// inDoubtRowCount needs several events.
const inDoubtRowCount = 500

// inDoubtFixture is an acknowledged transaction that is still prepared in archive, and whose commit record is in orders.
// The controller's requests for that record get no answer until the test removes the interceptor.
type inDoubtFixture struct {
	*testCluster
	orders, archive *rowcodec.Schema
	row             kvclient.Mutation
	orderStores     []*testNode // All but the first are stopped. They have no replica of archive.
}

func runInDoubtTest(t *testing.T, test func(*inDoubtFixture)) {
	runCluster(t, 6, func(c *testCluster) {
		f := &inDoubtFixture{testCluster: c, orders: c.createTable("orders", "", 1), archive: c.createArchive()}
		f.orderStores, f.row = c.listOtherStores(f.archive), c.newMutation(kvclient.Insert, f.archive, 1, 1)
		require.False(c.t, slices.ContainsFunc(c.listOtherStores(f.orders), func(node *testNode) bool { return slices.Contains(f.orderStores, node) }))
		c.loseWrites(isResolution)
		mutations := []kvclient.Mutation{c.newMutation(kvclient.Insert, f.orders, 1, 1)}
		for orderID := range int64(inDoubtRowCount) {
			mutations = append(mutations, c.newMutation(kvclient.Insert, f.archive, orderID, 1))
		}
		_, err := c.rows.Mutate(c.ctx, mutations...)
		require.NoError(c.t, err)
		time.Sleep(time.Second) // The followers apply the commit.
		for _, node := range f.orderStores[1:] {
			node.kill()
		}
		time.Sleep(outageDuration)
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			return frame.Method == protocol.MethodFindRecords && frame.To == f.orderStores[0].name
		})
		test(f)
	})
}

// loseAllOrderStores leaves no evidence of the commit.
func (f *inDoubtFixture) loseAllOrderStores() {
	f.orderStores[0].kill()
	time.Sleep(outageDuration)
	f.forgetStores(f.orderStores)
}

func (f *inDoubtFixture) forgetStores(nodes []*testNode) {
	for _, node := range nodes {
		f.forgetStore(node)
	}
}

func (f *inDoubtFixture) listInDoubtEvents() string {
	events, err := f.client.ListEvents(f.ctx, &protocol.ListEventsRequest{Latest: true})
	require.NoError(f.t, err)
	var descriptions []string
	for _, event := range events {
		if event.Kind == protocol.InDoubtEventKind {
			descriptions = append(descriptions, event.Description)
		}
	}
	return strings.Join(descriptions, "\n")
}

func (f *inDoubtFixture) requireOutcome(isCommitted bool) {
	expectedCount, events := 0, f.listInDoubtEvents()
	if isCommitted {
		expectedCount = inDoubtRowCount
	}
	require.Equal(f.t, expectedCount, f.countRows(f.archive, f.archive.Primary))
	require.Equal(f.t, isCommitted, strings.Contains(events, "had committed; applied"))
	require.Equal(f.t, !isCommitted, strings.Contains(events, "DISCARDED"))
	for orderID := range inDoubtRowCount {
		require.Contains(f.t, events, fmt.Sprintf("write row of other.archive (seller_id=1, order_id=%d)", orderID))
	}
}

func TestSurvivingReplicaProvesTheCommitOfALostPartition(t *testing.T) {
	runInDoubtTest(t, func(f *inDoubtFixture) {
		f.forgetStores(f.orderStores[1:])
		time.Sleep(outageDuration)
		response, err := f.client.ResolveInDoubt(f.ctx)
		require.NoError(f.t, err)
		require.Contains(f.t, response.PendingReason, "may have the outcome")
		require.Len(f.t, response.LostPartitions, 1)
		require.Empty(f.t, f.listInDoubtEvents())
		f.network.SetInterceptor(nil)
		time.Sleep(outageDuration)
		f.requireOutcome(true)
	})
}

func TestRowWhoseCommitRecordIsLost(t *testing.T) {
	runInDoubtTest(t, func(f *inDoubtFixture) {
		f.loseAllOrderStores()
		f.restartLeader()
		time.Sleep(outageDuration)
		f.requireOutcome(false)
	})
}

func TestSchemaChangeDiscardsNoWriteWithoutNamingIt(t *testing.T) {
	t.Run("drop of the lost table", func(t *testing.T) {
		runInDoubtTest(t, func(f *inDoubtFixture) {
			archiveStores := f.listOtherStores(f.orders)
			for _, node := range archiveStores {
				node.kill()
			}
			f.loseAllOrderStores()
			result := f.startChange(newDropTable(f.orders.Table.Id))
			time.Sleep(outageDuration)
			require.Empty(f.t, result, "the drop has ended while a participant is unavailable")
			for _, node := range archiveStores {
				f.startStore(node)
			}
			require.NoError(f.t, <-result)
			f.requireOutcome(false)
		})
	})
	t.Run("rename of the surviving table", func(t *testing.T) {
		runInDoubtTest(t, func(f *inDoubtFixture) {
			f.forgetStores(f.orderStores[1:])
			result := f.startChange(newRenameTable(f.archive.Table.Id, "renamed"))
			time.Sleep(outageDuration)
			require.Empty(f.t, result, "the rename has decided the transaction")
			f.network.SetInterceptor(nil)
			require.NoError(f.t, <-result)
			row, err := f.rows.Get(f.ctx, f.getTable("renamed"), f.row.Key)
			require.NoError(f.t, err)
			require.Equal(f.t, f.row.Row, row)
		})
	})
}
