package statemachine

import (
	"bytes"
	"container/list"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// keyCacheDivisor gives the keyCache its share of a RowCache's memory. A key is about a fifth of a narrow row.
const keyCacheDivisor = 6

// recentScanCount is about the number of small sellers whose rows a RowCache of the default size can hold.
const recentScanCount = 4096

// keyCache holds the keys that ordered scans have read lately, merged over their hash vectors,
// for all partitions of a store. On disk a seller's keys are in order only within each of 256
// hash vectors, so an uncached page costs a seek for each. Apply keeps the cached ranges
// current; the rows come from the RowCache. See journal/ordered-scans.md.
type keyCache struct {
	capacityBytes int

	mu        sync.Mutex
	usedBytes int       // Guarded by mu.
	runs      list.List // Of *keyRun, the last one read first. Guarded by mu.
	// recentScans has the hashes of the key index ids that were scanned lately, each at the index of its low bits. Guarded by mu.
	recentScans [recentScanCount]uint32
}

// admitScan reports whether a cheap scan of id is worth caching: if it was also made lately, or evicts nothing.
// Among very many sellers, most are not listed again before their eviction.
func (c *keyCache) admitScan(id string) bool {
	hash := xxh3.HashString(id)
	c.mu.Lock()
	defer c.mu.Unlock()
	recent := &c.recentScans[hash%recentScanCount]
	isRepeated := *recent == uint32(hash>>32)
	*recent = uint32(hash >> 32)
	return isRepeated || c.usedBytes < c.capacityBytes/2
}

// cachedKeys is one State's part of a keyCache. The runs of a replaced one wait for eviction.
//
// Invariant: a cached run holds exactly the stored keys of its range. Apply passes every write
// to it, and a new one gets the writes since its scan from the changeLog. Otherwise a scan would
// miss a row. Runs change only in Apply, so PlanRead needs no lock to read one.
type cachedKeys struct {
	cache atomic.Pointer[keyCache] // Nil until the first run.
	runs  map[string][]*keyRun     // By getKeyIndexID; sorted and disjoint. Guarded by keyCache.mu.
	// scans holds those of the tables that are in progress, by id and first suffix.
	scans    singleflight.Group
	versions atomic.Pointer[rowVersions] // Nil until a run has a column.

	// Guarded by changeLog.mu.
	prefixLengths uint64 // Has the bit of each length of a hash prefix in runs.
	indexIDs      uint64 // Has bit id%64 of each table or index in runs.
	vectorLength  int
}

// getKeyIndexID returns a hash prefix followed by the id of the scanned table or index, if selection
// spans exactly the partition's keys under that prefix. It returns "" for any other span.
func getKeyIndexID(partition *protocol.Descriptor, selection *protocol.Selection) string {
	layout := partition.Layout
	if layout == nil || hashvector.GetVectorLength(layout) != int(selection.VectorLength) {
		return ""
	}
	for columnCount := int(layout.ColumnCount) - 1; columnCount >= 0; columnCount-- {
		prefix := make([]byte, hashvector.GetPrefixLength(layout, columnCount), maxKeyIndexIDBytes)
		copy(prefix, selection.Start) // A boundary has no trailing zeros.
		start := slices.MaxFunc([][]byte{prefix, partition.Start}, bytes.Compare)
		end := slices.MinFunc([][]byte{hashvector.GetPrefixEnd(prefix), partition.End}, bytes.Compare)
		if bytes.Equal(selection.Start, start) && bytes.Equal(selection.End, end) {
			return string(append(prefix, selection.Lower[:rowcodec.IndexIDLength]...))
		}
	}
	return ""
}

const maxKeyIndexIDBytes = hashvector.GroupPrefixLength + 8*hashvector.MaxColumnCount + rowcodec.IndexIDLength

// searchRuns returns the index of the first run that ends after suffix, or at it if includesEnd.
func searchRuns(runs []*keyRun, suffix []byte, includesEnd bool) int {
	return sort.Search(len(runs), func(index int) bool {
		order := bytes.Compare(runs[index].upper, suffix)
		return order > 0 || order == 0 && includesEnd
	})
}

func getScanStart(order protocol.ScanOrder, selection *protocol.Selection) []byte {
	if order == protocol.ScanOrder_ORDER_DESCENDING {
		return selection.Upper
	}
	return selection.Lower
}

// findRun returns the run in which a scan of selection starts, or nil.
func (k *cachedKeys) findRun(id string, order protocol.ScanOrder, selection *protocol.Selection) *keyRun {
	c := k.cache.Load()
	if c == nil {
		return nil
	}
	start, isDescending := getScanStart(order, selection), order == protocol.ScanOrder_ORDER_DESCENDING
	c.mu.Lock()
	defer c.mu.Unlock()
	runs := k.runs[id]
	index := searchRuns(runs, start, isDescending)
	if index == len(runs) {
		return nil
	}
	run := runs[index]
	if comparison := bytes.Compare(run.lower, start); comparison > 0 || comparison == 0 && isDescending {
		return nil
	}
	run.isRead = true
	c.runs.MoveToFront(run.element)
	return run
}

// maxRevertedKeys is about the number of seeks in a scan of a seller's hash vectors.
const maxRevertedKeys = 256

// copyRun is findRun for a caller that has released the State. The copy has the keys as of
// snapshot, from whose reader it takes those that were written since. It is nil if they are many.
func (k *cachedKeys) copyRun(
	snapshot *snapshotRows, reader *storage.KeyReader, id string, order protocol.ScanOrder, selection *protocol.Selection,
) (*keyRun, error) {
	var writtenKeys [][]byte
	changes, prefix := snapshot.changes, getHashPrefix(id)
	changes.mu.Lock()
	run := k.findRun(id, order, selection)
	addKey := func(changed change) {
		if run.coversKey(prefix, changed.key) {
			writtenKeys = append(writtenKeys, changed.key)
		}
	}
	if run == nil || !changes.visitChangesLocked(snapshot.cursor.LogId, snapshot.cursor.Position, addKey) ||
		len(writtenKeys) > maxRevertedKeys {
		changes.mu.Unlock()
		return nil, nil
	}
	run = run.copyRange(run.lower, run.upper)
	changes.mu.Unlock()
	for _, key := range writtenKeys {
		value, err := reader.GetValue(key)
		if err != nil {
			return nil, err
		}
		run.applyChange(change{key: key, value: value, isDeleted: value == nil})
	}
	return run, nil
}

func getHashPrefix(keyIndexID string) []byte {
	return []byte(keyIndexID[:len(keyIndexID)-rowcodec.IndexIDLength])
}

// addRun caches run, which may be nil. A scan has read it from the state of snapshot.
func (k *cachedKeys) addRun(snapshot *snapshotRows, id string, run *keyRun) {
	if run == nil {
		return
	}
	changes, c := snapshot.changes, &snapshot.rows.cache.keys
	changes.mu.Lock()
	defer changes.mu.Unlock()
	prefix, isValid := getHashPrefix(id), true
	isKnown := changes.visitChangesLocked(snapshot.cursor.LogId, snapshot.cursor.Position, func(changed change) {
		if run.coversKey(prefix, changed.key) {
			isValid = isValid && run.applyChange(changed)
		}
	})
	if !isKnown || !isValid {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	k.cache.Store(c)
	k.vectorLength, k.prefixLengths = run.vectorLength, k.prefixLengths|1<<len(prefix)
	k.indexIDs |= getIndexIDBit([]byte(id[len(prefix):]))
	k.fillGaps(id, run)
	c.evictRuns()
}

// fillGaps caches the parts of added that no run covers.
func (k *cachedKeys) fillGaps(id string, added *keyRun) {
	for start := added.lower; bytes.Compare(start, added.upper) < 0; {
		runs, end := k.runs[id], added.upper
		index := searchRuns(runs, start, false)
		if index < len(runs) && bytes.Compare(runs[index].lower, start) <= 0 {
			start = runs[index].upper
			continue
		}
		if index < len(runs) && bytes.Compare(runs[index].lower, end) < 0 {
			end = runs[index].lower
		}
		k.insertRuns(id, index, added.appendParts(nil, start, end))
		start = end
	}
}

func getIndexIDBit(suffix []byte) uint64 { return 1 << (suffix[rowcodec.IndexIDLength-1] % 64) }

// recordChange must be called for each write, together with its addition to the changeLog.
func (k *cachedKeys) recordChange(changed change) {
	prefixLengths := k.prefixLengths
	if len(changed.key) < k.vectorLength+rowcodec.IndexIDLength || k.indexIDs&getIndexIDBit(changed.key[k.vectorLength:]) == 0 {
		return
	}
	c := k.cache.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	for suffix := changed.key[k.vectorLength:]; prefixLengths != 0; prefixLengths &= prefixLengths - 1 {
		id := append(make([]byte, 0, maxKeyIndexIDBytes), changed.key[:bits.TrailingZeros64(prefixLengths)]...)
		runs := k.runs[string(append(id, suffix[:rowcodec.IndexIDLength]...))]
		if index := searchRuns(runs, suffix, false); index < len(runs) {
			k.updateRun(runs[index], index, changed)
		}
	}
	c.evictRuns()
}

// updateRun divides or compacts a run that has become full, or drops it if nobody has read it meanwhile.
func (k *cachedKeys) updateRun(run *keyRun, index int, changed change) {
	isValid := run.applyChange(changed)
	if isValid && len(run.data) <= maxKeyRunBytes {
		k.cache.Load().chargeRun(run, run.getSizeBytes())
		return
	}
	if k.removeRun(run); isValid && run.isRead {
		k.insertRuns(run.id, index, copyCells(run, run.appendParts(nil, run.lower, run.upper)))
	}
}

func (k *cachedKeys) insertRuns(id string, index int, added []*keyRun) {
	if k.runs == nil {
		k.runs = map[string][]*keyRun{}
	}
	k.runs[id] = slices.Insert(k.runs[id], index, added...)
	c := k.cache.Load()
	for _, run := range added {
		run.owner, run.id, run.element = k, id, c.runs.PushFront(run)
		c.chargeRun(run, run.getSizeBytes())
	}
}

func (k *cachedKeys) removeRun(run *keyRun) {
	runs := k.runs[run.id]
	index := searchRuns(runs, run.lower, false)
	if k.runs[run.id] = slices.Delete(runs, index, index+1); len(runs) == 1 {
		delete(k.runs, run.id)
	}
	c := k.cache.Load()
	c.runs.Remove(run.element)
	run.element = nil
	c.chargeRun(run, 0)
}

func (c *keyCache) chargeRun(run *keyRun, sizeBytes int) {
	c.usedBytes, run.chargedBytes = c.usedBytes+sizeBytes-run.chargedBytes, sizeBytes
}

func (c *keyCache) evictRuns() {
	for c.usedBytes > c.capacityBytes {
		run := c.runs.Back().Value.(*keyRun)
		run.owner.removeRun(run)
	}
}
