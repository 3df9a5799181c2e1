package txn

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The requests are small, but the store needs applyDuration to read the rows that they name.
func TestTimeoutCoversStoredRowsThatCommitMayRead(t *testing.T) {
	const applyDuration = 3 * kvclient.DefaultTimeout
	for _, test := range []struct {
		kind       protocol.MutationKind
		rowCount   int64
		isExtended bool
	}{{kvclient.InsertIgnore, 800, true}, {kvclient.Delete, 800, true}, {kvclient.InsertIgnore, 10, false}, {kvclient.Insert, 800, false}} {
		runScriptedPartition(t, func(t *testing.T, p *scriptedPartition) {
			var replies sync.WaitGroup
			defer replies.Wait()
			appliedAt := time.Now().Add(applyDuration)
			p.leader.Handle(protocol.MethodWrite, func(call transport.Call) {
				replies.Go(func() {
					time.Sleep(time.Until(appliedAt))
					call.Reply(&protocol.WriteResponse{})
				})
			})
			if _, err := p.client.Mutate(t.Context(), plainTable.buildMutations(test.kind, test.rowCount)...); test.isExtended {
				require.NoError(t, err, test)
			} else {
				expectCode(t, err, sqlerror.OutcomeUnknown)
			}
		})
	}
}
