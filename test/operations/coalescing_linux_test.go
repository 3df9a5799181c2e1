package operations_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestWakeUpsAreCoalescedOnlyForOpenLoopClients(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleStore, cluster.RoleRouter} {
		t.Run(string(role), func(t *testing.T) { checkCoalescing(t, role) })
	}
}

func checkCoalescing(t *testing.T, role cluster.Role) {
	const clientCount, thinkTime = 64, 30 * time.Millisecond
	c := clustertest.Start(t, cluster.Options{
		ControllerCount: 1, ExtraArguments: map[cluster.Role][]string{role: {"--max-poll-interval", "5ms"}},
	})
	pattern := regexp.MustCompile(`(?m)^hotsplit_cpu_coalescing_seconds_total (\S+)`)
	hasCoalesced := func(minSeconds float64) bool {
		return slices.ContainsFunc(c.ListNodes(), func(node *cluster.Node) bool {
			if node.Role != role {
				return false
			}
			response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
			require.NoError(t, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			seconds, err := strconv.ParseFloat(string(pattern.FindSubmatch(metrics)[1]), 64)
			require.NoError(t, err)
			return seconds > minSeconds
		})
	}
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "CREATE TABLE counters (id INT PRIMARY KEY, value INT)")
	for id := range clientCount {
		c.Execute(db, fmt.Sprintf("INSERT INTO counters VALUES (%d, 0)", id))
	}
	for range 500 {
		require.NoError(t, db.QueryRow("SELECT value FROM counters WHERE id = 0").Scan(new(int)))
	}
	require.False(t, hasCoalesced(0), "a node delayed a closed-loop client")

	clients, ctx := errgroup.WithContext(t.Context())
	stop := make(chan struct{})
	for id := range clientCount {
		connection, err := db.Conn(ctx)
		require.NoError(t, err)
		clients.Go(func() error {
			defer connection.Close()
			for expected := 1; ; expected++ {
				if _, err := connection.ExecContext(ctx, fmt.Sprintf("UPDATE counters SET value = %d WHERE id = %d", expected, id)); err != nil {
					return err
				}
				var value int
				if err := connection.QueryRowContext(ctx, fmt.Sprintf("SELECT value FROM counters WHERE id = %d", id)).Scan(&value); err != nil {
					return err
				} else if value != expected {
					return fmt.Errorf("row %d has the value %d, expected %d", id, value, expected)
				}
				select {
				case <-stop:
					return nil
				case <-time.After(thinkTime):
				}
			}
		})
	}
	for deadline := time.Now().Add(time.Minute); !hasCoalesced(0.1) && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	close(stop)
	require.NoError(t, clients.Wait())
	require.True(t, hasCoalesced(0.1), "no node coalesced the requests of %d clients", clientCount)
}
