package statemachine

import (
	"encoding/binary"
	"runtime"
)

const (
	// touchBatchSize is about the number of cache misses that a processor can have in progress.
	touchBatchSize = 16
	// The processor prefetches the rest of a row that is longer than maxTouchedBytes.
	maxTouchedBytes = 1024
)

// rowToucher loads the processor's cache for lookups that are about to follow. A lookup misses that cache
// twice in sequence, for its bucket and its entry, and its lock keeps the next lookup from starting.
// Here the misses of a batch of keys overlap. See journal/store-cpu.md.
type rowToucher struct {
	rows *cachedRows
	// touchesValues extends that to whole rows, for a caller that copies them.
	touchesValues bool
	// touchesVersions adds the counters that a write raises.
	touchesVersions bool
	hashes          [touchBatchSize]uint64
	count           int
}

func (t *rowToucher) addKey(key []byte) {
	t.addHash(hashEntry(t.rows.epoch.Load(), key))
}

// addCeiling adds the entry that an insertion of key raises.
func (t *rowToucher) addCeiling(key []byte) {
	if prefix := getCeilingPrefix(t.rows.layout, key); prefix != nil {
		t.addHash(hashEntry(t.rows.epoch.Load()|ceilingEpochBit, prefix))
	}
}

func (t *rowToucher) addHash(hash uint64) {
	t.hashes[t.count] = hash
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
		shard, version := cache.locateHash(hash)
		if shard.isAllocated.Load() {
			buckets[index] = shard.getBucket(hash)
			sum += buckets[index][0]
		}
		if t.touchesVersions {
			sum += version.Load()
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
	for index := 0; t.touchesValues && index < len(hashes); index++ {
		if entry := entries[index]; len(entry) > entryHeaderBytes {
			size := entryHeaderBytes + int(binary.LittleEndian.Uint16(entry[8:])) + int(binary.LittleEndian.Uint16(entry[10:]))
			for offset := min(size, len(entry), maxTouchedBytes) - 1; offset > cacheLineBytes; offset -= cacheLineBytes {
				sum += uint64(entry[offset])
			}
		}
	}
	runtime.KeepAlive(sum)
}
