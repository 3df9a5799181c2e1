// Package clustertest starts real hotsplit processes for tests.
//
//	c := clustertest.Start(t, cluster.Options{StoreCount: 4, RouterCount: 2})
//	db := c.OpenDatabase(0, "shop")
//	c.Stores[1].Kill()
//	c.Restart(c.Stores[1])
//
// A cluster uses free ports and a temporary directory, and ends with its test.
// A node that exits by itself fails the test.
package clustertest

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	readyTimeout       = 2 * time.Minute
	defaultStoreMemory = 256 << 20
	logTailLineCount   = 30
	maxLoggedNodeCount = 40
)

// Cluster is a running cluster that reports errors to its test.
type Cluster struct {
	*cluster.Cluster
	t testing.TB
}

// ChecksInvariants selects a binary with the build tag "hotsplit_invariants". Set it before the first test starts.
var ChecksInvariants bool

// buildBinary writes .cache/test/hotsplit in the module. The Go tool links only
// if the sources changed, and replaces the file without touching running copies.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("HOTSPLIT_TEST_BINARY"); path != "" {
		return path, nil
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(modulePath)))
	path, tags := filepath.Join(root, ".cache", "test", "hotsplit"), ""
	if ChecksInvariants {
		path, tags = path+"-invariants", "hotsplit_invariants"
	}
	if err := declareSources(root); err != nil {
		return "", err
	}
	unlock, err := lockFile(path + ".lock") // Test packages run in parallel.
	if err != nil {
		return "", err
	}
	defer unlock()
	command := exec.Command("go", "build", "-buildvcs=false", "-tags="+tags, "-o", path, "./cmd/hotsplit")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// declareSources makes the test cache depend on the binary's sources. The cache
// records the files that a test stats, but not those that a subprocess reads.
func declareSources(root string) error {
	statFile := func(path string, _ fs.DirEntry, err error) error {
		if err == nil && !strings.HasSuffix(path, "_test.go") {
			_, err = os.Stat(path)
		}
		return err
	}
	return errors.Join(filepath.WalkDir(filepath.Join(root, "cmd"), statFile),
		filepath.WalkDir(filepath.Join(root, "internal"), statFile), statFile(filepath.Join(root, "go.mod"), nil, nil))
}

func lockFile(path string) (unlock func(), err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		file.Close()
		return nil, err
	}
	return func() { file.Close() }, nil
}

// BuildBinary returns the path of a hotsplit binary built from the current
// sources, or $HOTSPLIT_TEST_BINARY if that is set.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start returns a cluster that serves SQL. Zero options select 3 controllers, 3
// stores of 256 MiB and 1 router.
func Start(t testing.TB, options cluster.Options) *Cluster {
	t.Helper()
	options.Executable = cmp.Or(options.Executable, BuildBinary(t))
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.StoreMemoryBytes == 0 {
		options.StoreMemoryBytes = defaultStoreMemory
	}
	if options.OnExit == nil {
		options.OnExit = func(node *cluster.Node, err error) {
			t.Errorf("%s exited (%v):\n%s", node.Name, err, node.ReadLogTail(4*logTailLineCount))
		}
	}
	started, err := cluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		started.Kill()
		if t.Failed() {
			nodes := started.ListNodes()
			for _, node := range nodes[:min(len(nodes), maxLoggedNodeCount)] {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(logTailLineCount))
			}
		}
	})
	return &Cluster{Cluster: started, t: t}
}

// Restart kills those of nodes that run, starts all and waits until they serve.
func (c *Cluster) Restart(nodes ...*cluster.Node) {
	c.t.Helper()
	cluster.KillNodes(nodes...)
	if err := c.StartNodes(nodes...); err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), readyTimeout)
	defer cancel()
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			c.t.Fatal(err)
		}
	}
}

// FormatDSN returns the go-sql-driver data source name of root on a router.
// Append parameters after a "?".
func (c *Cluster) FormatDSN(routerIndex int, database string) string {
	return fmt.Sprintf("root@tcp(%s)/%s", c.Routers[routerIndex].Address, database)
}

// OpenDatabase returns a connection pool to a router, closed with the test.
// Unless database is empty, it is created if needed and selected.
func (c *Cluster) OpenDatabase(routerIndex int, database string) *sql.DB {
	c.t.Helper()
	if database != "" {
		c.Execute(c.OpenDatabase(routerIndex, ""), "CREATE DATABASE IF NOT EXISTS `"+database+"`")
	}
	config, err := mysql.ParseDSN(c.FormatDSN(routerIndex, database))
	if err != nil {
		c.t.Fatal(err)
	}
	config.Logger = &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		c.t.Fatal(err)
	}
	db := sql.OpenDB(connector)
	c.t.Cleanup(func() { db.Close() })
	return db
}

// Execute runs statements in order and fails the test at the first error.
func (c *Cluster) Execute(db *sql.DB, statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		if _, err := db.ExecContext(c.t.Context(), statement); err != nil {
			c.t.Fatalf("%s: %v", statement, err)
		}
	}
}

// RunCommand runs the hotsplit binary and returns its combined output.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), BuildBinary(t), arguments...).CombinedOutput()
	return string(output), err
}

// WaitUntil calls check until it returns nil, and fails the test with its last
// error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	// Not t.Context(), which has ended in a cleanup function.
	if err := wait.Retry(context.Background(), timeout, 50*time.Millisecond, check); err != nil {
		t.Fatalf("after %s: %v", timeout, err)
	}
}
