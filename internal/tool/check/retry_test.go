package check

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryUntilSettled(t *testing.T) {
	const slowDuration = 2 * DefaultSettleTimeout
	errMoved := errors.New("the replica has moved")
	for name, testCase := range map[string]struct {
		failureDurations []time.Duration // The attempt after these succeeds.
		isCanceled       bool
		expectedErr      error
	}{
		"no failure":                        {},
		"slow failure":                      {failureDurations: []time.Duration{slowDuration}},
		"two slow failures":                 {failureDurations: []time.Duration{slowDuration, slowDuration}},
		"slow failure, then quick failures": {failureDurations: []time.Duration{slowDuration, 0, 0, 0, 0}},
		"three slow failures":               {failureDurations: []time.Duration{slowDuration, slowDuration, slowDuration}, expectedErr: errMoved},
		"failures outlast the timeout":      {failureDurations: make([]time.Duration, DefaultSettleTimeout/retryInterval+1), expectedErr: errMoved},
		"canceled context":                  {failureDurations: []time.Duration{0}, isCanceled: true, expectedErr: errMoved},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if testCase.isCanceled {
					cancel()
				}
				c, remaining := &checker{Config: Config{SettleTimeout: DefaultSettleTimeout}}, testCase.failureDurations
				err := c.retryUntilSettled(ctx, func() error {
					if len(remaining) == 0 {
						return nil
					}
					time.Sleep(remaining[0])
					remaining = remaining[1:]
					return errMoved
				})
				require.ErrorIs(t, err, testCase.expectedErr)
				require.Empty(t, remaining)
			})
		})
	}
}
