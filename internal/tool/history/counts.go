package history

import (
	"math"
	"time"
)

// Count is the observation that between Min and Max of some orders of one
// seller existed, each at some time from Start to End.
type Count struct {
	Start, End time.Duration
	Seller     uint32
	Sequences  []uint32
	Min, Max   int
}

const never = time.Duration(math.MaxInt64)

// lifetime bounds the times at which an order was placed and deleted.
type lifetime struct {
	placeStart, placeEnd, deleteStart, deleteEnd time.Duration
}

func (h *Orders) getLifetime(lifetimes map[Key]lifetime, key Key) lifetime {
	if bounds, ok := lifetimes[key]; ok {
		return bounds
	}
	if h.GetInitialState(key).Version == Absent {
		return lifetime{never, never, never, never}
	}
	return lifetime{-1, -1, never, never}
}

func (h *Orders) collectLifetimes() map[Key]lifetime {
	lifetimes := make(map[Key]lifetime)
	for _, chunk := range h.Operations {
		for index := range chunk {
			operation := &chunk[index]
			if operation.Kind != Place && operation.Kind != Delete || !mayHaveWritten(operation) {
				continue
			}
			bounds, end := h.getLifetime(lifetimes, operation.Key), operation.End
			if operation.Outcome == Unknown {
				end = never
			}
			if operation.Kind == Place {
				bounds.placeStart, bounds.placeEnd = operation.Start, end
			} else {
				bounds.deleteStart, bounds.deleteEnd = min(bounds.deleteStart, operation.Start), min(bounds.deleteEnd, end)
			}
			lifetimes[operation.Key] = bounds
		}
	}
	return lifetimes
}

func (h *Orders) checkCounts(report *Report) {
	if len(h.Counts) == 0 {
		return
	}
	lifetimes := h.collectLifetimes()
	for _, count := range h.Counts {
		certainCount, possibleCount := 0, 0
		for _, sequence := range count.Sequences {
			bounds := h.getLifetime(lifetimes, Key{count.Seller, sequence})
			if bounds.placeEnd < count.Start && bounds.deleteStart > count.End {
				certainCount++
			}
			if bounds.placeStart <= count.End && bounds.deleteEnd >= count.Start {
				possibleCount++
			}
		}
		if certainCount > count.Max || possibleCount < count.Min {
			report.Addf(StaleRead, "seller %d: a list at %s skipped %d to %d orders, expected %d to %d",
				count.Seller, count.Start, certainCount, possibleCount, count.Min, count.Max)
		}
	}
}
