package scalar

import (
	"slices"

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
	slices.SortStableFunc(items, func(left, right T) int {
		if err == nil {
			err = e.CheckInterrupt()
		}
		if err != nil {
			return 0
		}
		return compare(left, right)
	})
	return err
}
