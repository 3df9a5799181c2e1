package store

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// Either follower may win the election, so each has the backlog once.
// It runs before the parallel tests: their load can elect the paused store before the writes, which have no timeout.
func TestFailoverDoesNotWaitForASlowApplier(t *testing.T) {
	for _, slowIndex := range []int{1, 2} {
		t.Run(fmt.Sprintf("store %d", slowIndex+1), func(t *testing.T) {
			c := startTestCluster(t, 3, 3, useTinyLog)
			c.put(makeKey(0), "old")
			pause, resumeApplier := context.WithCancel(t.Context())
			defer resumeApplier()
			slowReplica := c.stores[slowIndex].replicas.find(makeKey(0))
			go func() {
				_ = slowReplica.store.node.RunOnApplier(func() error {
					slowReplica.applyMu.Lock()
					defer slowReplica.applyMu.Unlock()
					<-pause.Done()
					return nil
				})
			}()
			for number := range 64 {
				c.put(makeKey(1+number), strings.Repeat("x", 64<<10))
			}

			c.stop(0)
			c.waitUntil("a write succeeds", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				s, _ := c.findLeader(makeKey(0))
				return s != nil && s.Write(ctx, statemachine.NewRawWrite([]statemachine.RawPair{{Key: makeKey(0), Value: []byte("new")}})).Failure == nil
			})
			c.expectValue(makeKey(0), "new")
			resumeApplier()
			c.start(0)
			c.expectEqualReplicas(makeKey(0))
		})
	}
}
