package changefeed

import (
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// A MySQL replica starts from a dump under load, and go-mysql from the first transaction.
func TestConsumersEqualClusterAfterFaults(t *testing.T) {
	t.Parallel()
	f, r := startFixture(t, cluster.Options{StoreCount: 4, RouterCount: 2}), startReplica(t)
	_, err := f.AddCollector()
	require.NoError(t, err)
	f.createShop()
	load, consumer := f.startLoad(), newShopConsumer()
	var isStopped atomic.Bool
	consumed := make(chan error, 1)
	go func() { consumed <- consumer.consume(t.Context(), f, isStopped.Load) }()
	load.waitForCommits(t, 100)

	host, port := f.getHostAndPort(0)
	dump := runClient(t, "mysqldump", nil, "--host", host, "--port", port, "--single-transaction", "--source-data=2", "--databases", "shop")
	position := regexp.MustCompile(`(?m)^-- CHANGE \w+ (?:SOURCE )?TO \w+_LOG_FILE=('.+'), \w+_LOG_POS=(\d+);`).FindSubmatch(dump)
	require.NotNil(t, position, "%.2000s", dump)
	runClient(t, "mysql", dump, "--socket", r.socket)
	r.follow(f, 1, fmt.Sprintf("SOURCE_LOG_FILE=%s, SOURCE_LOG_POS=%s", position[1], position[2]))

	leader, err := f.FindControllerLeader(t.Context())
	require.NoError(t, err)
	for index, node := range []*cluster.Node{f.Stores[0], f.Collectors[0], leader, f.Routers[1], f.Collectors[1], f.Stores[2]} {
		node.Kill()
		load.waitForCommits(t, 100)
		f.readStatus(f.db) // The feed continues without the node.
		if f.Restart(node); index%3 == 0 {
			f.reshapePartitions([]string{"orders", "accounts"}[index/3])
		}
	}
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	load.waitForCommits(t, 50)
	f.Restart(f.ListNodes()...)
	load.waitForCommits(t, 50)
	load.stop()
	isStopped.Store(true)
	require.NoError(t, <-consumed)

	status := f.readStatus(f.db)
	require.NoError(t, consumer.consumeUntil(f, status))
	consumer.requireEqualTables(t, f)
	require.GreaterOrEqual(t, int64(consumer.orderCount), load.committedCount.Load())
	r.waitForGTIDs(status.gtids)
	require.Equal(t, []string{status.gtids}, listRows(t, r.DB, "SELECT @@gtid_executed"))
	r.requireEqualTables(f)
	t.Logf("%d orders, %d connections", consumer.orderCount, consumer.resumeCount)
}
