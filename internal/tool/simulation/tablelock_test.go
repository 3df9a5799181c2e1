package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/tablelock"
)

// tableLockWorkload locks a table of another workload, and reads it twice. The rows are equal, or the lock fails its verification.
type tableLockWorkload struct{}

func (tableLockWorkload) runStep(r *router) bool {
	time.Sleep(rand.N(500 * time.Millisecond))
	ctx, name := context.Background(), chooseOne(tableNames...)
	table := r.getSchema(name).Table
	target := tablelock.Target{Table: table, IsExclusive: rand.IntN(2) == 0}
	options := tablelock.Options{Owner: fmt.Sprint(rand.Uint64()), WaitTimeout: time.Second}
	lock, err := tablelock.Acquire(ctx, r.client.Client, []tablelock.Target{target}, options)
	if sqlerror.HasCode(err, sqlerror.LockWaitTimeout) || r.classify(err) != acknowledged {
		return false
	}
	defer lock.Release()
	first, firstErr := r.scanTable(r.client, name)
	time.Sleep(rand.N(1500 * time.Millisecond))
	second, secondErr := r.scanTable(r.client, name)
	if r.classify(firstErr) != acknowledged || r.classify(secondErr) != acknowledged {
		return false
	}
	var brokenGroupIDs []uint32
	if target.IsExclusive {
		err = lock.Verify(ctx, []*protocol.Table{table})
	} else {
		brokenGroupIDs, err = tablelock.VerifyPublished(ctx, r.client.Client, options.Owner, r.watcher.Get(), []uint32{table.GroupId})
	}
	if r.classify(err) != acknowledged || brokenGroupIDs != nil {
		r.cluster.counts["lock-failed"]++
		return false
	} else if !maps.Equal(first, second) {
		failf("table %s changed from %v to %v under a verified lock", name, first, second)
	}
	r.cluster.counts["lock-verified"]++
	return true
}

// verify checks that a lock without writers outlasts splits, merges, moves and a restart.
func (tableLockWorkload) verify(r *router) {
	ctx := context.Background()
	var table *protocol.Table
	var lock *tablelock.Lock
	waitUntil("lock a table", recoveryTimeout, func() (err error) {
		table = r.getSchema("ledger").Table
		lock, err = tablelock.Acquire(ctx, r.client.Client, []tablelock.Target{{Table: table, IsExclusive: true}}, tablelock.Options{WaitTimeout: time.Minute})
		r.classify(err)
		return err
	})
	defer lock.Release()
	for range 10 {
		r.cluster.reshapeRandomly()
	}
	restarted := chooseOne(r.cluster.stores...)
	restarted.kill()
	restarted.start()
	waitUntil("verify the lock", recoveryTimeout, func() error { return lock.Verify(ctx, []*protocol.Table{table}) })
}

func TestTableLocksUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(drawOptions())
		c.runUnderRandomFaults(append(c.workloads.all, tableLockWorkload{})...)
	})
}
