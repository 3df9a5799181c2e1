package operations_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// counter is a row that only one connection increments.
type counter struct {
	name                            string
	acknowledgedCount, unknownCount int
}

// counterLoad runs point statements, which the router suspends while they wait for a store.
type counterLoad struct {
	t                    *testing.T
	address              string
	isStopped, isRevoked atomic.Bool
	readCount            atomic.Int64
	latestConnectionID   atomic.Uint32
}

type commandKind int

const (
	kindOther commandKind = iota
	kindIncrement
	kindBufferedIncrement
	kindCommit
	kindRead
	kindRestrictedRead
)

// runConnection increments a new counter until the connection ends. It returns nil if no row was acknowledged.
func (l *counterLoad) runConnection(tlsConfig *tls.Config) *counter {
	socket, err := net.Dial("tcp", l.address)
	if err != nil {
		return nil
	}
	defer socket.Close()
	c, row := &pipelineConnection{Conn: socket}, &counter{name: fmt.Sprintf("%x", rand.Uint64())}
	if c.logIn("app", tlsConfig) != nil || c.prepareStatement("UPDATE shop.counters SET n = n + 1 WHERE name = ?") != nil ||
		c.sendCommands(encodeQuery(fmt.Sprintf("INSERT INTO shop.counters (name, owner, n) VALUES ('%s', '%[1]s', 0)", row.name))) != nil {
		return nil
	}
	if _, err := c.readResponse(); err != nil {
		return nil
	}
	for err == nil {
		l.latestConnectionID.Store(c.id)
		err = l.runPipeline(c, row)
	}
	assert.NotErrorIs(l.t, err, os.ErrDeadlineExceeded)
	return row
}

func buildPipeline(name string) (payloads []string, kinds []commandKind) {
	add := func(kind commandKind, payload string) {
		payloads, kinds = append(payloads, payload), append(kinds, kind)
	}
	where := fmt.Sprintf(" WHERE name = '%s' AND owner = '%[1]s'", name)
	increment := encodeQuery("UPDATE shop.counters SET n = n + 1" + where)
	for range 1 + rand.N(3) {
		switch choice := rand.N(100); {
		case choice < 25:
			add(kindIncrement, increment)
		case choice < 45:
			add(kindIncrement, encodeExecute(name))
		case choice < 60:
			add(kindOther, encodeQuery("BEGIN"))
			add(kindBufferedIncrement, increment)
			add(kindCommit, encodeQuery("COMMIT"))
		case choice < 90:
			add(kindRead, encodeQuery("SELECT n FROM shop.counters"+where))
		case choice < 99:
			add(kindRestrictedRead, encodeQuery("SELECT code FROM shop.restricted WHERE id = 1"))
		default:
			add(kindOther, resetCommand)
		}
	}
	return payloads, kinds
}

// runPipeline checks the responses to a few commands. After an error the connection must be closed.
func (l *counterLoad) runPipeline(c *pipelineConnection, row *counter) error {
	payloads, kinds := buildPipeline(row.name)
	defer func() {
		for _, unanswered := range kinds {
			if unanswered == kindIncrement || unanswered == kindCommit {
				row.unknownCount++
			}
		}
	}()
	isRevoked, isBuffered := l.isRevoked.Load(), false
	if err := c.sendCommands(payloads...); err != nil || l.isStopped.Load() || rand.N(100) == 0 {
		return net.ErrClosed
	}
	for ; len(kinds) > 0; kinds = kinds[1:] {
		value, err := c.readResponse()
		switch kind := kinds[0]; {
		case sqlerror.HasCode(err, sqlerror.Retryable), sqlerror.HasCode(err, sqlerror.UnknownStatement): // A reset closes the statement.
			isBuffered = false
		case kind == kindRestrictedRead && sqlerror.HasCode(err, sqlerror.TableAccessDenied):
		case sqlerror.HasCode(err, sqlerror.ServerShutdown):
			kinds = nil
			return err
		case err != nil:
			if _, isSQLError := errors.AsType[*sqlerror.Error](err); isSQLError {
				assert.True(l.t, sqlerror.HasCode(err, sqlerror.OutcomeUnknown), "command kind %d: %v", kind, err)
			}
			return err
		case kind == kindBufferedIncrement:
			isBuffered = true
		case kind == kindIncrement, kind == kindCommit && isBuffered:
			row.acknowledgedCount++
		case kind == kindRead:
			l.readCount.Add(1)
			if !assert.Equal(l.t, fmt.Sprint(row.acknowledgedCount), value, "counter %s", row.name) {
				return net.ErrClosed
			}
		case kind == kindRestrictedRead:
			assert.False(l.t, isRevoked, "a SELECT sent after REVOKE returned %q", value)
			assert.Equal(l.t, "code", value)
		}
	}
	return nil
}

func (l *counterLoad) waitForProgress() {
	target := l.readCount.Load() + 200
	require.Eventually(l.t, func() bool { return l.readCount.Load() >= target || l.t.Failed() }, 2*time.Minute, 5*time.Millisecond)
}

func TestSuspendedStatementsUnderFaults(t *testing.T) {
	c := startSecureCluster(t)
	execute := func(statements ...string) {
		for _, statement := range statements {
			_, err := c.db.Exec(statement)
			require.NoError(t, err, statement)
		}
	}
	execute("CREATE TABLE shop.counters (name VARCHAR(16) PRIMARY KEY, owner VARCHAR(16), n INT) PARTITION BY KEY (name) PARTITIONS 6",
		"CREATE TABLE shop.restricted (id INT PRIMARY KEY, code VARCHAR(4))", "INSERT INTO shop.restricted VALUES (1, 'code')",
		"CREATE USER app", "GRANT SELECT, INSERT, UPDATE ON shop.counters TO app", "GRANT SELECT ON shop.restricted TO app")

	load := &counterLoad{t: t, address: c.sqlAddress}
	var clients sync.WaitGroup
	stopLoad := func() { load.isStopped.Store(true); clients.Wait() }
	defer stopLoad()
	counters := make([][]*counter, 32)
	for index := range counters {
		clients.Go(func() {
			for !load.isStopped.Load() {
				if row := load.runConnection([]*tls.Config{nil, c.clientTLS}[index%2]); row != nil {
					counters[index] = append(counters[index], row)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	for index, store := range c.stores {
		load.waitForProgress()
		execute(fmt.Sprintf("ALTER TABLE shop.counters ADD COLUMN extra%d INT", index))
		load.waitForProgress()
		// The statements for this store's partitions stay suspended until their attempts time out.
		require.NoError(t, store.Process.Signal(syscall.SIGSTOP))
		for range 8 {
			_, _ = c.db.Exec(fmt.Sprint("KILL ", load.latestConnectionID.Load())) // The connection may have ended.
		}
		if index == 1 {
			require.NoError(t, c.router.Process.Signal(syscall.SIGTERM))
			require.NoError(t, c.router.Wait())
			c.router = startNode(t, c.router.Args[1:]...)
		}
		load.waitForProgress()
		if index == 2 {
			execute("REVOKE SELECT ON shop.restricted FROM app")
			load.isRevoked.Store(true)
		}
		require.NoError(t, store.Process.Signal(syscall.SIGCONT))
	}
	load.waitForProgress()
	// The remaining leader loses its quorum with entries in its log, so their writes are sent twice.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, store := range c.stores[1:] {
			require.NoError(t, store.Process.Signal(signal))
		}
		time.Sleep(time.Second)
	}
	load.waitForProgress()
	stopLoad()

	for _, rows := range counters {
		for _, row := range rows {
			var actual int
			clustertest.WaitUntil(t, time.Minute, func() error {
				return c.db.QueryRow("SELECT n FROM shop.counters WHERE name = ?", row.name).Scan(&actual)
			})
			require.GreaterOrEqual(t, actual, row.acknowledgedCount, "%+v", row)
			require.LessOrEqual(t, actual, row.acknowledgedCount+row.unknownCount, "%+v", row)
		}
	}
}
