package partitionmap

import "math/rand/v2"

// responseSampleRate keeps most timely responses from writing to memory that all CPUs read.
const responseSampleRate = 8

// RecordResponse counts a response of the store, or a timeout, which is late.
func (s *Store) RecordResponse(isLate bool) {
	if isLate {
		s.lateCount.Add(1)
	} else if rand.IntN(responseSampleRate) == 0 {
		s.timelyCount.Add(responseSampleRate)
	}
}

// TakeResponseCounts returns the counts since its previous call. totalCount is an estimate.
func (s *Store) TakeResponseCounts() (totalCount, lateCount uint32) {
	lateCount = s.lateCount.Swap(0)
	return lateCount + s.timelyCount.Swap(0), lateCount
}
