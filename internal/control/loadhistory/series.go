// Package loadhistory measures a cluster's load and keeps 24 hours of samples in bounded space.
//
// A sample covers only time that was observed. Samples are never merged across a gap, so a
// reader can tell missing data from an idle cluster at every resolution. The package does no
// I/O: the caller persists the changes that a Series returns.
package loadhistory

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Retention is the age at which a sample is deleted.
const Retention = 24 * time.Hour

const (
	minuteMilliseconds = 60_000
	// The last recentMinuteCount minutes keep every sample, and so do the detailedMinuteCount
	// older ones with the highest scores from minDetailScore. The others are merged.
	recentMinuteCount   = 15
	detailedMinuteCount = 60
	minDetailScore      = 0.05
	// failureScore ranks a node's failure or return like a change of a value's share by this much.
	failureScore = 0.1
	// maxSampleCount bounds a series whose minutes have many gaps.
	maxSampleCount = 10_000
)

// Series holds samples that do not overlap, oldest first. Its methods modify no element, so a
// copy of the slice can be read while its owner goes on.
type Series []*protocol.LoadSample

// Change lists the samples to delete and then those to save. A sample's key is its StartTime.
type Change struct {
	Deleted, Saved []*protocol.LoadSample
}

// Append returns the series with sample. It compacts the series when a new minute begins.
func (s Series) Append(sample *protocol.LoadSample) (Series, Change) {
	if len(s) == 0 {
		return Series{sample}, Change{Saved: Series{sample}}
	}
	last := s[len(s)-1]
	if last.EndTime <= sample.StartTime && getMinute(last) == getMinute(sample) {
		return append(s, sample), Change{Saved: Series{sample}}
	}
	// After the clock was set back, the new sample replaces those that it would precede.
	next := append(slices.Clone(s[:s.findFirstAfter(sample.StartTime)]), sample).compact()
	return next, Change{Deleted: s.subtract(next), Saved: next.subtract(s)}
}

// List returns the samples that overlap the requested interval, merged to its step.
func (s Series) List(request *protocol.ListLoadSamplesRequest) Series {
	s = s[s.findFirstAfter(request.StartTime):]
	s = s[:sort.Search(len(s), func(index int) bool { return s[index].StartTime >= request.EndTime })]
	step := max(1, request.Step)
	return s.mergeRuns(func(a, b *protocol.LoadSample) bool { return a.StartTime/step == b.StartTime/step })
}

// ListMajorEvents returns the limit most important events, oldest first. It prefers newer ones.
func (s Series) ListMajorEvents(limit int) []*protocol.ClusterEvent {
	var events []*protocol.ClusterEvent
	for _, sample := range slices.Backward(s) {
		events = append(events, sample.Events...)
	}
	return selectEvents(events, limit)
}

// findFirstAfter returns the index of the first sample that ends after unixMilliseconds.
func (s Series) findFirstAfter(unixMilliseconds int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].EndTime > unixMilliseconds })
}

func (s Series) subtract(other Series) Series {
	return slices.DeleteFunc(slices.Clone(s), func(sample *protocol.LoadSample) bool {
		index := other.findFirstAfter(sample.StartTime)
		return index < len(other) && other[index] == sample
	})
}

func getMinute(sample *protocol.LoadSample) int64 { return sample.StartTime / minuteMilliseconds }

func (s Series) compact() Series {
	last := s[len(s)-1]
	s = s[s.findFirstAfter(last.EndTime-Retention.Milliseconds()):]
	firstRecentMinute := getMinute(last) - recentMinuteCount
	detailedMinutes := s.selectDetailedMinutes(firstRecentMinute)
	s = s.mergeRuns(func(a, b *protocol.LoadSample) bool {
		minute := getMinute(a)
		return minute == getMinute(b) && minute < firstRecentMinute && !slices.Contains(detailedMinutes, minute)
	})
	return s[max(0, len(s)-maxSampleCount):]
}

// selectDetailedMinutes returns the minutes before endMinute around which the hottest value's
// share or the number of down nodes changed most. Ranking by size, not by age, keeps the start
// of a sale through a day of smaller changes.
func (s Series) selectDetailedMinutes(endMinute int64) []int64 {
	shares, downCounts := map[int64]float32{}, map[int64]uint32{}
	for _, sample := range s {
		minute := getMinute(sample)
		downCounts[minute] = max(downCounts[minute], sample.DownNodeCount)
		if len(sample.Values) > 0 {
			shares[minute] = max(shares[minute], sample.Values[0].Share)
		}
	}
	scores := map[int64]float32{}
	for minute := range downCounts {
		var score float32
		for other := minute - 2; other <= minute+1; other++ {
			score = max(score, shares[other]-shares[minute], shares[minute]-shares[other])
			if downCounts[other] != downCounts[minute] {
				score = max(score, failureScore)
			}
		}
		if minute < endMinute && score >= minDetailScore {
			scores[minute] = score
		}
	}
	minutes := slices.SortedFunc(maps.Keys(scores), func(a, b int64) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(b, a))
	})
	return minutes[:min(len(minutes), detailedMinuteCount)]
}

// mergeRuns merges each run of contiguous samples for which isSameBucket holds.
func (s Series) mergeRuns(isSameBucket func(a, b *protocol.LoadSample) bool) (merged Series) {
	for _, sample := range s {
		if len(merged) > 0 {
			last := &merged[len(merged)-1]
			if (*last).EndTime == sample.StartTime && (*last).HasLoad == sample.HasLoad && isSameBucket(*last, sample) {
				*last = mergeSamples(*last, sample)
				continue
			}
		}
		merged = append(merged, sample)
	}
	return merged
}
