package controller

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestActivityOf1200Routers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routerCount, shapeCount = 1200, 60
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		relay := &killRelay{startTime: time.Now()}
		for prefix := uint32(1); prefix <= routerCount; prefix++ {
			go func() {
				for {
					response, err := relay.waitForRequest(ctx, &protocol.PollKillsRequest{RouterNonce: uint64(prefix), Prefix: prefix})
					if err != nil || prefix == 1 { // The first router stops after its claim.
						return
					}
					if request := response.ActivityRequest; request != nil {
						answer := &protocol.Activity{RequestId: request.RequestId, ConnectionPrefix: prefix}
						for index := range uint64(shapeCount) {
							answer.Statements = append(answer.Statements, &protocol.StatementSummary{Shape: strconv.FormatUint(index, 10), Count: 1, TotalMicroseconds: index})
						}
						answer.Compact(int(request.RowLimit))
						for range 2 {
							_, _ = relay.receiveActivity(ctx, answer) // It never fails.
						}
					}
				}
			}()
		}
		total, err := relay.collectActivity(ctx, &protocol.ActivityRequest{})
		require.NoError(t, err)
		require.Equal(t, "1 of 1200 routers did not answer", total.DescribeGaps())
		var count uint64
		for _, summary := range total.Statements {
			count += summary.Count
		}
		require.EqualValues(t, (routerCount-1)*shapeCount, count)
		require.Len(t, total.Statements, collectedRowCount/routerCount+1)
	})
}
