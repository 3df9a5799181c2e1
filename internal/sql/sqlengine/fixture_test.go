package sqlengine

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const testSpillBytes = 32 << 20

// testStatementMemoryBytes is small, so that tests reach the limit quickly.
const testStatementMemoryBytes = 4 << 20

// fixture is a cluster of real processes and two engines in the test's process.
type fixture struct {
	processes    *clustertest.Cluster
	engines      [2]*Engine
	memory       *memorybudget.Budget
	connectionID atomic.Uint32
	maxVersion   clusterversion.Version
}

func startFixture(t *testing.T) *fixture { return startFixtureAt(t, clusterversion.Latest) }

// startFixtureAt returns a fixture whose engines read and write as at cluster version maxVersion.
func startFixtureAt(t *testing.T, maxVersion clusterversion.Version) *fixture {
	processes := clustertest.Start(t, cluster.Options{StoreCount: 3, RouterCount: 1, ControllerCount: 1, DisableAutoSplit: new(true)})
	f := &fixture{processes: processes, maxVersion: maxVersion, memory: memorybudget.New(1 << 30)}
	for index := range f.engines {
		f.engines[index] = f.startEngine(t)
	}
	return f
}

func (f *fixture) startEngine(t *testing.T) *Engine { return f.startEngineWith(t, transport.TCP{}, 0) }

// startEngineWith takes the kvclient.Config.Timeout.
func (f *fixture) startEngineWith(t *testing.T, network transport.Network, timeout time.Duration) *Engine {
	return f.startEngineOnPool(t, transport.NewPool(network), timeout, func(*catalog.Snapshot) {})
}

// startEngineOnPool calls onCatalog before the engine gets each catalog, and closes pool.
func (f *fixture) startEngineOnPool(t *testing.T, pool *transport.Pool, timeout time.Duration, onCatalog func(*catalog.Snapshot)) *Engine {
	return f.startEngineWithConfig(t, kvclient.Config{Pool: pool, Timeout: timeout}, onCatalog)
}

// startEngineOnClock takes the kvclient.Config.Now.
func (f *fixture) startEngineOnClock(t *testing.T, getNow func() time.Time) *Engine {
	return f.startEngineWithConfig(t, kvclient.Config{Pool: transport.NewPool(transport.TCP{}), Now: getNow}, func(*catalog.Snapshot) {})
}

func (f *fixture) startEngineWithConfig(t *testing.T, config kvclient.Config, onCatalog func(*catalog.Snapshot)) *Engine {
	t.Cleanup(config.Pool.Close)
	controller := controlclient.New(config.Pool, []string{f.processes.Controllers[0].Address})
	config.Directory = controller
	kv := txn.NewClient(config)
	t.Cleanup(kv.Close)
	watcher, err := controller.StartWatcher(t.Context(), controlclient.WatcherConfig{
		OnRoutes: kv.UpdateRoutes,
		OnCatalog: func(snapshot *catalog.Snapshot) {
			onCatalog(snapshot)
			if f.maxVersion != 0 && f.maxVersion < clusterversion.Latest {
				snapshot = new(*snapshot)
				snapshot.Catalog = snapshot.Catalog.CloneVT()
				snapshot.Catalog.ClusterVersion = uint32(f.maxVersion)
			}
			kv.UpdateClusterVersion(snapshot)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(watcher.Close)
	kv.Config.RefreshCatalog = watcher.Refresh
	engine, err := New(t.Context(), Config{KV: kv, Controller: controller, Watcher: watcher, StatementMemoryBytes: testStatementMemoryBytes, SpillQuota: spill.NewQuota(testSpillBytes)})
	if err != nil {
		t.Fatal(err)
	}
	return engine
}

// client is a session that reports outcomes as text.
type client struct {
	*Session
	t *testing.T
	// fileContent answers LOAD DATA LOCAL.
	fileContent string
}

func (f *fixture) connect(t *testing.T, engineIndex int, user string) *client {
	return f.connectToEngine(t, f.engines[engineIndex], user)
}

func (f *fixture) connectToEngine(t *testing.T, engine *Engine, user string) *client {
	c := &client{t: t}
	if _, found := engine.GetCredential(user, "127.0.0.1"); !found {
		t.Fatalf("user %q has no account", user)
	}
	session, err := engine.NewSession(SessionOptions{
		ConnectionID: f.connectionID.Add(1), User: user, Host: "127.0.0.1", Memory: f.memory.NewAccount(),
		OpenLocalFile: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(c.fileContent)), nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	c.Session = session
	t.Cleanup(c.Close)
	return c
}

// connectToNewDatabase returns a root session whose current database is new.
func (f *fixture) connectToNewDatabase(t *testing.T, database string) *client {
	c := f.connect(t, 0, "root")
	c.mustRun("CREATE DATABASE " + database)
	c.mustRun("USE " + database)
	return c
}

type textSink struct {
	columns []Column
	lines   []string
}

func (s *textSink) WriteColumns(columns []Column) error {
	s.columns = columns
	return nil
}

func (s *textSink) WriteRow(values []rowcodec.Value) error {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = cmp.Or(value.String(), "''")
	}
	if index := slices.IndexFunc(s.columns, func(column Column) bool { return column.Name == "partitions" }); index >= 0 {
		texts[index] = "*" // The ids in EXPLAIN depend on the tables of other tests.
	}
	s.lines = append(s.lines, strings.Join(texts, " | "))
	return nil
}

// run returns the rows, the affected-row count or the error code.
func (c *client) run(statement string, parameters ...rowcodec.Value) (string, error) {
	var sink textSink
	result, err := c.Execute(c.StartStatement(c.t.Context(), time.Now()), statement, parameters, &sink)
	switch {
	case err != nil:
		return fmt.Sprint("error ", sqlerror.From(err).Code), err
	case result.HasRows && len(sink.lines) == 0:
		return "no rows", nil
	case result.HasRows:
		return strings.Join(sink.lines, "\n"), nil
	case result.LastInsertID != 0:
		return fmt.Sprintf("affected %d, id %d", result.AffectedRows, result.LastInsertID), nil
	}
	return fmt.Sprint("affected ", result.AffectedRows), nil
}

func (c *client) mustRun(statement string, parameters ...rowcodec.Value) string {
	c.t.Helper()
	output, err := c.run(statement, parameters...)
	if err != nil {
		c.t.Fatalf("%.200s: %s: %v", statement, output, err)
	}
	return output
}

func (c *client) expect(statement, expected string, parameters ...rowcodec.Value) {
	c.t.Helper()
	if actual, err := c.run(statement, parameters...); actual != expected {
		c.t.Errorf("%.200s\nactual (error %v):\n%s\nexpected:\n%s", statement, err, actual, expected)
	}
}
