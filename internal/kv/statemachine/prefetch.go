package statemachine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// prefetchWorkerCount is a queue depth at which a solid-state disk is near its peak rate.
	prefetchWorkerCount = 32
	// maxWorkersPerPrefetch leaves workers for the other partitions.
	maxWorkersPerPrefetch = 8
	maxQueuedPrefetches   = 1024
	// A worker claims keysPerChunk keys at a time, and reads them one after another.
	keysPerChunk = 8
	// maxPrefetchBytes ends a job whose rows the cache would not keep. No budget limits a prefetch.
	maxPrefetchBytes = 64 << 20
	iteratorCost     = 60 * time.Microsecond
	seekCost         = 5 * time.Microsecond
)

// Prefetcher loads the row cache with the rows that writes will read, and with the absence of
// the keys that they will insert. Its seeks need no lock on a partition, so they overlap with
// each other, with replication and with reads. Evaluation seeks whatever is not cached, so a
// prefetch changes no result, and one that fails or is dropped only costs time. It is safe for
// concurrent use. See journal/parallel-apply.md.
type Prefetcher struct {
	database  *storage.Database
	scheduler *workerpool.Scheduler
	workers   *workerpool.Pool
}

// NewPrefetcher returns a Prefetcher, which must be closed before database.
func NewPrefetcher(database *storage.Database, scheduler *workerpool.Scheduler) *Prefetcher {
	return &Prefetcher{database, scheduler, scheduler.NewPool(prefetchWorkerCount, maxQueuedPrefetches)}
}

// Close waits for the prefetches that have started.
func (p *Prefetcher) Close() { p.workers.Close() }

// TouchRows makes the following lookups of the rows that requests write cheaper. It may be called at any time.
func (s *State) TouchRows(requests []*protocol.WriteRequest) {
	toucher := rowToucher{rows: &s.rows, touchesVersions: true}
	for _, request := range requests {
		for _, encoded := range request.Mutations {
			if toucher.addKey(encoded.Key); encoded.Kind == protocol.MutationKind_MUTATION_INSERT {
				toucher.addCeiling(encoded.Key)
			}
		}
	}
	toucher.flush()
}

// AppendCacheMisses appends the keys that request names and the row cache lacks. They alias
// request. It needs no access to the State, so it may be called at any time.
func (s *State) AppendCacheMisses(misses []CacheMiss, request *protocol.WriteRequest, checksDuplicates bool) []CacheMiss {
	if s.rows.cache == nil {
		return misses
	}
	addKey := func(key []byte) {
		if miss, isHit := s.rows.get(key, nil); !isHit {
			misses = append(slices.Grow(misses, 4), miss)
		}
	}
	for _, encoded := range request.Mutations {
		if checksDuplicates || encoded.Kind != protocol.MutationKind_MUTATION_INSERT {
			addKey(encoded.Key)
		}
	}
	for _, check := range request.RowChecks {
		addKey(check.Key)
	}
	return misses
}

// StartLoading loads misses in the background. It takes ownership of them, and does not block.
func (p *Prefetcher) StartLoading(layout *protocol.KeyLayout, misses []CacheMiss) {
	if len(misses) > 0 {
		job := p.newJob(layout, misses)
		p.addWorkers(job, job.countChunks())
	}
}

// Load is like StartLoading, but takes part in the work and waits for its end.
func (p *Prefetcher) Load(layout *protocol.KeyLayout, misses []CacheMiss) {
	job := p.newJob(layout, misses)
	workerCount := job.countChunks()
	if !p.scheduler.IsDiskActive() {
		workerCount = p.scheduler.CountUsefulCPUs(seekCost * time.Duration(len(job.misses)))
	}
	p.addWorkers(job, workerCount-1)
	job.loadChunks()
	job.unfinishedChunks.Wait()
}

func (p *Prefetcher) newJob(layout *protocol.KeyLayout, misses []CacheMiss) *prefetchJob {
	slices.SortFunc(misses, func(left, right CacheMiss) int { return bytes.Compare(left.key, right.key) })
	misses = slices.CompactFunc(misses, func(left, right CacheMiss) bool { return bytes.Equal(left.key, right.key) })
	job := &prefetchJob{database: p.database, layout: layout, misses: misses}
	job.unfinishedChunks.Add(job.countChunks())
	return job
}

func (p *Prefetcher) addWorkers(job *prefetchJob, count int) {
	count = min(count, maxWorkersPerPrefetch)
	for range count {
		p.workers.Submit(iteratorCost+seekCost*time.Duration(len(job.misses)/count), job.loadChunks)
	}
}

type prefetchJob struct {
	database         *storage.Database
	layout           *protocol.KeyLayout
	misses           []CacheMiss
	claimedCount     atomic.Int64 // Of misses.
	loadedBytes      atomic.Int64
	unfinishedChunks sync.WaitGroup
}

func (j *prefetchJob) countChunks() int { return (len(j.misses) + keysPerChunk - 1) / keysPerChunk }

// loadChunks returns once all chunks are claimed.
func (j *prefetchJob) loadChunks() {
	// After an error the evaluation seeks again, and reports it.
	reader := &storage.KeyReader{Database: j.database}
	defer func() { _ = reader.Close() }()
	for {
		first := int(j.claimedCount.Add(keysPerChunk)) - keysPerChunk
		if first >= len(j.misses) {
			return
		}
		for _, miss := range j.misses[first:min(first+keysPerChunk, len(j.misses))] {
			// If the workers are behind, the write's run has loaded the key by now.
			if !miss.isFillable() || j.loadedBytes.Load() > maxPrefetchBytes {
				continue
			}
			if value, err := reader.GetValue(miss.key); err == nil {
				j.loadedBytes.Add(int64(len(value)))
				miss.fill(j.layout, value)
			}
		}
		j.unfinishedChunks.Done()
	}
}
