package sqlengine

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// requestHook is an action that runs once, before the first request for which isDue is true.
type requestHook struct {
	isDue  func(*protocol.ReadRequest, *protocol.WriteRequest) bool // One argument is nil.
	action func()
}

// hookedNetwork runs hooks in order, and delays all reads and writes meanwhile. Lock renewals on
// other connections continue, so an action must not write a row that the statement has locked.
// It has no datagrams, which would pass the hooks.
type hookedNetwork struct {
	mu    sync.Mutex
	hooks []requestHook
	// onAdvance, unless nil, precedes each request for an AUTO_INCREMENT counter.
	onAdvance func()
}

func (*hookedNetwork) Listen(address string) (net.Listener, error) {
	return transport.TCP{}.Listen(address)
}

func (n *hookedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := transport.TCP{}.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &hookedConnection{Conn: connection, network: n, offset: transport.HandshakeBytes}, nil
}

// replaceHooks returns the number of earlier hooks that have not run.
func (n *hookedNetwork) replaceHooks(hooks ...requestHook) (pendingCount int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pendingCount, n.hooks = len(n.hooks), hooks
	return pendingCount
}

func (n *hookedNetwork) runDueHook(method protocol.Method, payload []byte) {
	read, write := &protocol.ReadRequest{}, &protocol.WriteRequest{}
	switch {
	case method == protocol.MethodRead && read.UnmarshalVT(payload) == nil:
		write = nil
	case method == protocol.MethodWrite && write.UnmarshalVT(payload) == nil:
		read = nil
	case method == protocol.MethodAdvanceSequence && n.onAdvance != nil:
		n.onAdvance()
		return
	default:
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.hooks) > 0 && n.hooks[0].isDue(read, write) {
		n.hooks[0].action()
		n.hooks = n.hooks[1:]
	}
}

type hookedConnection struct {
	net.Conn
	network *hookedNetwork
	sent    []byte
	offset  int // Of the next frame in sent.
}

func (c *hookedConnection) Write(data []byte) (int, error) {
	for c.sent = append(c.sent, data...); len(c.sent) >= c.offset+transport.HeaderBytes; {
		header, start := transport.DecodeHeader(c.sent[c.offset:]), c.offset+transport.HeaderBytes
		end := start + int(header.PayloadBytes)
		if end > len(c.sent) {
			break
		}
		if header.Kind == transport.KindRequest {
			c.network.runDueHook(header.Method, c.sent[start:end])
		}
		c.sent, c.offset = c.sent[end:], 0
	}
	return c.Conn.Write(data)
}

func isWatchPoll(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool {
	return read.GetWatch().GetCursor() != nil
}

// isWrite is false for the steps that end an earlier transaction.
func isWrite(_ *protocol.ReadRequest, write *protocol.WriteRequest) bool {
	return len(write.GetMutations())+len(write.GetRangeChecks()) > 0
}

func isMutation(_ *protocol.ReadRequest, write *protocol.WriteRequest) bool {
	return len(write.GetMutations()) > 0
}

// newRoundHooks runs startAction before the search that follows the start of a watch, and then roundAction
// once in each round of reads, until a range is locked. It covers more rounds than a statement makes.
//
// The size of its last batch identifies a round, so each action must write another number of rows. The order of the
// requests cannot: one that an action delays is also sent to the followers, and those copies can follow any later request.
func newRoundHooks(startAction, roundAction func()) []requestHook {
	const roundCount = 40
	hasWatch, isLocked, isSeenSize := false, false, map[int]bool{}
	isWatchedSearch := func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool {
		hasWatch = hasWatch || read.GetWatch() != nil && !read.Watch.Closes
		return hasWatch && read.GetScan() != nil && read.Watch == nil
	}
	isNewRound := func(read *protocol.ReadRequest, write *protocol.WriteRequest) bool {
		size := 1 + len(read.GetMoreKeys())
		if isLocked = isLocked || isWrite(read, write); isLocked || size == 1 || size == kvclient.MaxKeysPerRead || isSeenSize[size] {
			return false
		}
		isSeenSize[size] = true
		return true
	}
	return append([]requestHook{{isWatchedSearch, startAction}}, slices.Repeat([]requestHook{{isNewRound, roundAction}}, roundCount)...)
}

// The table is too large for a commit to validate a search of it. Each copy has
// read a row that the statement writes, so it precedes the statement.
func TestLargeWriteIsSerializable(t *testing.T) {
	f, network := startFixture(t), &hookedNetwork{}
	other := f.connectToNewDatabase(t, "large")
	other.mustRun("CREATE TABLE logs (seller_id INT, id INT, age INT, PRIMARY KEY (seller_id, id)) PARTITION BY KEY (seller_id, id) PARTITIONS 1")
	other.mustRun("CREATE TABLE numbers (n INT PRIMARY KEY)")
	other.mustRun("INSERT INTO numbers VALUES " + formatList(5000, func(index int) string { return fmt.Sprintf("(%d)", index) }))
	for first := 100; first <= scan.MaxScannedKeys+100; first += 5000 {
		other.mustRun(fmt.Sprintf("INSERT INTO logs SELECT 1, n + %d, 0 FROM numbers", first))
	}
	c := f.connectToEngine(t, f.startEngineWith(t, network, time.Minute), "root")
	c.mustRun("USE large")

	newAction := func(statements ...string) func() {
		return func() {
			for _, statement := range statements {
				if _, err := other.run(statement); err != nil {
					t.Errorf("%s: %v", statement, err)
				}
			}
		}
	}
	formatCopy := func(id int) string {
		return fmt.Sprintf("INSERT INTO logs SELECT 1, %d, -%[1]d FROM logs WHERE seller_id = 1 AND id = 5", id)
	}
	check := func(name, statement, expectedOutput, expectedIDs string, hooks ...requestHook) {
		t.Run(name, func(t *testing.T) {
			other.mustRun("DELETE FROM logs WHERE seller_id = 1 AND id < 100")
			other.mustRun("INSERT INTO logs VALUES (1, 5, -5)")
			network.replaceHooks(hooks...)
			output, _ := c.run(statement)
			require.Equal(t, expectedOutput, output)
			require.Equal(t, "no rows", c.mustRun("SHOW WARNINGS"))
			require.Zero(t, network.replaceHooks(), "hooks have not run")
			ids := other.mustRun("SELECT id FROM logs WHERE seller_id = 1 AND id < 100 AND age < 0 ORDER BY id")
			require.Equal(t, expectedIDs, strings.ReplaceAll(ids, "\n", " "))
		})
	}
	const purge = "DELETE FROM logs WHERE age < 0 LIMIT 5000"
	check("CopyAfterSearch", purge, "affected 2", "no rows", requestHook{isWrite, newAction(formatCopy(6))})
	check("ConditionAtRouter", "UPDATE logs SET age = 0 WHERE SQRT(age + 100) < 10 LIMIT 5000", "affected 3", "no rows",
		requestHook{isWatchPoll, newAction(formatCopy(6), "INSERT INTO logs VALUES (1, 9, 9)")},
		requestHook{isWrite, newAction(formatCopy(7))})
	check("Ordered", "DELETE FROM logs WHERE age < 0 ORDER BY age LIMIT 2", "affected 2", "1 5",
		requestHook{isWatchPoll, newAction(formatCopy(1), formatCopy(6))}, requestHook{isWrite, newAction(formatCopy(7))})
	const claim = "UPDATE logs SET age = 0 WHERE age < 0 AND LAST_INSERT_ID(id) ORDER BY age + 0 LIMIT 1"
	check("ClaimKeepsInsertID", claim, "affected 1, id 5", "1", requestHook{isWrite, newAction(formatCopy(1))})
	check("ClaimReportsCopy", claim, "affected 1, id 7", "5 6", requestHook{isWrite, newAction(formatCopy(7), formatCopy(6))})
	check("CopyReachesLimit", "DELETE FROM logs WHERE age < 0 LIMIT 2", "affected 2", "no rows",
		requestHook{isWatchPoll, newAction(formatCopy(6))})
	check("NoMatch", "DELETE FROM logs WHERE age < -5 LIMIT 5000", "affected 0", "5")

	// The holder of a reported row cannot commit until the statement releases its range locks.
	holder := f.connect(t, 1, "root")
	holder.mustRun("USE large")
	isUnlock := func(_ *protocol.ReadRequest, write *protocol.WriteRequest) bool {
		return write.GetStep().GetAction() == protocol.TransactionStep_RESOLVE_ABORTED
	}
	var commit sync.WaitGroup
	check("ReportedRowIsLocked", purge, "affected 1", "no rows",
		requestHook{isWrite, func() {
			newAction(formatCopy(6))()
			holder.expect("BEGIN", "affected 0")
			holder.expect("UPDATE logs SET age = 6 WHERE seller_id = 1 AND id = 6", "affected 1")
		}},
		requestHook{isUnlock, func() { commit.Go(func() { holder.expect("COMMIT", "affected 0") }) }})
	commit.Wait()

	// Each round that reads the changed rows of seller 2 has all of them change again, until the range is locked.
	for first := 0; first < 12_000; first += 4000 {
		other.mustRun(fmt.Sprintf("INSERT INTO logs SELECT 2, n + %d, 1 FROM numbers WHERE n < 4000", first))
	}
	t.Run("BulkUpdateInEveryRound", func(t *testing.T) {
		other.mustRun("REPLACE INTO logs VALUES (1, 5, -5)")
		const maxUnlockedRoundCount = 4 // Three rounds to catch up, and the one that precedes the lock.
		roundCount := 0
		hooks := newRoundHooks(
			// The watch reports these rows, but the search, which would lock them, finds none.
			newAction("UPDATE logs SET age = -1 WHERE seller_id = 2", "UPDATE logs SET age = 1 WHERE seller_id = 2"),
			func() {
				if roundCount++; roundCount <= maxUnlockedRoundCount+1 {
					newAction(fmt.Sprint("UPDATE logs SET age = IF(age = -1, -2, -1) WHERE seller_id = 2 AND id >= ", roundCount))()
				}
			})
		network.replaceHooks(hooks...)
		output, err := c.run("DELETE FROM logs WHERE age < 0 ORDER BY age + 0 LIMIT 1") // An expression does not narrow the watch.
		require.Less(t, network.replaceHooks(), len(hooks), "no hook has run")
		require.LessOrEqual(t, roundCount, maxUnlockedRoundCount, "rounds without the range lock")
		require.NoError(t, err)
		require.Equal(t, "affected 1", output)
		require.Equal(t, "no rows", other.mustRun("SELECT id FROM logs WHERE seller_id = 1 AND id = 5"))
	})
	t.Run("BulkUpdateOfLaterRowsIsNotRead", func(t *testing.T) {
		other.mustRun("REPLACE INTO logs VALUES (1, 5, -5)")
		other.mustRun("UPDATE logs SET age = 1 WHERE seller_id = 2") // The search locks no such row.
		isBatchRead := func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool { return len(read.GetMoreKeys()) > 0 }
		network.replaceHooks(
			requestHook{isWrite, newAction("UPDATE logs SET age = -1 WHERE seller_id = 2", formatCopy(7))},
			requestHook{isBatchRead, func() {}})
		output, err := c.run("DELETE FROM logs WHERE age < 0 ORDER BY age LIMIT 1")
		require.Equal(t, 1, network.replaceHooks(), "the statement read the updated rows under its range lock")
		require.NoError(t, err)
		require.Equal(t, "affected 1", output)
		require.Equal(t, "5", other.mustRun("SELECT id FROM logs WHERE seller_id = 1 AND id IN (5, 7)"))
	})
	other.mustRun("DELETE FROM logs WHERE seller_id = 2")

	// The copy waits for the range locks, and then aborts the attempt.
	check("BlockedWriterAborts", purge, "affected 2", "no rows", requestHook{isMutation, newAction(formatCopy(6))})
	check("SplitLosesWatch", purge, "affected 4", "no rows",
		requestHook{isWatchPoll, newAction(formatCopy(6), "ALTER TABLE logs SPLIT INTO PARTITIONS 2 BY HOT VALUE (1)")},
		requestHook{isWrite, newAction(formatCopy(7), formatCopy(8))})
}
