package protocol

import (
	"bytes"
	"slices"
)

// Methods of the row locks, served by stores.
const (
	MethodLock      Method = 24 // LockRequest, LockResponse.
	MethodTakeLocks Method = 25 // TakeLocksRequest, TakeLocksResponse.
)

// AddIncrements adds sign times increments to sums, whose elements it modifies.
func AddIncrements(sums, increments []*ColumnIncrement, sign int64) []*ColumnIncrement {
	for _, added := range increments {
		index := slices.IndexFunc(sums, func(sum *ColumnIncrement) bool { return sum.ColumnId == added.ColumnId })
		if index < 0 {
			index, sums = len(sums), append(sums, &ColumnIncrement{ColumnId: added.ColumnId})
		}
		sums[index].NegativeSum += sign * added.NegativeSum
		sums[index].PositiveSum += sign * added.PositiveSum
	}
	return sums
}

// HaveEqualConstants reports whether two updates set the same columns to the same constants.
func HaveEqualConstants(left, right []*ColumnIncrement) bool {
	return includesConstants(left, right) && includesConstants(right, left)
}

// HaveConflictingConstants reports whether two updates set one column to different constants, so that their order matters.
func HaveConflictingConstants(left, right []*ColumnIncrement) bool {
	return slices.ContainsFunc(left, func(first *ColumnIncrement) bool {
		return len(first.Constant) > 0 && slices.ContainsFunc(right, func(second *ColumnIncrement) bool {
			return second.ColumnId == first.ColumnId && len(second.Constant) > 0 && !bytes.Equal(second.Constant, first.Constant)
		})
	})
}

func includesConstants(all, subset []*ColumnIncrement) bool {
	return !slices.ContainsFunc(subset, func(required *ColumnIncrement) bool {
		return len(required.Constant) > 0 && !slices.ContainsFunc(all, func(other *ColumnIncrement) bool {
			return other.ColumnId == required.ColumnId && bytes.Equal(other.Constant, required.Constant)
		})
	})
}
