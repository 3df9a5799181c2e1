package changefeed

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// The segment that records a clock jump has no transaction.
func TestConsumerPassesClockJump(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	start := f.insertInSegments(1)[1]
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	control := controlclient.New(pool, f.ListAddresses(cluster.RoleController))
	require.NoError(t, control.DiscoverCluster(t.Context()))
	pool.GetClock().Raise(hlc.FromTime(time.Now().Add(time.Hour)))
	clustertest.WaitUntil(t, waitTimeout, func() error {
		status, err := control.GetFeedStatus(t.Context())
		if err == nil && status.Record.Position.ClockJumpEnd == 0 {
			err = errors.New("the archive lacks the clock jump")
		}
		return err
	})
	afterJump := f.insertInSegments(1)[0]
	require.Equal(t, start.gtids, afterJump.gtids)
	require.NotEqual(t, start.file, afterJump.file)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for _, position := range []binlogStatus{start, afterJump} {
		for _, usesGTIDs := range []bool{false, true} {
			syncer := f.newSyncer(0, "root")
			streamer, err := startSync(syncer, position, usesGTIDs)
			var event *replication.BinlogEvent
			for err == nil && (event == nil || event.Header.EventType != replication.WRITE_ROWS_EVENTv2) {
				event, err = streamer.GetEvent(ctx)
			}
			syncer.Close()
			require.NoError(t, err)
			require.EqualValues(t, 2, event.Event.(*replication.RowsEvent).Rows[0][0])
		}
	}
}
