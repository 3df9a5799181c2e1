package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// TestUpsertIsRetriedAfterDeleteOfDuplicate commits a delete after the upsert has detected the duplicate, and before it searches for that row.
func TestUpsertIsRetriedAfterDeleteOfDuplicate(t *testing.T) {
	f, network := startFixture(t), &hookedNetwork{}
	other := f.connectToNewDatabase(t, "carts")
	other.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT, buyer_id INT, sku INT, quantity INT, PRIMARY KEY (buyer_id, id), KEY (id), UNIQUE (buyer_id, sku))")
	c := f.connectToEngine(t, f.startEngineWith(t, network, time.Minute), "root")
	other.mustRun("INSERT INTO t VALUES (-1, 1, 1, 10)")
	isScan := func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool { return read.GetScan() != nil }
	network.replaceHooks(requestHook{isScan, func() { other.expect("DELETE FROM t WHERE buyer_id = 1 AND id = -1", "affected 1") }})
	c.expect("INSERT INTO carts.t VALUES (7, 1, 1, 1) ON DUPLICATE KEY UPDATE quantity = quantity + 1, id = LAST_INSERT_ID(id)", "affected 1, id 7")
	require.Zero(t, network.replaceHooks(), "the delete has not run")
	other.expect("SELECT id, quantity FROM t", "7 | 1")
}
