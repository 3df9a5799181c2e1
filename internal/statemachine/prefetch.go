package statemachine

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// workerDuration is the expected seek time that justifies one more goroutine.
	workerDuration = 400 * time.Microsecond
	// maxPrefetchWorkers may exceed the CPUs, so that disk reads overlap.
	maxPrefetchWorkers = 8
	keysPerClaim       = 4
)

// prefetcher seeks the keys that a run will read before the run is evaluated. The
// seeks are independent, so they can use several CPUs, and they need no lock on the
// partition, so its reads do not wait for them. Rows go to the row cache, and the
// keys without a row to writeSet.absentKeys. Evaluation seeks whatever is in neither,
// so a prefetch changes no result.
type prefetcher struct {
	lookups []lookup
	// seekDuration is a moving average for one key.
	seekDuration time.Duration
}

type lookup struct {
	key      []byte
	isAbsent bool
}

// QueuePrefetch adds the keys that request names to the next Prefetch. It retains
// them until Commit, and observes SkipsDuplicateChecks.
func (a *Applier) QueuePrefetch(state *State, request *protocol.WriteRequest) {
	queue := func(key []byte) { a.prefetcher.lookups = append(a.prefetcher.lookups, lookup{key: key}) }
	queueUnlessCached := func(key []byte) {
		if isHit, _ := state.rows.get(key, nil); !isHit {
			queue(key)
		}
	}
	for _, encoded := range request.Mutations {
		if encoded.Kind != protocol.MutationKind_MUTATION_INSERT {
			queueUnlessCached(encoded.Key)
		} else if !a.SkipsDuplicateChecks {
			queue(encoded.Key)
		}
	}
	for _, check := range request.RowChecks {
		queueUnlessCached(check.Key)
	}
}

// Prefetch seeks the queued keys that partition owns. It must precede the first Apply
// of a run, and may be concurrent with PlanRead. An error is a storage error.
func (a *Applier) Prefetch(state *State, partition *protocol.Descriptor) error {
	p := &a.prefetcher
	defer func() {
		if clear(p.lookups); cap(p.lookups) > maxRetainedWrites {
			p.lookups = nil
		}
		p.lookups = p.lookups[:0]
	}()
	p.lookups = slices.DeleteFunc(p.lookups, func(l lookup) bool { return !partition.ContainsKey(l.key) || state.keyScan.excludesKey(l.key) })
	slices.SortFunc(p.lookups, func(left, right lookup) int { return bytes.Compare(left.key, right.key) })
	p.lookups = slices.CompactFunc(p.lookups, func(left, right lookup) bool { return bytes.Equal(left.key, right.key) })
	if len(p.lookups) == 0 {
		return nil
	}

	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	var errs [maxPrefetchWorkers]error
	workerCount := min(int(p.seekDuration*time.Duration(len(p.lookups))/workerDuration), len(p.lookups)/keysPerClaim, maxPrefetchWorkers)
	for index := 1; index < workerCount; index++ {
		workers.Go(func() { _, errs[index] = p.seekKeys(a.writeSet.db, state, partition, &claimedCount) })
	}
	start := time.Now()
	seekCount, err := p.seekKeys(a.writeSet.db, state, partition, &claimedCount)
	if seekCount > 0 {
		// A sample counts in proportion to its keys, so one preempted seek starts no workers.
		weight := time.Duration(max(seekCount, 256))
		p.seekDuration += (time.Since(start) - p.seekDuration*time.Duration(seekCount)) / weight
	}
	workers.Wait()
	if err = errors.Join(err, errors.Join(errs[:]...)); err != nil {
		return err
	}
	for _, l := range p.lookups {
		if l.isAbsent {
			state.absentSeekCount++
			a.writeSet.absentKeys[unsafe.String(unsafe.SliceData(l.key), len(l.key))] = struct{}{}
		}
	}
	return nil
}

// seekKeys performs lookups until all are claimed, and returns how many it performed.
func (p *prefetcher) seekKeys(db *pebble.DB, state *State, partition *protocol.Descriptor, claimedCount *atomic.Int64) (seekCount int, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return 0, err
	}
	for err == nil {
		first := int(claimedCount.Add(keysPerClaim)) - keysPerClaim
		if first >= len(p.lookups) {
			break
		}
		for index := first; index < min(first+keysPerClaim, len(p.lookups)) && err == nil; index++ {
			l := &p.lookups[index]
			var value []byte
			if value, err = seekValue(iterator, l.key); value != nil {
				state.rows.fill(partition.Layout, l.key, value, anyVersion)
			}
			l.isAbsent = value == nil
			seekCount++
		}
	}
	return seekCount, errors.Join(err, iterator.Close())
}
