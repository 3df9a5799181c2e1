package statemachine

import "runtime"

// touchBatchSize is about the number of cache misses that a processor can have in progress.
const touchBatchSize = 16

// rowToucher loads the processor's cache for lookups that are about to follow. A lookup misses that cache
// twice in sequence, for its bucket and its entry, and its lock keeps the next lookup from starting.
// Here the misses of a batch of keys overlap. See journal/store-cpu.md.
type rowToucher struct {
	rows   *cachedRows
	hashes [touchBatchSize]uint64
	count  int
}

func (t *rowToucher) addKey(key []byte) {
	t.hashes[t.count] = hashEntry(t.rows.epoch.Load(), key)
	if t.count++; t.count == touchBatchSize {
		t.flush()
	}
}

// flush reads without the shards' locks. That is safe because it uses no value, and any slot gives a valid offset.
//
//go:norace
func (t *rowToucher) flush() {
	cache, hashes, sum := t.rows.cache, t.hashes[:t.count], uint64(0)
	if t.count = 0; cache == nil || len(hashes) < 2 {
		return
	}
	var buckets [touchBatchSize]*[slotsPerBucket]uint64
	for index, hash := range hashes {
		if shard := &cache.shards[hash%rowCacheShardCount]; shard.isAllocated.Load() {
			buckets[index] = shard.getBucket(hash)
			sum += buckets[index][0]
		}
	}
	var entries [touchBatchSize][]byte
	for index, bucket := range buckets[:len(hashes)] {
		for slotIndex := 0; bucket != nil && slotIndex < slotsPerBucket; slotIndex++ {
			if slot := bucket[slotIndex]; hasTag(slot, hashes[index]) {
				entries[index] = cache.shards[hashes[index]%rowCacheShardCount].getEntry(slot)
			}
		}
	}
	for _, entry := range entries {
		if len(entry) > cacheLineBytes { // Two lines hold the key and the first columns.
			sum += uint64(entry[0] + entry[cacheLineBytes])
		}
	}
	runtime.KeepAlive(sum)
}
