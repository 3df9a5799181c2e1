package controller_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// outageDuration of virtual time outlasts every timeout of a job.
const outageDuration = 40 * time.Second

func newRenameTable(tableID uint32, name string) *protocol.ChangeSchemaRequest {
	rename := &protocol.RenameTable{TableId: tableID, Database: "shop", Name: name}
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_RenameTable{RenameTable: rename}}
}

func newDropDatabase(name string) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: name}}
}

// fencingChanges free the name of a table of the database shop, or give it to a new table.
var fencingChanges = map[string]func(tableID uint32) *protocol.ChangeSchemaRequest{
	"drop":          newDropTable,
	"truncate":      newTruncateTable,
	"rename":        func(tableID uint32) *protocol.ChangeSchemaRequest { return newRenameTable(tableID, "renamed") },
	"drop database": func(uint32) *protocol.ChangeSchemaRequest { return newDropDatabase("shop") },
}

// runClusterSubtest runs body on a cluster of its own.
func runClusterSubtest(t *testing.T, name string, body func(*testCluster)) {
	t.Run(name, func(t *testing.T) { runCluster(t, 3, body) })
}

// holdClusterVersion lowers the cluster version, and keeps it there as a router of that version does.
func (c *testCluster) holdClusterVersion(version clusterversion.Version) (release func()) {
	require.NoError(c.t, c.findLeader().controller.SaveClusterVersion(c.ctx, version))
	c.restartLeader()
	ctx, cancel := context.WithCancel(c.ctx)
	var polls sync.WaitGroup
	for _, address := range c.addresses {
		polls.Go(func() {
			for wait.Sleep(ctx, time.Second) == nil {
				request := &protocol.GetCatalogRequest{BinaryVersion: uint32(version)}
				// Only the leader answers.
				_ = c.pool.Call(ctx, transport.Target{Address: address}, protocol.MethodGetCatalog, request, &protocol.GetCatalogResponse{})
			}
		})
	}
	return func() {
		cancel()
		polls.Wait()
	}
}

func (c *testCluster) restartLeader() {
	leader := c.findLeader()
	leader.kill()
	c.startController(leader)
	c.waitForVoters(c.controllers...)
}

// createArchive creates a table outside the database shop.
func (c *testCluster) createArchive() *rowcodec.Schema {
	request := newCreateTable("archive", "", 1)
	request.GetCreateTable().Table.Database = "other"
	require.NoError(c.t, c.changeSchema(newCreateDatabase("other")))
	require.NoError(c.t, c.changeSchema(request))
	return c.watcher.Get().GetTable("other", "archive")
}

func (c *testCluster) newMutation(kind protocol.MutationKind, schema *rowcodec.Schema, orderID, amount int64) kvclient.Mutation {
	row := []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(orderID), rowcodec.NewInt(amount)}
	encoded, err := schema.AppendRow(nil, row)
	require.NoError(c.t, err)
	return kvclient.Mutation{Kind: kind, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded}
}

// holdWrites takes the write requests that match off the network. release delivers them.
func (c *testCluster) holdWrites(matches func(*protocol.WriteRequest) bool) (isHolding func() bool, release func()) {
	var mu sync.Mutex
	var held []simnet.Frame
	c.network.SetInterceptor(func(frame simnet.Frame) bool {
		request := &protocol.WriteRequest{}
		if frame.Method != protocol.MethodWrite || frame.Kind != transport.KindRequest ||
			request.UnmarshalVT(frame.Payload) != nil || !matches(request) {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		held = append(held, frame)
		return true
	})
	listHeld := func() []simnet.Frame {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(held)
	}
	return func() bool { return len(listHeld()) > 0 }, func() {
		c.network.SetInterceptor(nil)
		for _, frame := range listHeld() {
			frame.Deliver()
		}
	}
}

// loseWrites loses the write requests that match, until the interceptor is replaced.
func (c *testCluster) loseWrites(matches func(*protocol.WriteRequest) bool) { c.holdWrites(matches) }

func isResolution(request *protocol.WriteRequest) bool {
	return request.GetStep().GetAction() == protocol.TransactionStep_RESOLVE_COMMITTED
}

func (c *testCluster) startChange(request *protocol.ChangeSchemaRequest) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.changeSchema(request) }()
	time.Sleep(time.Second)
	return result
}

// requireWaitingJob requires that a job outlasts an outage and a failover, and says what it waits for.
func (c *testCluster) requireWaitingJob() {
	time.Sleep(outageDuration)
	c.restartLeader()
	c.waitForStatus("a job names its partition", func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Jobs, func(job string) bool { return strings.Contains(job, "waiting: partition") })
	})
}

func TestDropKeepsCommitRecordsUntilTheyAreResolved(t *testing.T) {
	for name, listChanges := range map[string]func(staging, sibling uint32) []*protocol.ChangeSchemaRequest{
		"parallel drops": func(staging, sibling uint32) []*protocol.ChangeSchemaRequest {
			return []*protocol.ChangeSchemaRequest{newDropTable(staging), newDropTable(sibling)}
		},
		"database": func(uint32, uint32) []*protocol.ChangeSchemaRequest {
			return []*protocol.ChangeSchemaRequest{newDropDatabase("shop")}
		},
	} {
		runClusterSubtest(t, name, func(c *testCluster) {
			staging, archive := c.createTable("staging", "", 1), c.createArchive()
			sibling := c.createTable("sibling", c.watcher.Get().GetGroupByID(staging.Table.GroupId).Name, 0)
			c.loseWrites(isResolution)
			_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Insert, staging, 1, 7), c.newMutation(kvclient.Insert, archive, 1, 7))
			require.NoError(c.t, err)
			var results []<-chan error
			for _, change := range listChanges(staging.Table.Id, sibling.Table.Id) {
				results = append(results, c.startChange(change))
			}
			time.Sleep(outageDuration)
			c.restartLeader()
			c.network.SetInterceptor(nil)
			for _, result := range results {
				require.NoError(c.t, <-result)
			}
			time.Sleep(5 * time.Second) // The stores delete the group.
			require.Equal(c.t, 1, c.countRows(archive, archive.Primary))
			c.assertKeyCount(1)
			require.EqualValues(c.t, 1, c.getStatus().PartitionCount)
		})
	}
}

func TestDropTableGroupKeepsCommitRecordsOfRunningDrop(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateGroup("tg")))
		staging, archive := c.createTable("staging", "tg", 1), c.createArchive()
		c.loseWrites(isResolution)
		_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Insert, staging, 1, 7), c.newMutation(kvclient.Insert, archive, 1, 7))
		require.NoError(c.t, err)
		tableDrop, groupDrop := c.startChange(newDropTable(staging.Table.Id)), c.startChange(newDropGroup("tg"))
		time.Sleep(outageDuration)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-tableDrop)
		groupErr := <-groupDrop
		require.Equal(c.t, 1, c.countRows(archive, archive.Primary))
		require.ErrorContains(c.t, groupErr, "it holds table")
	})
}

func TestDropIndexKeepsCommitRecordsUntilTheyAreResolved(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		tableID, archive := c.createTable("orders", "", 1).Table.Id, c.createArchive()
		index := &protocol.Index{Name: "by_amount", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}
		require.NoError(c.t, c.changeSchema(newCreateIndex(tableID, index)))
		orders := c.getTable("orders")
		key, entry, err := orders.DeriveEntry(orders.GlobalIndexes[0], c.newMutation(kvclient.Insert, orders, 1, 7).Row)
		require.NoError(c.t, err)
		c.loseWrites(isResolution)
		primary := kvclient.Mutation{Kind: kvclient.Insert, Schema: orders.GlobalIndexes[0].Global.Entries, Key: key, Row: entry}
		_, err = c.rows.Mutate(c.ctx, primary, c.newMutation(kvclient.Insert, archive, 1, 7))
		require.NoError(c.t, err)
		result := c.startChange(newDropIndex(tableID, "by_amount"))
		time.Sleep(outageDuration)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-result)
		require.Equal(c.t, 1, c.countRows(archive, archive.Primary))
	})
}

func announcesDroppedGroup(frame simnet.Frame) bool {
	reply, response := &protocol.ControllerReply{}, &protocol.StoreHeartbeatResponse{}
	return frame.Method == protocol.MethodStoreHeartbeat && frame.Kind != transport.KindRequest &&
		reply.UnmarshalVT(frame.Payload) == nil && response.UnmarshalVT(reply.Payload) == nil && len(response.DroppedGroupIds) > 0
}

func (c *testCluster) insertRowsAfterDeletion(schema *rowcodec.Schema) error {
	time.Sleep(10 * time.Second)
	return c.insertRows(schema, 1, 1, 1)
}

func TestNameIsNotReusedWhileAPartitionAcceptsTheOldTable(t *testing.T) {
	for name, newChange := range fencingChanges {
		runClusterSubtest(t, name, func(c *testCluster) {
			orders := c.createTable("orders", "", 1)
			c.loseWrites(func(request *protocol.WriteRequest) bool {
				return len(request.Mutations) == 0 && hashvector.GetGroupID(request.Key) == orders.Table.GroupId
			})
			result := c.startChange(newChange(orders.Table.Id))
			databaseCreation := c.startChange(newCreateDatabase("shop"))
			tableCreation := c.startChange(newCreateTable("orders", "", 1))
			c.requireWaitingJob()
			snapshot, err := c.watcher.Refresh(c.ctx)
			require.NoError(c.t, err)
			require.NoError(c.t, c.insertRows(orders, 1, 0, 1))
			require.Empty(c.t, result, "the statement has returned")
			require.Empty(c.t, tableCreation, "the creation has not waited")
			require.Equal(c.t, orders.Table.Id, snapshot.GetTable("shop", "orders").Table.Id)
			// The fence must refuse the insert. A deletion of the replica during it would leave its outcome unknown.
			c.network.SetInterceptor(announcesDroppedGroup)
			require.NoError(c.t, <-result)
			require.ErrorIs(c.t, c.insertRows(orders, 1, 1, 1), kvclient.ErrStaleSchema)
			c.network.SetInterceptor(nil)
			require.ErrorIs(c.t, c.insertRowsAfterDeletion(orders), kvclient.ErrStaleSchema)
			require.Equal(c.t, name == "drop database", <-databaseCreation == nil)
			switch err := <-tableCreation; name {
			case "truncate":
				require.True(c.t, sqlerror.HasCode(err, sqlerror.TableExists), "%v", err)
			case "drop database": // Both creations have waited, in any order.
				require.True(c.t, err == nil || sqlerror.HasCode(err, sqlerror.UnknownDatabase), "%v", err)
			default:
				require.NoError(c.t, err)
			}
		})
	}
}

// holdPreparedCommit returns once transaction is prepared, and keeps it from its commit point until finishCommit.
func (c *testCluster) holdPreparedCommit(transaction *txn.Transaction) (finishCommit func() error) {
	isHolding, release := c.holdWrites(func(request *protocol.WriteRequest) bool {
		return request.GetStep().GetAction() == protocol.TransactionStep_COMMIT
	})
	commit := make(chan error, 1)
	go func() { commit <- transaction.Commit(c.ctx) }()
	c.waitUntil("the transaction is prepared", isHolding)
	return func() error {
		release()
		return <-commit
	}
}

func TestFenceDecidesPreparedTransactions(t *testing.T) {
	accesses := map[string]func(*testCluster, *txn.Transaction, *rowcodec.Schema) error{
		"write": func(c *testCluster, transaction *txn.Transaction, schema *rowcodec.Schema) error {
			_, err := transaction.Mutate(c.ctx, c.newMutation(kvclient.Insert, schema, 1, 7))
			return err
		},
		"read": func(c *testCluster, transaction *txn.Transaction, schema *rowcodec.Schema) error {
			_, err := transaction.Get(c.ctx, schema, c.newMutation(kvclient.Insert, schema, 1, 7).Key)
			return err
		},
		"scan": func(c *testCluster, transaction *txn.Transaction, schema *rowcodec.Schema) error {
			_, err := transaction.Count(c.ctx, scan.Scan{Schema: schema, Range: schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})})
			return err
		},
	}
	for changeName, newChange := range fencingChanges {
		for accessName, access := range accesses {
			runClusterSubtest(t, accessName+" beside "+changeName, func(c *testCluster) {
				orders, archive := c.createTable("orders", "", 2), c.createArchive()
				transaction := c.rows.Begin()
				_, err := transaction.Mutate(c.ctx, c.newMutation(kvclient.Insert, archive, 1, 7))
				require.NoError(c.t, err)
				require.NoError(c.t, access(c, transaction, orders))
				finishCommit := c.holdPreparedCommit(transaction)
				require.NoError(c.t, c.changeSchema(newChange(orders.Table.Id)))
				require.Error(c.t, finishCommit(), "the transaction has committed after its table lost its name")
				require.Zero(c.t, c.countRows(archive, archive.Primary))
			})
		}
	}
}

func TestChangesWaitForTheNamesOfARunningFence(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 1), c.createArchive()
		c.loseWrites(func(request *protocol.WriteRequest) bool {
			return hashvector.GetGroupID(request.Key) == archive.Table.GroupId
		})
		rename := c.startChange(newRenameTable(archive.Table.Id, "renamed"))
		conflicts := []<-chan error{
			c.startChange(newCreateTable("RENAMED", "", 1)),
			c.startChange(newRenameTable(orders.Table.Id, "renamed")),
			c.startChange(newCreateIndex(archive.Table.Id, &protocol.Index{Name: "by_amount", ColumnIds: []uint32{3}})),
			c.startChange(newDropTable(archive.Table.Id)),
			c.startChange(newDropDatabase("shop")),
		}
		c.createTable("unrelated", "", 1)
		require.NoError(c.t, c.insertRows(orders, 1, 0, 1))
		for index, conflict := range conflicts {
			require.Empty(c.t, conflict, "change %d has returned", index)
		}
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-rename)
		for _, conflict := range conflicts {
			c.t.Log("result, which depends on the order of the changes:", <-conflict)
		}
		c.assertKeyCount(0)
	})
}

func TestRefusedRenameLeavesTheTableUsable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.createTable("items", "", 1)
		require.True(c.t, sqlerror.HasCode(c.changeSchema(newRenameTable(orders.Table.Id, "items")), sqlerror.TableExists))
		require.NoError(c.t, c.insertRows(orders, 1, 0, 1))
	})
}

func TestRenameSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders0", "", 2)
		c.fillTable(orders)
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			name := fmt.Sprintf("orders%d", step)
			return func() error { return c.changeSchema(newRenameTable(orders.Table.Id, name)) }, func() {
				require.ErrorIs(c.t, c.insertRows(orders, 100, 0, 1), kvclient.ErrStaleSchema)
				orders = c.getTable(name)
				require.Equal(c.t, sellerCount*ordersPerSeller, c.countRows(orders, orders.Primary))
			}
		})
	})
}

func TestDropOfSeveralTablesIsAtomicAcrossAFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		schemas := []*rowcodec.Schema{c.createNullableOrders(), c.createTable("items", "", 1)}
		drop := &protocol.DropTables{}
		for _, schema := range schemas {
			require.NoError(c.t, c.insertRows(schema, 1, 0, 2))
			drop.Tables = append(drop.Tables, &protocol.RenameTable{TableId: schema.Table.Id, Database: "shop", Name: schema.Table.Name})
		}
		_, release := c.holdWrites(func(request *protocol.WriteRequest) bool { return request.GetDropTableId() == schemas[1].Table.Id })
		result := c.startChange(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTables{DropTables: drop}})
		c.requireWaitingJob()
		require.Len(c.t, c.watcher.Get().ListTables("shop"), 2)
		release()
		require.NoError(c.t, <-result)
		require.Empty(c.t, c.watcher.Get().ListTables("shop"))
	})
}

func TestDropGivesUpAPartitionOnlyAfterForget(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 2)
		c.stores[0].kill()
		c.stores[1].kill()
		result := c.startChange(newDropTable(orders.Table.Id))
		for _, node := range c.stores[:2] {
			c.requireWaitingJob()
			require.Empty(c.t, result, "the statement has returned")
			c.forgetStore(node)
		}
		require.NoError(c.t, <-result)
		require.Zero(c.t, c.getStatus().PartitionCount)
	})
}

func TestDropEndsACreationWithoutAQuorum(t *testing.T) {
	for _, isForgotten := range []bool{false, true} {
		runClusterSubtest(t, fmt.Sprint("forgotten ", isForgotten), func(c *testCluster) {
			// This shows that the leader has heard from all stores.
			require.NoError(c.t, c.changeSchema(newDropTable(c.createTable("first", "", 1).Table.Id)))
			c.stores[0].kill()
			c.stores[1].kill()
			creation := c.startChange(newCreateTable("orders", "", 2))
			drop := c.startChange(newDropTable(c.getTable("orders").Table.Id))
			c.restartLeader()
			time.Sleep(outageDuration)
			for _, node := range c.stores[:2] {
				if isForgotten {
					c.forgetStore(node)
				} else {
					c.startStore(node)
				}
			}
			require.NoError(c.t, <-drop)
			c.t.Log("result of the creation:", <-creation)
			require.Zero(c.t, c.getStatus().PartitionCount)
		})
	}
}

func TestCreationSucceedsIfItsTableIsDroppedMeanwhile(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newDropTable(c.createTable("first", "", 1).Table.Id)))
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			return frame.Method == protocol.MethodAdmin && frame.To == c.stores[0].name
		})
		creation := c.startChange(newCreateTable("orders", "", 1))
		drop := c.startChange(newDropTable(c.getTable("orders").Table.Id))
		c.waitUntil("the creation returns", func() bool { return len(creation) > 0 })
		require.NoError(c.t, <-creation)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-drop)
	})
}

func TestChangesOntoANameWaitForItsDrop(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		archive := c.createArchive()
		nameCheck := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CheckFreeName{
			CheckFreeName: &protocol.RenameTable{Database: "shop", Name: "orders"},
		}}
		require.True(c.t, sqlerror.HasCode(c.changeSchema(nameCheck), sqlerror.TableExists))
		altered := c.createTable("drafts", "", 1).Table.CloneVT()
		altered.Name = "orders"
		for _, change := range []*protocol.ChangeSchemaRequest{newRenameTable(archive.Table.Id, "orders"), newAlterTable(altered), nameCheck} {
			orders := c.getTable("orders")
			c.loseWrites(func(request *protocol.WriteRequest) bool { return len(request.Mutations) == 0 })
			drop, result := c.startChange(newDropTable(orders.Table.Id)), c.startChange(change)
			require.Empty(c.t, result, "the change has not waited")
			c.network.SetInterceptor(nil)
			require.NoError(c.t, <-drop)
			require.NoError(c.t, <-result)
		}
	})
}

func TestTruncateReportsALostPartition(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 2)
		c.stores[0].kill()
		c.stores[1].kill()
		result := c.startChange(newTruncateTable(orders.Table.Id))
		time.Sleep(outageDuration)
		c.forgetStore(c.stores[0])
		c.forgetStore(c.stores[1])
		require.ErrorContains(c.t, <-result, "the table stays unavailable")
		require.NoError(c.t, c.changeSchema(newDropTable(c.getTable("orders").Table.Id)))
		require.Zero(c.t, c.getStatus().PartitionCount)
	})
}

func (c *testCluster) forgetStore(node *testNode) {
	require.NoError(c.t, c.client.ChangeStore(c.ctx, node.address, protocol.StoreAction_STORE_ACTION_FORCE_FORGET))
}

func TestUnfinishedUniqueIndexDeletesAndSkipsNoRow(t *testing.T) {
	for name, index := range map[string]*protocol.Index{
		"local":  {Name: "by_amount", ColumnIds: []uint32{1, 3}, Unique: true},
		"global": {Name: "by_amount", ColumnIds: []uint32{3}, Unique: true, Global: &protocol.GlobalIndex{}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				request := newCreateTable("orders", "", 1)
				request.GetCreateTable().Table.PartitionColumnIds = []uint32{1}
				require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
				require.NoError(c.t, c.changeSchema(request))
				require.NoError(c.t, c.insertRows(c.getTable("orders"), 1, 0, 2)) // Duplicates, for which the build fails.
				c.network.SetInterceptor(func(frame simnet.Frame) bool {
					return frame.Method == protocol.MethodWrite && strings.HasPrefix(frame.From, "controller")
				})
				result := c.startChange(newCreateIndex(c.getTable("orders").Table.Id, index))
				orders := c.getTable("orders")
				_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Insert, orders, 10, 99))
				require.NoError(c.t, err)
				for _, kind := range []protocol.MutationKind{kvclient.Replace, kvclient.InsertIgnore, kvclient.Upsert, kvclient.Insert} {
					transaction := c.rows.Begin()
					for _, executor := range []txn.Executor{c.rows, transaction} {
						_, err = executor.Mutate(c.ctx, c.newMutation(kind, orders, 11, 99))
						require.True(c.t, sqlerror.HasCode(err, sqlerror.Retryable), "%v: %v", kind, err)
					}
					transaction.Rollback()
				}
				_, err = c.rows.Mutate(c.ctx, c.newMutation(kvclient.Replace, orders, 10, 99))
				require.NoError(c.t, err, "a row is no duplicate of itself")
				c.network.SetInterceptor(nil)
				require.True(c.t, sqlerror.HasCode(<-result, sqlerror.DuplicateKey))
				c.assertKeyCount(3)
			})
		})
	}
}
