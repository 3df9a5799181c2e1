package simulation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	saleSeller = 88
	// The sale counts as spread once this many stores lead a piece of its seller, and
	// no piece is moving.
	spreadLeaderCount = 5
)

// startSaleCluster returns 6 stores whose routine copies take about a minute each.
func startSaleCluster() *cluster {
	options := newDefaultOptions()
	options.storeCount, options.partitionCount, options.settings.AutoSplitDisabled = 6, 24, false
	options.storeConfig.CatchUpRetentionBytes, options.storeConfig.SnapshotBytesPerSecond = 16<<20, 2<<10
	c := startCluster(options)
	r := c.routers[0].current.router
	for seller := range int64(200) {
		var mutations []kvclient.Mutation
		for line := range int64(25) {
			mutations = append(mutations, r.newMutation(kvclient.Replace, rowID{"counters", seller, -100, line}, 127))
		}
		_, err := r.client.Mutate(context.Background(), mutations...)
		requireSuccess("load the rows", err)
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(15 * time.Second) // The load is forgotten.
	return c
}

func (c *cluster) countRoutineCopies() (copyCount int) {
	ctx, cancel := newCallContext()
	defer cancel()
	status, err := c.control.GetStatus(ctx)
	requireSuccess("get the status", err)
	for _, operator := range status.Operators {
		if len(operator.Progress) > 0 {
			copyCount++
		}
	}
	return copyCount
}

// measureSale returns the times from a sale's start until its seller is split, and spread.
func (c *cluster) measureSale() (splitDelay, spreadDelay time.Duration) {
	prefix := c.schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(saleSeller)})
	stop, start := c.probeWrites(time.Millisecond, func() rowID { return rowID{"counters", saleSeller, -2 - rand.Int64N(4096), 0} }), time.Now()
	defer stop()
	for ; time.Since(start) < stepTimeout; time.Sleep(20 * time.Millisecond) {
		pieces := slices.DeleteFunc(c.listPartitions(), func(status *protocol.PartitionStatus) bool {
			partition := status.Route.Partition
			return bytes.Compare(partition.End, prefix) <= 0 || bytes.Compare(partition.Start, hashvector.GetPrefixEnd(prefix)) >= 0
		})
		if len(pieces) > 1 && splitDelay == 0 {
			splitDelay = time.Since(start)
		}
		leaders, isMoving := map[uint64]bool{}, false
		for _, piece := range pieces {
			leaders[piece.Route.LeaderStoreId] = true
			isMoving = isMoving || len(piece.Route.Partition.Replicas) > 3
		}
		if delete(leaders, 0); len(leaders) >= spreadLeaderCount && !isMoving {
			return splitDelay, time.Since(start)
		}
	}
	failf("the seller was not spread within %v", stepTimeout)
	return 0, 0
}

// The same sale runs on a quiet cluster, and on one that is copying to added stores.
func TestSaleDuringRebalanceIsNotDelayed(t *testing.T) {
	// Stores report their load every 250 ms, at a phase that differs between the clusters.
	const tolerance = 500 * time.Millisecond
	t.Parallel()
	runSeeds(t, 1, func() {
		quiet := startSaleCluster()
		quietSplit, quietSpread := quiet.measureSale()
		for _, n := range quiet.listNodes() {
			n.kill()
		}

		c := startSaleCluster()
		added := c.createNodes("added-store", 3, runStore)
		c.stores = append(c.stores, added...)
		for _, n := range added {
			n.start()
		}
		waitUntil("start a rebalance", recoveryTimeout, func() error {
			if count := c.countRoutineCopies(); count < 6 {
				return fmt.Errorf("%d copies are running", count)
			}
			return nil
		})
		split, spread := c.measureSale()
		logf("split after %v and spread after %v; on the quiet cluster %v and %v", split, spread, quietSplit, quietSpread)
		if c.countRoutineCopies() == 0 {
			failf("the rebalance ended before the sale was spread, so the scenario tests nothing")
		}
		if split > quietSplit+tolerance || spread > quietSpread+tolerance {
			failf("the seller was split after %v and spread after %v, but after %v and %v on a quiet cluster", split, spread, quietSplit, quietSpread)
		}
		c.verifyAndReport()
	})
}
