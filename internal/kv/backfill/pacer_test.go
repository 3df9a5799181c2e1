package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestPacerSpacesStepsOnlyWithSlots(t *testing.T) {
	const stepCount, stepTime = 6, 10 * time.Millisecond
	const pacedTime = (1 + pauseFactor) * stepTime
	for slotCount, expected := range map[int]time.Duration{0: stepTime, 1: 6 * pacedTime, 3: 2 * pacedTime} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := NewPacer(func() int { return slotCount }), time.Now()
			err := kvclient.RunUntilError(stepCount, func(int) error {
				return pacer.RunStep(t.Context(), func() error { time.Sleep(stepTime); return nil })
			})
			if actual := time.Since(start); err != nil || actual != expected {
				t.Errorf("%d slots: %v and error %v, expected %v", slotCount, actual, err, expected)
			}
		})
	}
}

func TestWaitingStepLeavesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := NewPacer(func() int { return 1 }), time.Now()
		err := kvclient.RunUntilError(2, func(int) error {
			return pacer.RunStep(t.Context(), func() error { time.Sleep(time.Hour); return nil })
		})
		if actual, expected := time.Since(start), time.Hour+maxSlotTime+maxStepPause; err != nil || actual != expected {
			t.Errorf("%v and error %v, expected %v", actual, err, expected)
		}
	})
}
