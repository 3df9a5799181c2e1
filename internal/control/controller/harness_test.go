package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/check"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	dataDirectory = "/data"
	deadTimeout   = 5 * time.Second
)

// testNode is a controller or a store on a simulated host.
type testNode struct {
	zone          string
	name, address string
	disk          *simdisk.Disk
	host          *simnet.Host
	close         func() // Nil while the node is stopped.
	controller    *controller.Controller
	identity      *protocol.StoreIdentity // Stores only.
	isDiskFull    atomic.Bool             // Makes the disk report no free space.
}

// testCluster runs real controllers and stores in virtual time, with one client.
type testCluster struct {
	keepsBallast bool // For the controllers. It takes 40 MiB of memory for each.
	t            *testing.T
	ctx          context.Context
	network      *simnet.Network
	addresses    []string
	settings     *protocol.ClusterSettings
	controllers  []*testNode
	stores       []*testNode
	pool         *transport.Pool
	client       *controlclient.Client
	watcher      *controlclient.Watcher
	rows         *txn.Client

	initialLogSegmentBytes int64 // For the controllers.
}

// runCluster runs body on a cluster of 3 controllers and storeCount stores.
func runCluster(t *testing.T, storeCount int, body func(*testCluster)) {
	runEmptyCluster(t, func(c *testCluster) {
		for _, node := range c.controllers {
			c.startController(node)
		}
		for range storeCount {
			c.addStore()
		}
		c.connectRouter()
		body(c)
	})
}

// runEmptyCluster runs body with 3 controllers that are not started yet.
func runEmptyCluster(t *testing.T, body func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		c := &testCluster{t: t, ctx: ctx, network: simnet.New(), settings: &protocol.ClusterSettings{StoreDeadTimeoutNanoseconds: int64(deadTimeout)}}
		for range 3 {
			c.addresses = append(c.addresses, c.defineController().address)
		}
		c.pool = transport.NewPool(c.network.NewHost("client"))
		c.client = controlclient.New(c.pool, c.addresses)
		defer func() {
			c.network.SetInterceptor(nil)
			if c.watcher != nil {
				c.watcher.Close()
				c.rows.Close()
			}
			c.pool.Close()
			for _, node := range slices.Concat(c.stores, c.controllers) {
				node.kill()
			}
		}()
		body(c)
	})
}

func newTestNode(name string) *testNode {
	return &testNode{name: name, address: name + ":1", disk: simdisk.New()}
}

func (c *testCluster) defineController() *testNode {
	node := newTestNode(fmt.Sprintf("controller%d", len(c.controllers)))
	c.controllers = append(c.controllers, node)
	return node
}

func (c *testCluster) startServer(node *testNode) (*transport.Server, *slog.Logger) {
	node.host = c.network.NewHost(node.name)
	listener, err := node.host.Listen(node.address)
	require.NoError(c.t, err)
	server := transport.NewServer(nil)
	server.Serve(listener)
	return server, slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.name)
}

func (c *testCluster) startController(node *testNode) {
	server, logger := c.startServer(node)
	member, err := controller.Open(controller.Config{
		FS: fillableDisk{node.disk, &node.isDiskFull}, Directory: dataDirectory, Network: node.host, Server: server,
		Address: node.address, InitialAddresses: c.addresses, Settings: c.settings, Logger: logger, KeepsBallast: c.keepsBallast,
		InitialLogSegmentBytes: c.initialLogSegmentBytes,
	})
	require.NoError(c.t, err)
	node.controller = member
	node.close = func() {
		member.Close()
		server.Close()
	}
}

func (c *testCluster) addStore() *testNode {
	node := newTestNode(fmt.Sprintf("store%d", len(c.stores)))
	c.stores = append(c.stores, node)
	c.startStore(node)
	return node
}

func (c *testCluster) startStore(node *testNode) {
	server, logger := c.startServer(node)
	pool := transport.NewPool(node.host)
	client := controlclient.New(pool, c.addresses)
	client.RelayRoutes(server)
	var err error
	node.identity, err = store.Join(c.ctx, node.disk, dataDirectory, node.address, client)
	require.NoError(c.t, err)
	running, err := store.Open(store.Config{
		FS: fillableDisk{node.disk, &node.isDiskFull}, Directory: dataDirectory, Network: node.host, Server: server, Identity: node.identity, Machine: node.name, Zone: node.zone,
		GetWitnesses: client.GetWitnesses,
		Controller:   client, MemoryBytes: 32 << 20, LogSegmentBytes: 1 << 20, Logger: logger, GetCPUTime: func() time.Duration { return 0 },
	})
	require.NoError(c.t, err)
	node.close = func() {
		running.Close()
		server.Close()
		pool.Close()
	}
}

// kill cuts the node's power: its connections close and unsynced writes are lost.
func (n *testNode) kill() {
	if n.close != nil {
		n.host.Close()
		n.disk = n.disk.CloneAfterPowerLoss(0)
		n.close()
		n.close = nil
	}
}

// connectRouter does what a router does at its start, once all stores are up.
func (c *testCluster) connectRouter() {
	c.waitForStatus("all stores are up", func(status *protocol.ClusterStatus) bool {
		return len(status.Stores) == len(c.stores) && !slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool {
			return store.State != protocol.StoreState_STORE_UP
		})
	})
	c.rows = txn.NewClient(kvclient.Config{Pool: c.pool, Directory: controlclient.NewDirectory(c.client), Timeout: 10 * time.Second})
	var err error
	c.watcher, err = c.client.StartWatcher(c.ctx, controlclient.WatcherConfig{OnRoutes: c.rows.UpdateRoutes})
	require.NoError(c.t, err)
}

func (c *testCluster) getStatus() *protocol.ClusterStatus {
	status, err := c.client.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) waitUntil(description string, isReached func() bool) {
	c.t.Helper()
	for startTime := time.Now(); !isReached(); time.Sleep(100 * time.Millisecond) {
		if time.Since(startTime) > 2*time.Minute {
			c.t.Fatalf("timed out waiting until %s; status: %v", description, c.getStatus())
		}
	}
}

func (c *testCluster) waitForStatus(description string, isReached func(*protocol.ClusterStatus) bool) {
	c.t.Helper()
	c.waitUntil(description, func() bool { return isReached(c.getStatus()) })
}

func (c *testCluster) waitUntilSettled() {
	c.t.Helper()
	c.waitForStatus("the cluster is settled", func(status *protocol.ClusterStatus) bool {
		return len(status.Operators) == 0 && len(status.Jobs) == 0 && status.UnderReplicatedCount == 0
	})
}

// assertUnavailable asserts that no controller serves for a while.
func (c *testCluster) assertUnavailable() {
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	_, err := c.client.GetStatus(ctx)
	require.ErrorIs(c.t, err, controlclient.ErrUnavailable)
}

func (c *testCluster) findLeader() *testNode {
	c.t.Helper()
	members := c.getStatus().Controllers
	index := slices.IndexFunc(members, (*protocol.ControllerStatus).GetLeader)
	require.GreaterOrEqual(c.t, index, 0, "the status names no leader: %v", members)
	return c.controllers[slices.IndexFunc(c.controllers, func(node *testNode) bool { return node.address == members[index].Address })]
}

func (c *testCluster) changeSchema(request *protocol.ChangeSchemaRequest) error {
	return c.watcher.ChangeSchema(c.ctx, request)
}

func newCreateDatabase(name string) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: name}}}
}

// newCreateTable defines shop.<name> (seller_id, order_id, amount), partitioned by the first two.
func newCreateTable(name, groupName string, partitionCount uint32) *protocol.ChangeSchemaRequest {
	table := &protocol.Table{Database: "shop", Name: name, PrimaryKeyColumnIds: []uint32{1, 2}, PartitionColumnIds: []uint32{1, 2}, NextColumnId: 4}
	for index, columnName := range []string{"seller_id", "order_id", "amount"} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: columnName, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
	}
	create := &protocol.CreateTable{Table: table, GroupName: groupName, PartitionCount: partitionCount}
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}}
}

func (c *testCluster) createTable(name, groupName string, partitionCount uint32) *rowcodec.Schema {
	if c.watcher.Get().GetDatabase("shop") == nil {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
	}
	require.NoError(c.t, c.changeSchema(newCreateTable(name, groupName, partitionCount)))
	return c.getTable(name)
}

func (c *testCluster) getTable(name string) *rowcodec.Schema {
	return c.watcher.Get().GetTable("shop", name)
}

// insertRows inserts orders [first, first+count) of a seller, each with amount 7.
func (c *testCluster) insertRows(schema *rowcodec.Schema, sellerID, first, count int) error {
	var mutations []kvclient.Mutation
	for orderID := first; orderID < first+count; orderID++ {
		row := []rowcodec.Value{rowcodec.NewInt(int64(sellerID)), rowcodec.NewInt(int64(orderID)), rowcodec.NewInt(7)}
		encoded, err := schema.AppendRow(nil, row)
		require.NoError(c.t, err)
		mutations = append(mutations, kvclient.Mutation{Kind: kvclient.Insert, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded})
	}
	_, err := c.rows.Mutate(c.ctx, mutations...)
	return err
}

const sellerCount, ordersPerSeller = 20, 10

func (c *testCluster) fillTable(schema *rowcodec.Schema) {
	for sellerID := range sellerCount {
		require.NoError(c.t, c.insertRows(schema, sellerID, 0, ordersPerSeller))
	}
}

func (c *testCluster) countRows(schema *rowcodec.Schema, index *rowcodec.Index) int {
	count, err := c.rows.Count(c.ctx, scan.Scan{Schema: schema, Range: schema.NewRange(index, nil, rowcodec.Bound{}, rowcodec.Bound{})})
	require.NoError(c.t, err)
	return int(count)
}

func (c *testCluster) listPartitions(schema *rowcodec.Schema) []*protocol.PartitionStatus {
	partitions, err := c.client.ListPartitions(c.ctx, schema.Table.GroupId)
	require.NoError(c.t, err)
	return partitions
}

func (c *testCluster) checkCluster() *check.Report {
	report, err := check.CheckCluster(c.ctx, check.Config{Pool: c.pool, Controller: c.client})
	require.NoError(c.t, err)
	return report
}

// assertKeyCount asserts that the cluster is sound and holds keyCount rows and index entries.
func (c *testCluster) assertKeyCount(keyCount int) {
	c.t.Helper()
	c.waitUntilSettled()
	report := c.checkCluster()
	require.Empty(c.t, report.Problems)
	require.EqualValues(c.t, keyCount, report.KeyCount)
}

func (c *testCluster) countEvents(text string) (count int) {
	events, err := c.client.ListEvents(c.ctx, &protocol.ListEventsRequest{Latest: true})
	require.NoError(c.t, err)
	for _, event := range events {
		if event.Error == "" && strings.Contains(event.Description, text) {
			count++
		}
	}
	return count
}
