package history

import (
	"testing"
	"time"
)

func TestListMustShowEarlierWrites(t *testing.T) {
	withSequence := func(sequence uint32, operation Operation) Operation {
		operation.Key.Sequence = sequence
		return operation
	}
	for laterStart, expected := range map[time.Duration]Category{3: "", 4: NotSerializable} {
		later, shown := withSequence(1, newPlace(laterStart, 5, Acknowledged)), withSequence(1, newRead(1, 9, 0, 0))
		inserted := buildHistory(0, newScannedOrder(0, 0), newPlace(2, 3, Acknowledged), later, shown, newRead(1, 9, Absent, 0))
		updated := buildHistory(1, newScannedOrder(1, 7), newUpdate(2, 3, 7, Acknowledged), later, shown, newRead(1, 9, 0, 0))
		for _, history := range []*Orders{inserted, updated} {
			history.Scan[0] = append(history.Scan[0], newScannedOrder(0, 0))
			expectCategories(t, history.Check(), expected)
		}
	}
}
