package changefeed

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// partJoiner joins the parts of the transactions of an orderLoad, as a consumer of several streams would.
type partJoiner struct {
	mu         sync.Mutex
	incomplete map[string]*transactionSummary // By their comments.
	orderCount int
}

func (j *partJoiner) addPart(comment string, part transactionSummary) error {
	if part.rowCounts["items"] != itemCount*part.rowCounts["orders"] {
		return fmt.Errorf("it has the rows %v, expected an order with all its items, or neither", part.rowCounts)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if comment != "" {
		if earlier := j.incomplete[comment]; earlier != nil {
			for name, count := range earlier.rowCounts {
				part.rowCounts[name] += count
			}
			part.balanceChange, part.partCount = part.balanceChange+earlier.balanceChange, earlier.partCount
		}
		if part.partCount++; !strings.HasSuffix(comment, fmt.Sprintf(" parts=%d */", part.partCount)) {
			j.incomplete[comment] = &part
			return nil
		}
		delete(j.incomplete, comment)
	}
	if part.isWholeOrder() {
		j.orderCount++
	} else if comment != "" || part.rowCounts["orders"] > 0 || part.rowCounts["accounts"] > 1 || part.balanceChange != 0 {
		return fmt.Errorf("its parts have %+v, expected one whole order", part)
	}
	return nil
}

// createStreamAccounts returns their names.
func (f *fixture) createStreamAccounts(streamCount int) (users []string) {
	for index := range streamCount {
		users = append(users, fmt.Sprintf("feed_stream%d", index+1))
		f.Execute(f.db, "CREATE USER "+users[index], "GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO "+users[index])
	}
	return users
}

func TestStreamsTogetherEqualClusterAfterFaults(t *testing.T) {
	t.Parallel()
	const streamCount = 3
	f, r := startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 4, RouterCount: 2, ArchiveStreamCount: streamCount}), startReplica(t)
	users, joiner := f.createStreamAccounts(streamCount+1), &partJoiner{incomplete: map[string]*transactionSummary{}}
	f.createShop()
	r.user = users[1]
	r.follow(f, 1, "SOURCE_AUTO_POSITION=1")
	load := f.startLoad()
	var consumers []*shopConsumer
	var running errgroup.Group
	var isStopped atomic.Bool
	for _, user := range users[:streamCount] {
		consumer := newShopConsumer()
		consumer.user, consumer.joiner, consumers = user, joiner, append(consumers, consumer)
		running.Go(func() error { return consumer.consume(t.Context(), f, isStopped.Load) })
	}
	for _, node := range []*cluster.Node{f.Stores[0], f.Collectors[0], f.Routers[1]} {
		node.Kill()
		load.waitForCommits(t, 50)
		f.Restart(node)
	}
	f.reshapePartitions("orders")
	isStopped.Store(true)
	require.NoError(t, running.Wait())

	consumeUntil := func(status binlogStatus) {
		for index, gtids := range strings.Split(status.gtids, ",") {
			require.NoError(t, consumers[index].consumeUntil(f, binlogStatus{gtids: gtids}))
		}
		require.Empty(t, joiner.incomplete)
	}
	snapshot := f.OpenDatabase(0, "shop")
	snapshot.SetMaxOpenConns(1)
	f.Execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	consumeUntil(f.readStatus(snapshot))
	require.Equal(t, listRows(t, snapshot, "SELECT COUNT(*) FROM orders"), []string{fmt.Sprint(joiner.orderCount)})

	load.stop()
	status := f.readStatus(f.db)
	consumeUntil(status)
	r.waitForGTIDs(consumers[1].position.gtids)
	for name := range consumers[0].tables {
		var rows []string
		for _, consumer := range consumers {
			require.NotEmpty(t, consumer.tables[name])
			rows = slices.AppendSeq(rows, maps.Values(consumer.tables[name]))
		}
		require.Equal(t, listRows(t, f.db, "SELECT * FROM "+name), slices.Sorted(slices.Values(rows)), name)
		require.Equal(t, slices.Sorted(maps.Values(consumers[1].tables[name])), listRows(t, r.DB, "SELECT * FROM shop."+name), name)
	}

	requireRefusal := func(user string, position binlogStatus, usesGTIDs bool, onIdle func(), expectedText string) {
		_, err := f.readUntilError(user, position, usesGTIDs, onIdle)
		require.True(t, isFatalDumpError(err), "%v", err)
		require.ErrorContains(t, err, expectedText)
	}
	own := f.readStatus(testmysql.Open(t, fmt.Sprintf("%s@tcp(%s)/", users[1], f.Routers[0].Address)))
	requireRefusal("root", status, true, nil, "has 3 streams")
	requireRefusal(users[streamCount], status, true, nil, "selects stream 4")
	requireRefusal(users[1], status, false, nil, "has no file")
	requireRefusal(users[1], own, false, func() { f.runSettings("--archive-streams", "2") }, "has ended")
	requireRefusal(users[1], own, true, nil, "another change feed")
}
