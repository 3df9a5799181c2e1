package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets are 1 µs wide below 128 µs and at most 1/64 of their value above.
const (
	subBucketBits = 6
	maxMicros     = 1<<27 - 1
	bucketCount   = (27 - subBucketBits + 1) << subBucketBits
)

// Histogram counts latencies. It is safe for concurrent use.
type Histogram struct {
	counts [bucketCount]atomic.Uint32
}

func (h *Histogram) record(latency time.Duration) {
	micros := uint64(min(max(latency.Microseconds(), 0), maxMicros))
	shift := max(bits.Len64(micros)-subBucketBits-1, 0)
	h.counts[shift<<subBucketBits+int(micros>>shift)].Add(1)
}

// getBucketEnd returns the exclusive upper bound of a bucket.
func getBucketEnd(bucket int) time.Duration {
	shift := max(bucket>>subBucketBits-1, 0)
	return time.Duration(bucket-shift<<subBucketBits+1) << shift * time.Microsecond
}

func (h *Histogram) merge(other *Histogram) {
	for bucket := range other.counts {
		if count := other.counts[bucket].Load(); count > 0 {
			h.counts[bucket].Add(count)
		}
	}
}

// CountSamples returns the number of recorded latencies.
func (h *Histogram) CountSamples() int {
	total := 0
	for bucket := range h.counts {
		total += int(h.counts[bucket].Load())
	}
	return total
}

// GetQuantile returns an upper bound on the nearest-rank quantile, or 0 if the
// histogram is empty.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := int(math.Ceil(quantile * float64(h.CountSamples())))
	for bucket := 0; remaining > 0; bucket++ {
		if remaining -= int(h.counts[bucket].Load()); remaining <= 0 {
			return getBucketEnd(bucket)
		}
	}
	return 0
}

// MarshalJSON writes [bucket, count] pairs for the buckets that are not empty.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	pairs := [][2]uint32{}
	for bucket := range h.counts {
		if count := h.counts[bucket].Load(); count > 0 {
			pairs = append(pairs, [2]uint32{uint32(bucket), count})
		}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON reads what MarshalJSON writes.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var pairs [][2]uint32
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	for _, pair := range pairs {
		if pair[0] >= bucketCount {
			return fmt.Errorf("histogram bucket %d is not below %d", pair[0], bucketCount)
		}
		h.counts[pair[0]].Store(pair[1])
	}
	return nil
}
