package protocol

import "slices"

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
