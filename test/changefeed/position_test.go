package changefeed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// Each commit has a timestamp far above the wall time, and above the clock of the router that reports the position.
func TestPositionHasCommitsOfOtherRouters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, RouterCount: 2})
	f.Execute(f.db, "CREATE TABLE orders (id INT PRIMARY KEY)")
	other := f.OpenDatabase(1, "shop")
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	control := controlclient.New(pool, f.ListAddresses(cluster.RoleController))
	require.NoError(t, control.DiscoverCluster(t.Context()))
	pool.GetClock().Raise(hlc.FromTime(time.Now().Add(time.Hour)))
	_, err := control.GetFeedStatus(t.Context())
	require.NoError(t, err)
	initialCount := countTransactions(f.readStatus(f.db))
	for count := 1; count <= 10; count++ {
		f.Execute(f.db, fmt.Sprintf("INSERT INTO orders VALUES (%d)", count))
		require.Equal(t, initialCount+count, countTransactions(binlogStatus{gtids: listRows(t, other, "SELECT @@gtid_executed")[0]}))
	}
}
