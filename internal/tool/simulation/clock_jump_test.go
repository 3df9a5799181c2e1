package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

const unrecordedJumpSymptom = "the catalog lacks the clock jump"

// jumpStoreClocks moves all stores' clocks forward and back, and waits for the jump to pass.
// It returns the timestamp at the correction.
func (c *cluster) jumpStoreClocks() hlc.Timestamp {
	const offset = 15 * time.Second
	c.hadWrongClock = true
	for _, step := range []time.Duration{offset, -offset} {
		time.Sleep(time.Second)
		for _, n := range c.stores {
			n.clockOffset += step
		}
	}
	end := hlc.FromTime(time.Now().Add(offset))
	time.Sleep(offset)
	return end
}

func (c *cluster) getClockJumpEnd() (end hlc.Timestamp) {
	waitUntil("load the catalog", recoveryTimeout, func() error {
		snapshot, err := c.loadCatalog()
		if err == nil {
			end = hlc.Timestamp(snapshot.Catalog.ClockJumpEnd)
		}
		return err
	})
	return end
}

func (c *cluster) requireRecordedJump(expected hlc.Timestamp) {
	if actual := c.getClockJumpEnd(); actual.ToTime().Sub(expected.ToTime()).Abs() > time.Second {
		failf("%s: it ends at %v, expected about %v", unrecordedJumpSymptom, actual, expected)
	}
}

func TestOnlyAClockJumpOfTheStoresIsRecorded(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(newDefaultOptions())
		for _, step := range []time.Duration{-time.Minute, time.Minute} {
			time.Sleep(5 * time.Second)
			for _, n := range c.controllers {
				n.clockOffset += step
			}
		}
		if end := c.getClockJumpEnd(); end != 0 {
			failf("slow controller clocks gave a jump that ends at %v, expected none", end)
		}
		c.requireRecordedJump(c.jumpStoreClocks())
	})
}

func TestClockJumpWithoutControllersIsRecorded(t *testing.T) {
	t.Parallel()
	output, err := runSeed(t, *firstSeed, func() {
		c := startCluster(newDefaultOptions())
		for _, n := range c.controllers {
			n.kill()
		}
		end := c.jumpStoreClocks()
		for _, n := range c.controllers {
			n.start()
		}
		c.requireRecordedJump(end)
	})
	knownissue.Expect(t, "unnoticed_clock_jump_hides_writes", func() error {
		if strings.Contains(output, unrecordedJumpSymptom) {
			return knownissue.NewViolation(unrecordedJumpSymptom)
		}
		return err
	})
}
