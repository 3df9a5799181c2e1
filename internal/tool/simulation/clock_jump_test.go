package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

var datedRow = rowID{table: "shifts", seller: hotSeller}

func startClusterWithHistory() *cluster {
	options := newDefaultOptions()
	options.settings.HistoryRetentionNanoseconds = int64(time.Hour)
	c := startCluster(options)
	c.hadWrongClock = true
	time.Sleep(2 * time.Second)
	return c
}

// writeDatedRow returns a wall time after the write.
func (c *cluster) writeDatedRow(value int64) time.Time {
	c.replaceDatedRow(value)
	time.Sleep(300 * time.Millisecond) // A fast minority may have advanced the timestamp by 250 ms.
	return time.Now()
}

func (c *cluster) replaceDatedRow(value int64) {
	r := c.routers[1].current.router
	waitUntil("write the row", recoveryTimeout, func() error {
		_, err := r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, datedRow, value))
		return err
	})
}

// readDatedRow returns the value at wallTime, or the refusal for a clock jump.
func (c *cluster) readDatedRow(wallTime time.Time) (value int64, refusal error) {
	r := c.routers[1].current.router
	waitUntil("read the past", recoveryTimeout, func() error {
		err := r.client.RunPastQuery(context.Background(), hlc.FromTime(wallTime), func(ctx context.Context, _ *scan.ReadSet) (err error) {
			value, err = r.readValue(queryExecutor{r.client, ctx}, datedRow)
			return err
		})
		if err != nil && strings.Contains(err.Error(), "a jump of the stores' clocks") {
			refusal, err = err, nil
		}
		return err
	})
	return value, refusal
}

func (c *cluster) requireDatedRow(wallTime time.Time, expected int64) {
	if actual, refusal := c.readDatedRow(wallTime); refusal != nil || actual != expected {
		failf("the read as of %v returned %d and error %v, expected %d", wallTime, actual, refusal, expected)
	}
}

func stepClocks(nodes []*node, step time.Duration) {
	for _, n := range nodes {
		n.clockOffset += step
	}
}

func TestWrongClockOfMinorityIsNoJump(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startClusterWithHistory()
		wallTime := c.writeDatedRow(1)
		stepClocks(c.controllers, -time.Minute)
		for _, step := range []time.Duration{time.Minute, -2 * time.Minute} {
			stepClocks(c.stores[:1], step)
			time.Sleep(time.Second)
			heal := c.isolate(c.stores[0])
			time.Sleep(3 * time.Second)
			heal()
			c.stores[0].kill()
			c.stores[0].start()
			c.writeDatedRow(2)
		}
		time.Sleep(time.Second)
		c.requireDatedRow(wallTime, 1)
	})
}

// No controller runs during the jump, and all stores lose power before the wall time reaches its end.
func TestPastQueryInsideClockJumpIsRefused(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{1500 * time.Millisecond, 15 * time.Second} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runSeeds(t, 1, func() {
				c := startClusterWithHistory()
				f := c.startFeed(1)
				f.waitForStart()
				c.writeDatedRow(1)
				for _, n := range c.controllers {
					n.kill()
				}
				jumped := c.stores[:chooseOne(2, 3)]
				stepClocks(jumped, offset)
				time.Sleep(500 * time.Millisecond)
				wallTime := c.writeDatedRow(2)
				stepClocks(jumped, -offset)
				time.Sleep(500 * time.Millisecond)
				var restores []func()
				for _, n := range c.stores {
					restores = append(restores, n.cutPowerKeeping(0))
				}
				time.Sleep(offset + time.Second)
				for _, n := range c.controllers {
					n.start()
				}
				combineFunctions(restores...)()
				laterTime := c.writeDatedRow(3)
				if value, refusal := c.readDatedRow(wallTime); refusal == nil {
					failf("the read inside the jump returned %d after the write of 2, expected an error", value)
				}
				c.requireDatedRow(laterTime, 3)
				f.waitForFeed("archive the end of the jump", func(status *protocol.FeedStatus) bool {
					_, err := hlc.ResolveWallTime(wallTime, hlc.Timestamp(status.Record.Position.ClockJumpEnd))
					return err != nil
				})
			})
		})
	}
}

// startClusterWithCorrectedClocks returns once each store's clock has stepped back by offset, to the correct time.
func startClusterWithCorrectedClocks(offset, stepInterval time.Duration) *cluster {
	c := startClusterWithHistory()
	stepClocks(c.stores, offset)
	time.Sleep(time.Second)
	c.replaceDatedRow(0)
	for index := range c.stores {
		time.Sleep(stepInterval)
		stepClocks(c.stores[index:index+1], -offset)
	}
	return c
}

func TestPastQueryIsExactAfterSmallClockStep(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 950 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runSeeds(t, 2, func() {
				c := startClusterWithCorrectedClocks(offset, chooseOne(0, 700*time.Millisecond))
				time.Sleep(offset + time.Second) // A recorded jump ends up to 750 ms after the repeated times.
				for value := int64(1); value < 10; value++ {
					c.replaceDatedRow(value)
					c.requireDatedRow(time.Now(), value)
				}
			})
		})
	}
}

func TestPastQueryInsideSmallClockStepIsExactOrRefused(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{20 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runSeeds(t, 2, func() {
				c := startClusterWithCorrectedClocks(offset, chooseOne(0, 700*time.Millisecond))
				c.replaceDatedRow(1)
				wallTime := time.Now()
				for range 2 { // The second read follows the stores' own reports of their steps.
					if value, refusal := c.readDatedRow(wallTime); refusal == nil && value != 1 {
						failf("the read as of %v returned %d after the write of 1", wallTime, value)
					}
					time.Sleep(3 * time.Second)
				}
			})
		})
	}
}

func TestPastQueryBeforeSmallClockStepIsExact(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startClusterWithHistory()
		f := c.startFeed(1)
		f.waitForStart()
		wallTime := c.writeDatedRow(1)
		time.Sleep(3 * time.Second)
		repeatedTime := c.writeDatedRow(2).Add(-10 * time.Millisecond)
		stepClocks(c.stores, -20*time.Millisecond)
		for range 2 { // The second round has only the stores' saved records.
			time.Sleep(3 * time.Second)
			c.requireDatedRow(wallTime, 1)
			if _, refusal := c.readDatedRow(repeatedTime); refusal == nil {
				failf("the read as of the repeated time %v succeeded", repeatedTime)
			}
			var restores []func()
			for _, n := range c.stores {
				restores = append(restores, n.cutPowerKeeping(0))
			}
			time.Sleep(time.Second)
			combineFunctions(restores...)()
		}
		jumps := hlc.DecodeClockJumps(f.waitForPresent().Record.Position)
		if jumps.CheckWallTime(hlc.FromTime(wallTime)) != nil || jumps.CheckWallTime(hlc.FromTime(repeatedTime)) == nil {
			failf("the archive has the jumps %v, expected %v and not %v in them", jumps, repeatedTime, wallTime)
		}
	})
}
