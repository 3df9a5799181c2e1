package statemachine

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// A ceiling is an entry of the row cache that proves an ascending id absent without a seek. Its key is a
// prefix: a hash vector and a table or index id. Its value is a suffix that no key under the prefix exceeds.
//
// Invariant: every write that may add a key raises the ceiling of its prefix, and counts as a write of
// that entry, so CacheMiss.fill refuses a ceiling that was read before it. Otherwise a row would be
// reported absent, and its key could be inserted twice. See journal/key-ceilings.md.
const (
	// ceilingEpochBit separates the ceilings of an epoch from its rows.
	ceilingEpochBit = 1 << 63
	// absencesPerCeiling seeks for absent keys of one prefix justify the seek for its ceiling, which
	// may read the disk. One order does not reach it.
	absencesPerCeiling      = 8
	absenceCountersPerShard = 256
)

// absenceCounter tracks the most frequent of the prefixes that share it, by majority vote.
type absenceCounter struct{ hash, count uint32 }

// getCeilingPrefix returns nil for a raw key.
func getCeilingPrefix(layout *protocol.KeyLayout, key []byte) []byte {
	if layout != nil {
		if length := hashvector.GetVectorLength(layout) + rowcodec.IndexIDLength; len(key) > length {
			return key[:length]
		}
	}
	return nil
}

// isAboveCeiling reports whether a cached ceiling proves that no key starts with key.
func (c *cachedRows) isAboveCeiling(key []byte) bool {
	_, isAbove := c.checkCeiling(key)
	return isAbove
}

// checkCeiling is like isAboveCeiling, and also returns the miss of a ceiling that is not cached.
func (c *cachedRows) checkCeiling(key []byte) (miss CacheMiss, isAbove bool) {
	if prefix := getCeilingPrefix(c.layout, key); prefix != nil && c.cache != nil {
		miss, _ = c.cache.get(c.epoch.Load()|ceilingEpochBit, prefix, func(ceiling []byte) {
			isAbove = bytes.Compare(key[len(prefix):], ceiling) > 0
		})
	}
	return miss, isAbove
}

// getProbeScope returns the prefix of the keys that probePrefix may visit.
func (p *ReadPlan) getProbeScope() []byte {
	if p.ceilingMiss.key != nil {
		return p.ceilingMiss.key
	}
	return p.request.ProbedPrefix
}

// probePrefix reports whether no key starts with ProbedPrefix. If the same seek shows that no larger key
// follows either, ProbedPrefix becomes a ceiling, and the rows that are inserted under it need no seeks.
func (p *ReadPlan) probePrefix(iterator *storage.Iterator) (isEmpty bool, err error) {
	prefix, scope := p.request.ProbedPrefix, p.getProbeScope()
	isEmpty, isScopeExhausted, err := iterator.ProbePrefix(prefix, scope)
	if err == nil && isScopeExhausted && p.ceilingMiss.key != nil {
		p.ceilingMiss.insert(prefix[len(scope):])
	}
	return isEmpty, err
}

func (c *cachedRows) raiseCeiling(key []byte) uncommittedWrite {
	prefix, epoch := getCeilingPrefix(c.layout, key), c.epoch.Load()|ceilingEpochBit
	if prefix == nil {
		return uncommittedWrite{}
	}
	hash, suffix := hashEntry(epoch, prefix), key[len(prefix):]
	shard, write := c.cache.lockForWrite(hash)
	defer shard.mu.Unlock()
	switch slot, ceiling := shard.find(hash, epoch, prefix); {
	case slot == nil || bytes.Compare(suffix, ceiling) <= 0:
	case len(suffix) == len(ceiling):
		copy(ceiling, suffix)
	default:
		*slot = 0
		shard.insert(hash, epoch, prefix, suffix, c.cache.ringBytes)
	}
	return write
}

// countAbsence starts to load the ceiling of key once seeks have often found no row under its prefix.
func (c *RowCache) countAbsence(layout *protocol.KeyLayout, epoch uint64, key []byte) {
	prefix := getCeilingPrefix(layout, key)
	if epoch |= ceilingEpochBit; prefix != nil && c.Prefetcher != nil && c.voteForCeiling(hashEntry(epoch, prefix)) {
		prefix := bytes.Clone(prefix)
		c.Prefetcher.workers.Submit(iteratorCost, func() { c.loadCeiling(epoch, prefix) })
	}
}

func (c *RowCache) voteForCeiling(hash uint64) (isDue bool) {
	shard, _ := c.locateHash(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	switch counter := &shard.absences[hash/rowCacheShardCount%absenceCountersPerShard]; {
	case counter.count == 0 || counter.hash == uint32(hash>>32):
		counter.hash, counter.count = uint32(hash>>32), (counter.count+1)%absencesPerCeiling
		return counter.count == 0
	default:
		counter.count--
		return false
	}
}

// loadCeiling ignores storage errors, like a prefetch.
func (c *RowCache) loadCeiling(epoch uint64, prefix []byte) {
	miss, isHit := c.get(epoch, prefix, nil)
	if isHit {
		return
	}
	bounds := storage.Span{Start: prefix, End: hashvector.GetPrefixEnd(prefix)}
	iterator, err := storage.NewSpanIterator(c.Prefetcher.database, bounds)
	if err != nil {
		return
	}
	ceiling := []byte{}
	if iterator.SeekLT(bounds.End) {
		ceiling = append(ceiling, iterator.Key()[len(prefix):]...)
	}
	if iterator.Close() == nil {
		miss.insert(ceiling)
	}
}
