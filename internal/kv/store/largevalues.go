package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// In each surveyInterval, the leader checks up to maxSurveyCount partitions, in rotation.
	surveyInterval = time.Second
	maxSurveyCount = 16
	// maxLargeValueCount bounds the report of one partition, and the time of its search.
	maxLargeValueCount = 32
	// valuePrefixLength is the length of the group id and a first hash that another follows.
	valuePrefixLength = hashvector.GroupPrefixLength + 8
)

// valueSurvey lists a partition's large first-column values, with the state in which
// they were found. It is immutable.
type valueSurvey struct {
	end                            []byte
	minBytes, sizeBytes, diskBytes uint64
	values                         []*protocol.LargeValue
	checks                         map[uint64]sizeCheck // By first hash.
}

// sizeCheck says whether a value had minBytes when its estimate was estimatedBytes.
type sizeCheck struct {
	estimatedBytes uint64
	isLarge        bool
}

// isSimilarTo reports whether the partition has changed by too little of minBytes for a new search.
func (v *valueSurvey) isSimilarTo(previous *valueSurvey) bool {
	if previous == nil || previous.minBytes != v.minBytes {
		return false
	}
	tolerance := float64(v.minBytes) / 8 / float64(v.sizeBytes)
	isNear := func(a, b uint64) bool { return math.Abs(float64(a)-float64(b)) <= tolerance*float64(a) }
	return isNear(v.sizeBytes, previous.sizeBytes) && isNear(v.diskBytes, previous.diskBytes)
}

// getValues accepts a nil survey.
func (v *valueSurvey) getValues() []*protocol.LargeValue {
	if v == nil {
		return nil
	}
	return v.values
}

// valueSurveys holds a store's latest surveys. It is safe for concurrent use.
type valueSurveys struct {
	engine   *engine
	replicas *replicaSet
	// minBytes is the size from which the controller asks for a value, or zero for none.
	minBytes      atomic.Uint64
	byPartitionID atomic.Pointer[map[uint64]*valueSurvey] // Replaced, never modified.
}

// find returns the survey of the partition's current span, or nil.
func (v *valueSurveys) find(partition *protocol.Descriptor) *valueSurvey {
	if surveys := v.byPartitionID.Load(); surveys != nil {
		if survey := (*surveys)[partition.PartitionId]; survey != nil && bytes.Equal(survey.end, partition.End) {
			return survey
		}
	}
	return nil
}

// run keeps the survey of each leader that may hold a large value up to date.
func (v *valueSurveys) run() {
	offset := 0
	for wait.Sleep(v.engine.ctx, surveyInterval) == nil {
		minBytes, surveys := v.minBytes.Load(), map[uint64]*valueSurvey{}
		var leaders []*replica
		for _, r := range v.replicas.list() {
			partition := r.getPartition()
			if minBytes == 0 || uint64(max(0, r.sizeBytes.Load())) < minBytes || partition.Layout.GetColumnCount() < 2 {
				continue
			}
			if surveys[r.id] = v.find(partition); r.group.GetStatus().Leading {
				leaders = append(leaders, r)
			}
		}
		for range min(len(leaders), maxSurveyCount) {
			offset++
			r := leaders[offset%len(leaders)]
			if survey, err := v.surveyValues(r.getPartition(), uint64(max(1, r.sizeBytes.Load())), minBytes); err == nil {
				surveys[r.id] = survey
			} else if v.engine.ctx.Err() == nil {
				v.engine.logger.Warn("cannot measure the large values", "partition", r.id, "error", err)
			}
		}
		v.byPartitionID.Store(&surveys)
	}
}

// surveyValues returns the previous survey if the partition has changed little since.
func (v *valueSurveys) surveyValues(partition *protocol.Descriptor, sizeBytes, minBytes uint64) (*valueSurvey, error) {
	diskBytes, err := v.engine.db.EstimateDiskUsage(partition.Start, partition.End)
	survey := &valueSurvey{end: partition.End, minBytes: minBytes, sizeBytes: sizeBytes, diskBytes: diskBytes}
	if previous := v.find(partition); err != nil || survey.isSimilarTo(previous) {
		return previous, err
	}
	var sizes []valueSize
	// An estimate counts whole blocks, which is too coarse for a small partition.
	if sizeBytes <= maxImmediateRecountBytes {
		sizes, err = v.scanValueSizes(partition)
	} else if sizes, err = v.estimateValueSizes(partition, survey); err == nil {
		sizes, err = v.confirmEstimates(partition, survey, sizes)
	}
	if err != nil {
		return nil, err
	}
	for _, size := range selectLargest(sizes, minBytes) {
		key, err := v.engine.findFirstKey(getHashSpan(partition, size.hash, 0))
		if err != nil {
			return nil, err
		}
		if len(key) >= valuePrefixLength {
			survey.values = append(survey.values, &protocol.LargeValue{SampleKey: key, SizeBytes: size.byteCount})
		}
	}
	return survey, nil
}

// valueSize is the logical size of the rows with a first hash, or with a range of them.
type valueSize struct {
	hash, byteCount uint64
}

func selectLargest(sizes []valueSize, minBytes uint64) []valueSize {
	sizes = slices.DeleteFunc(sizes, func(size valueSize) bool { return size.byteCount < minBytes })
	slices.SortStableFunc(sizes, func(a, b valueSize) int { return cmp.Compare(b.byteCount, a.byteCount) })
	return sizes[:min(len(sizes), maxLargeValueCount)]
}

func (v *valueSurveys) scanValueSizes(partition *protocol.Descriptor) (sizes []valueSize, err error) {
	err = v.engine.scanSpan(v.engine.ctx, v.engine.db, getRowSpan(partition), func(key, value []byte) bool {
		if len(key) >= valuePrefixLength {
			hash := binary.BigEndian.Uint64(key[hashvector.GroupPrefixLength:])
			if len(sizes) == 0 || sizes[len(sizes)-1].hash != hash {
				sizes = append(sizes, valueSize{hash: hash})
			}
			sizes[len(sizes)-1].byteCount += uint64(len(key) + len(value))
		}
		return true
	})
	return sizes, err
}

// estimateValueSizes bisects the first hash, and follows only the halves that hold
// survey.minBytes. It reads the indexes of table files and no row. Rows in the memtable
// are assumed to be distributed like those in the files.
func (v *valueSurveys) estimateValueSizes(partition *protocol.Descriptor, survey *valueSurvey) ([]valueSize, error) {
	expansion := float64(survey.sizeBytes) / float64(max(1, survey.diskBytes))
	ranges, task := []valueSize{{}}, v.engine.cpu.NewTask(cpushare.Interactive)
	for freeBitCount := 63; freeBitCount >= 0; freeBitCount-- {
		var halves []valueSize
		for _, parent := range ranges {
			for _, hash := range []uint64{parent.hash, parent.hash | 1<<freeBitCount} {
				span := getHashSpan(partition, hash, freeBitCount)
				if bytes.Compare(span.Start, span.End) >= 0 {
					continue
				}
				task.CountSteps(stepsPerSeek)
				diskBytes, err := v.engine.db.EstimateDiskUsage(span.Start, span.End)
				if err != nil {
					return nil, err
				}
				halves = append(halves, valueSize{hash, uint64(float64(diskBytes) * expansion)})
			}
		}
		ranges = selectLargest(halves, survey.minBytes)
	}
	return ranges, nil
}

// confirmEstimates omits the values that only compress worse than their neighbours. Those would be spread, counted
// and merged for ever. It reads at most survey.minBytes of a value, and again only once its estimate has changed by an eighth.
func (v *valueSurveys) confirmEstimates(partition *protocol.Descriptor, survey *valueSurvey, estimates []valueSize) (sizes []valueSize, err error) {
	var previousChecks map[uint64]sizeCheck
	if previous := v.find(partition); previous != nil && previous.minBytes == survey.minBytes {
		previousChecks = previous.checks
	}
	survey.checks = map[uint64]sizeCheck{}
	for _, estimate := range estimates {
		check := previousChecks[estimate.hash]
		if check.isLarge && 8*estimate.byteCount < 7*check.estimatedBytes || !check.isLarge && 8*estimate.byteCount > 9*check.estimatedBytes {
			byteCount := uint64(0)
			err := v.engine.scanSpan(v.engine.ctx, v.engine.db, getHashSpan(partition, estimate.hash, 0), func(key, value []byte) bool {
				byteCount += uint64(len(key) + len(value))
				return byteCount < survey.minBytes
			})
			if err != nil {
				return nil, err
			}
			check = sizeCheck{estimate.byteCount, byteCount >= survey.minBytes}
		}
		if survey.checks[estimate.hash] = check; check.isLarge {
			sizes = append(sizes, estimate)
		}
	}
	return sizes, nil
}

// getHashSpan returns the partition's keys whose first hash equals hash in all but the
// last freeBitCount bits. Start is not below End if there are none.
func getHashSpan(partition *protocol.Descriptor, hash uint64, freeBitCount int) pebble.KeyRange {
	group := slices.Clip(partition.Start[:hashvector.GroupPrefixLength])
	start := binary.BigEndian.AppendUint64(group, hash)
	end := hashvector.GetPrefixEnd(binary.BigEndian.AppendUint64(group, hash|(1<<freeBitCount-1)))
	return pebble.KeyRange{
		Start: slices.MaxFunc([][]byte{start, partition.Start}, bytes.Compare),
		End:   slices.MinFunc([][]byte{end, partition.End}, bytes.Compare),
	}
}
