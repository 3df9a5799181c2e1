package check

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestFetchChecksumWaitsOnlyForProgress(t *testing.T) {
	const resultDelay, fallbackTimeout, responseDelay = 2 * oldLeaderTimeout, time.Minute, time.Second
	type progress = protocol.ChecksumProgress
	for name, testCase := range map[string]struct {
		progress         *progress
		isAdvancing      bool
		hasOldLeader     bool
		expectedDuration time.Duration
		expectedError    string
		expectedMessage  string
	}{
		"long scan": {
			progress: &progress{State: protocol.ChecksumProgress_COMPUTING}, isAdvancing: true,
			expectedDuration: resultDelay, expectedMessage: `p7: store 1 has scanned \d+ keys`,
		},
		"long lag": {
			progress: &progress{State: protocol.ChecksumProgress_NOT_APPLIED}, isAdvancing: true,
			expectedDuration: resultDelay, expectedMessage: `p7: store 1 has applied log entry \d+ of 9000`,
		},
		"stalled replica": {
			progress:         &progress{State: protocol.ChecksumProgress_NOT_APPLIED, AppliedIndex: 5},
			expectedDuration: responseDelay + minStallTimeout, expectedError: "no progress for 2m0s: store 1 has applied log entry 5 of 9000",
		},
		"failed scan": {
			progress:         &progress{State: protocol.ChecksumProgress_FAILED, Error: "input/output error"},
			expectedDuration: responseDelay, expectedError: "store 1 failed to scan its replica: input/output error",
		},
		"missed entry": {
			progress: &progress{State: protocol.ChecksumProgress_MISSED}, expectedDuration: responseDelay, expectedError: "store 1 has no checksum",
		},
		"old store": {expectedDuration: fallbackTimeout, expectedError: "computed no checksum", expectedMessage: "earlier release"},
		"old leader": {
			progress: &progress{State: protocol.ChecksumProgress_NOT_APPLIED}, isAdvancing: true, hasOldLeader: true,
			expectedDuration: fallbackTimeout, expectedError: "computed no checksum",
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, server, startTime := simnet.New(), transport.NewServer(slog.New(slog.DiscardHandler)), time.Now()
				defer server.Close()
				transport.HandleUnary(server, protocol.MethodAdmin, func(context.Context, *protocol.AdminRequest) (*protocol.AdminResponse, error) {
					time.Sleep(responseDelay)
					if time.Since(startTime) >= resultDelay {
						return &protocol.AdminResponse{Checksum: &protocol.ReplicaChecksum{KeyCount: 3}}, nil
					}
					current := testCase.progress.CloneVT()
					if count := uint64(time.Since(startTime) / responseDelay); testCase.isAdvancing && current.State == protocol.ChecksumProgress_COMPUTING {
						current.ScannedKeyCount = count
					} else if testCase.isAdvancing {
						current.AppliedIndex = count
					}
					return &protocol.AdminResponse{ChecksumProgress: current}, nil
				})
				replica := &protocol.Replica{StoreId: 1, Address: "store:1"}
				listener, err := network.NewHost("store").Listen(replica.Address)
				require.NoError(t, err)
				server.Serve(listener)
				pool := transport.NewPool(network.NewHost("client"))
				defer pool.Close()

				var lastMessage string
				c := &checker{Config: Config{Pool: pool, SettleTimeout: DefaultSettleTimeout, OnWait: func(message string) { lastMessage = message }}}
				request := &protocol.GetChecksum{ChecksumId: 1, EntryIndex: 9000}
				if testCase.hasOldLeader {
					request.EntryIndex = 0
				}
				checksum, err := c.fetchChecksum(t.Context(), &protocol.Descriptor{PartitionId: 7}, replica, request, fallbackTimeout)
				if testCase.expectedError == "" {
					require.NoError(t, err)
					require.EqualValues(t, 3, checksum.KeyCount)
				} else {
					require.ErrorContains(t, err, testCase.expectedError)
				}
				require.InDelta(t, testCase.expectedDuration, time.Since(startTime), float64(responseDelay))
				require.Regexp(t, testCase.expectedMessage, lastMessage)
			})
		})
	}
}
