package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/cpushare"
)

const slowStepsPerCount = 16

// CheckContext is CheckInterrupt for a step that may be slow, and so checks at every call.
func (e *Environment) CheckContext() error {
	if e.Context == nil {
		return nil // A template is being compiled.
	}
	if e.slowStepCount++; e.slowStepCount%slowStepsPerCount == 0 {
		cpushare.FindStatement(e.Context).CountSteps(slowStepsPerCount)
	}
	return e.Context.Err()
}

func (e *Environment) isInterrupted() bool { return e.CheckContext() != nil }

// discardIfInterrupted follows a computation that isInterrupted may have cut short.
func (e *Environment) discardIfInterrupted(value Value, err error) (Value, error) {
	if interruption := e.CheckContext(); interruption != nil {
		return Value{}, interruption
	}
	return value, err
}

// SortInterruptibly is slices.SortStableFunc. After an error the order is unspecified.
func SortInterruptibly[T any](e *Environment, items []T, compare func(left, right T) int) (err error) {
	isBefore := func(left, right T) bool {
		if err == nil {
			err = e.CheckInterrupt()
		}
		return err == nil && compare(left, right) < 0
	}
	var mergeSort func(items, buffer []T)
	mergeSort = func(items, buffer []T) {
		const maxRunLength = 12
		if len(items) <= maxRunLength {
			for index := 1; index < len(items); index++ {
				for position := index; position > 0 && isBefore(items[position], items[position-1]); position-- {
					items[position], items[position-1] = items[position-1], items[position]
				}
			}
			return
		}
		middle := len(items) / 2
		mergeSort(items[:middle], buffer)
		mergeSort(items[middle:], buffer)
		if !isBefore(items[middle], items[middle-1]) {
			return
		}
		left, right, merged := append(buffer[:0], items[:middle]...), items[middle:], items[:0]
		for len(left) > 0 && len(right) > 0 {
			if isBefore(right[0], left[0]) {
				merged, right = append(merged, right[0]), right[1:]
			} else {
				merged, left = append(merged, left[0]), left[1:]
			}
		}
		copy(items[len(merged):], left)
	}
	// slices.SortStableFunc merges in place, with O(n log² n) moves.
	mergeSort(items, make([]T, len(items)/2))
	return err
}
