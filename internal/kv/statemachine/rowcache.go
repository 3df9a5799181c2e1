package statemachine

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	rowCacheShardCount = 64
	cacheLineBytes     = 64
	// A bucket is one processor cache line. It indexes about four entries of 160 bytes.
	slotsPerBucket     = cacheLineBytes / 8
	ringBytesPerBucket = 640
	// A slot is 16 bits of the key's hash above the entry's position. Zero is an empty slot.
	positionBits = 48
	positionMask = 1<<positionBits - 1
	// An entry is: epoch (8 bytes) | key length (2) | value length (2) | key | value.
	entryHeaderBytes = 12
	maxEntryBytes    = 8 << 10
	// absentLength is the value length of a key that has no row.
	absentLength = math.MaxUint16

	versionsPerShard = 256
	// A version counts the writes of some keys in units of versionStep, and below that
	// the ones that are not committed yet.
	versionStep = 1 << 32
)

// RowCache holds recently read or written rows of all partitions of a store, and keys
// that have no row, so that a write or a point read costs a hash lookup instead of a seek.
// It has no pointers for the collector to follow, and is safe for concurrent use.
// See journal/apply.md.
type RowCache struct {
	// Prefetcher, if it is set before the first use, loads the ceilings.
	Prefetcher *Prefetcher

	shards    [rowCacheShardCount]rowCacheShard
	ringBytes int
	lastEpoch atomic.Uint64
	keys      keyCache // Puts the keys of the rows in order.
	// readTables has bit id%64 set once a row of table id was read by key. Writes to
	// other tables, and to most indexes, are cached only while there is unused space.
	readTables atomic.Uint64
}

// rowCacheShard is a ring of entries, which overwrites the oldest, and a
// set-associative index. Both are allocated by the first insertion.
type rowCacheShard struct {
	mu          sync.Mutex
	isAllocated atomic.Bool
	buckets     [][slotsPerBucket]uint64
	ring        []byte
	// head is the position of the next entry, which is stored at head%len(ring).
	head       uint64
	hasWrapped bool
	versions   [versionsPerShard]atomic.Uint64 // Raised under mu.
	absences   [absenceCountersPerShard]absenceCounter
}

// cachedRows is one State's part of a RowCache. The zero value caches nothing.
//
// Invariant: an entry of this epoch whose key the partition owns equals the row in
// the applied state. Apply records each write, and a State whose rows may have
// changed in another way, by a snapshot or a merge, gets a new epoch. The pieces of
// a split share the parent's, because each key has only one owner among them.
type cachedRows struct {
	cache  *RowCache
	layout *protocol.KeyLayout
	epoch  atomic.Uint64
}

// CacheMiss is a key that the row cache lacked, and the permission to cache its row.
// The zero value caches nothing.
//
// Invariant: fill caches a row only if no write of its key was uncommitted at the miss or
// has been recorded since. Any iterator opened after the miss then has the current row.
// Otherwise a slow read could bring back an overwritten one.
type CacheMiss struct {
	key                  []byte
	cache                *RowCache
	epoch, hash, version uint64
}

// uncommittedWrite keeps a key from being filled until the database has its new row.
type uncommittedWrite struct{ version *atomic.Uint64 }

// NewRowCache returns a cache that uses at most capacityBytes.
func NewRowCache(capacityBytes int64) *RowCache {
	keyBytes := capacityBytes / keyCacheDivisor
	capacityBytes -= keyBytes
	bucketCount := max(1, int(capacityBytes/rowCacheShardCount/(ringBytesPerBucket+8*slotsPerBucket)))
	return &RowCache{ringBytes: bucketCount * ringBytesPerBucket, keys: keyCache{capacityBytes: int(keyBytes)}}
}

// UseRowCache makes a State that Load returned, and its descendants, use cache.
func (s *State) UseRowCache(cache *RowCache) {
	if cache != nil {
		s.rows.cache = cache
		s.rows.startEpoch()
	}
}

// startEpoch discards the State's entries.
func (c *cachedRows) startEpoch() {
	if c.cache != nil {
		c.epoch.Store(c.cache.lastEpoch.Add(1))
	}
}

func (c *cachedRows) shareEpoch(parent *cachedRows) {
	c.cache, c.layout = parent.cache, parent.layout
	c.epoch.Store(parent.epoch.Load())
}

func hashEntry(epoch uint64, key []byte) uint64 { return xxh3.Hash(key) ^ epoch*0x9e3779b97f4a7c15 }

func (c *RowCache) locateHash(hash uint64) (shard *rowCacheShard, version *atomic.Uint64) {
	shard = &c.shards[hash%rowCacheShardCount]
	return shard, &shard.versions[hash/rowCacheShardCount%versionsPerShard]
}

// get calls visit, if it is not nil, with the cached value of key, which it must not
// retain. The value is nil if the key has no row.
func (c *cachedRows) get(key []byte, visit func(value []byte)) (miss CacheMiss, isHit bool) {
	if c.cache == nil {
		return miss, false
	}
	if miss, isHit = c.cache.get(c.epoch.Load(), key, visit); isHit || !c.isAboveCeiling(key) {
		return miss, isHit
	}
	if visit != nil {
		visit(nil)
	}
	return CacheMiss{}, true
}

func (c *RowCache) get(epoch uint64, key []byte, visit func(value []byte)) (miss CacheMiss, isHit bool) {
	hash := hashEntry(epoch, key)
	shard, version := c.locateHash(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	slot, value := shard.find(hash, epoch, key)
	if slot == nil {
		return CacheMiss{key, c, epoch, hash, version.Load()}, false
	}
	if visit != nil {
		visit(value)
	}
	return miss, true
}

// isFillable reports whether fill would cache the row now.
func (m CacheMiss) isFillable() bool {
	shard, isFillable := m.lockShard()
	shard.mu.Unlock()
	return isFillable
}

func (m CacheMiss) lockShard() (shard *rowCacheShard, isFillable bool) {
	shard, version := m.cache.locateHash(m.hash)
	shard.mu.Lock()
	slot, _ := shard.find(m.hash, m.epoch, m.key)
	return shard, slot == nil && m.version%versionStep == 0 && version.Load() == m.version
}

// fill caches value, which is nil without a row, from an iterator that was opened after the miss.
func (m CacheMiss) fill(layout *protocol.KeyLayout, value []byte) {
	if m.cache == nil {
		return
	}
	if value == nil {
		m.cache.countAbsence(layout, m.epoch, m.key)
	} else if bit := getTableBit(layout, m.key); m.cache.readTables.Load()&bit != bit {
		m.cache.readTables.Or(bit)
	}
	m.insert(value)
}

func (m CacheMiss) insert(value []byte) {
	shard, isFillable := m.lockShard()
	defer shard.mu.Unlock()
	if isFillable {
		shard.insert(m.hash, m.epoch, m.key, value, m.cache.ringBytes)
	}
}

// recordWrite updates the entries that a write of key affects, and appends them to uncommitted.
// A nil value is a deletion.
func (c *cachedRows) recordWrite(uncommitted []uncommittedWrite, key, value []byte) []uncommittedWrite {
	if c.cache == nil {
		return uncommitted
	}
	write, hadRow := c.replaceRow(key, value)
	if value != nil && !hadRow {
		uncommitted = append(uncommitted, c.raiseCeiling(key))
	}
	return append(uncommitted, write)
}

func (c *cachedRows) replaceRow(key, value []byte) (_ uncommittedWrite, hadRow bool) {
	epoch := c.epoch.Load()
	hash := hashEntry(epoch, key)
	shard, write := c.cache.lockForWrite(hash)
	defer shard.mu.Unlock()
	slot, cached := shard.find(hash, epoch, key)
	if cached != nil && value != nil && len(value) == len(cached) {
		copy(cached, value)
		return write, true
	}
	if slot != nil {
		*slot = 0
	}
	if value != nil && (!shard.hasWrapped || c.cache.readTables.Load()&getTableBit(c.layout, key) != 0) {
		shard.insert(hash, epoch, key, value, c.cache.ringBytes)
	}
	return write, cached != nil
}

func (c *RowCache) lockForWrite(hash uint64) (*rowCacheShard, uncommittedWrite) {
	shard, version := c.locateHash(hash)
	shard.mu.Lock()
	version.Add(versionStep + 1)
	return shard, uncommittedWrite{version}
}

func (w uncommittedWrite) markCommitted() {
	if w.version != nil {
		w.version.Add(math.MaxUint64) // Subtracts one.
	}
}

// getTableBit returns zero for a raw key.
func getTableBit(layout *protocol.KeyLayout, key []byte) uint64 {
	if layout == nil {
		return 0
	}
	id, _ := rowcodec.GetIndexID(layout, key)
	return 1 << (id % 64)
}

func (s *rowCacheShard) getBucket(hash uint64) *[slotsPerBucket]uint64 {
	return &s.buckets[uint64(uint32(hash/rowCacheShardCount))*uint64(len(s.buckets))>>32]
}

func hasTag(slot, hash uint64) bool { return (slot^hash)>>positionBits == 0 }

func (s *rowCacheShard) getEntry(slot uint64) []byte {
	return s.ring[slot&positionMask%uint64(len(s.ring)):]
}

// getAge returns the distance of a slot's entry from head. The entry is overwritten
// if that exceeds the length of the ring.
func (s *rowCacheShard) getAge(slot uint64) uint64 { return s.head - slot&positionMask }

// find returns the slot of key, or nil, and its value inside the ring, which is nil without a row.
func (s *rowCacheShard) find(hash, epoch uint64, key []byte) (slot *uint64, value []byte) {
	if s.ring == nil {
		return nil, nil
	}
	bucket := s.getBucket(hash)
	for index, candidate := range bucket {
		if !hasTag(candidate, hash) || s.getAge(candidate) > uint64(len(s.ring)) {
			continue
		}
		entry := s.getEntry(candidate)
		keyEnd := entryHeaderBytes + int(binary.LittleEndian.Uint16(entry[8:]))
		if binary.LittleEndian.Uint64(entry) == epoch && bytes.Equal(entry[entryHeaderBytes:keyEnd], key) {
			if length := binary.LittleEndian.Uint16(entry[10:]); length != absentLength {
				value = entry[keyEnd:][:length]
			}
			return &bucket[index], value
		}
	}
	return nil, nil
}

// insert adds an entry for a key that has none, in place of the oldest of its bucket.
func (s *rowCacheShard) insert(hash, epoch uint64, key, value []byte, ringBytes int) {
	size, capacity := uint64(entryHeaderBytes+len(key)+len(value)), uint64(ringBytes)
	if size > min(maxEntryBytes, capacity) {
		return
	}
	if s.ring == nil || s.head+2*size > positionMask {
		if clear(s.buckets); s.ring == nil {
			s.ring, s.buckets = make([]byte, ringBytes), make([][slotsPerBucket]uint64, ringBytes/ringBytesPerBucket)
			s.isAllocated.Store(true)
		}
		s.head = 2 * capacity // Position zero, that of an empty slot, counts as overwritten.
	}
	if remaining := capacity - s.head%capacity; remaining <= size {
		s.head, s.hasWrapped = s.head+remaining, true
	}
	entry := binary.LittleEndian.AppendUint64(s.ring[s.head%capacity:][:0], epoch)
	entry = binary.LittleEndian.AppendUint16(entry, uint16(len(key)))
	valueLength := uint16(len(value))
	if value == nil {
		valueLength = absentLength
	}
	entry = binary.LittleEndian.AppendUint16(entry, valueLength)
	copy(entry[len(entry):size], key)
	copy(entry[len(entry)+len(key):size], value)

	bucket, oldest := s.getBucket(hash), 0
	for index, slot := range bucket {
		if s.getAge(slot) > s.getAge(bucket[oldest]) {
			oldest = index
		}
	}
	bucket[oldest] = hash&^positionMask | s.head
	s.head += size
}
