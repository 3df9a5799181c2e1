package statemachine

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxUpdateTimeLead is how far an ON UPDATE value may follow commit timestamps beyond the leader's wall clock.
const maxUpdateTimeLead = 250 * time.Millisecond

// setUpdateTimeLimit gives the evaluators the latest time that the router, the leader or its peers have seen.
// An entry without a timestamp gets none, because stores of cluster version 3 apply it too.
func (a *Applier) setUpdateTimeLimit(request *protocol.WriteRequest) {
	var limit time.Time
	if a.Timestamp != 0 {
		limit = time.Unix(0, max(request.IssuedAt, min(int64(a.Timestamp), a.current.timestamp+int64(maxUpdateTimeLead))))
	}
	a.expressions.UpdateTimeLimit = limit
	a.evaluator.SetUpdateTimeLimit(limit)
}
