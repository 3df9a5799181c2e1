package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// Limits on a partition's newestCache: about 600 KiB with integer keys.
const (
	maxNewestLists    = 128
	maxNewestRowLimit = 64
	maxNewestKeys     = maxNewestRowLimit + 8
	maxNewestKeyBytes = 128
	// maxNewestRows is how many values the list of a piece holds. A partition has
	// pieces of at most two sellers.
	maxNewestRows = 24
)

// newestCache remembers the last keys of the sellers whose newest rows are
// listed repeatedly, so that a list costs one lookup for each row instead of
// one seek for each of up to 256 hash vectors. For a piece of a split seller,
// which is read once for each list, it also holds the first rows, so that a page
// needs no lookup. It is not replicated. See journal/ordered-scans.md.
//
// An expensive scan adds an empty list, which collects the keys written from
// then on. The next scan adds the keys that it finds, and later scans use it.
type newestCache struct {
	isUsed atomic.Bool

	mu    sync.Mutex
	lists map[uint64]*newestList // By getListID. Guarded by mu, with their fields.
}

// newestList is a superset of the last keys of a selection.
//
// Invariant: once isFilled, every stored key of the selection whose suffix is at
// least that of the last element of keys is in keys. Apply adds each written key,
// and the filling scan began after the list existed, so no key falls between
// them. Otherwise a scan would miss a row.
type newestList struct {
	selection *protocol.Selection
	keys      [][]byte // Immutable elements, by descending suffix.
	isFilled  bool
	// Invariant: rows[i] is the current state of keys[i], or unknown. Apply replaces
	// it on each write, and the filling scan adds only keys that are not listed.
	rows      []listedRow
	holdsRows bool
}

// listedRow is what a newestList knows about the value of a key.
type listedRow struct {
	isKnown bool
	value   []byte // Immutable; nil if the row is deleted.
}

func newListedRow(value []byte) listedRow {
	if len(value) > maxCandidateValueBytes {
		return listedRow{}
	}
	return listedRow{isKnown: true, value: bytes.Clone(value)}
}

// newestPlan is what a scan found in the cache, at the applied state that it reads.
type newestPlan struct {
	cache *newestCache // Nil if the scan cannot use the cache.
	id    uint64
	list  *newestList // Nil if there is none.
	keys  [][]byte    // Nil unless the list is filled.
	// page is the whole answer, if the list holds its rows.
	page    *protocol.ReadResponse
	isPiece bool
}

func getListID(prefix []byte, scannedID uint32) uint64 {
	return xxh3.HashSeed(prefix, uint64(scannedID))
}

// getListPrefixLength returns the length of all hashes but the last.
func getListPrefixLength(layout *protocol.KeyLayout) int {
	return hashvector.GetPrefixLength(layout, int(layout.ColumnCount)-1)
}

// planScan accepts the first rows, in descending order, of the keys that start
// with fixed columns. selection is clipped to the partition.
func (c *newestCache) planScan(layout *protocol.KeyLayout, scan *protocol.ScanRequest, selection *protocol.Selection) (plan newestPlan) {
	if scan.Order != protocol.ScanOrder_ORDER_DESCENDING || scan.CountOnly || scan.RowLimit == 0 || scan.RowLimit > maxNewestRowLimit ||
		len(selection.Filter) > 0 || layout.GetColumnCount() < 2 || !bytes.Equal(selection.Upper, hashvector.GetPrefixEnd(selection.Lower)) {
		return plan
	}
	prefix := make([]byte, getListPrefixLength(layout))
	copy(prefix, selection.Start) // A boundary has no trailing zeros.
	endOrder := bytes.Compare(selection.End, hashvector.GetPrefixEnd(prefix))
	if endOrder > 0 {
		return plan
	}
	plan.isPiece = endOrder < 0 || bytes.Compare(selection.Start, prefix) > 0
	plan.cache, plan.id = c, getListID(prefix, getScannedID(selection))
	c.mu.Lock()
	defer c.mu.Unlock()
	if list := c.lists[plan.id]; list != nil && list.selection.EqualVT(selection) {
		if plan.list = list; list.isFilled {
			if plan.page = list.buildPage(scan); plan.page == nil {
				plan.keys = slices.Clone(list.keys)
			}
		}
	}
	return plan
}

// buildPage returns nil unless the list knows the first scan.RowLimit rows.
func (l *newestList) buildPage(scan *protocol.ScanRequest) *protocol.ReadResponse {
	if len(l.rows) < int(scan.RowLimit) || scan.ComputeDigest {
		return nil
	}
	page := &protocol.ReadResponse{Rows: make([]byte, 0, int(scan.RowLimit)*(len(l.keys[0])+len(l.rows[0].value)+16))}
	for index, row := range l.rows {
		if !row.isKnown {
			break
		}
		if row.value == nil {
			continue
		}
		key := l.keys[index]
		page.Rows = protocol.AppendPackedRow(page.Rows, protocol.PackedRow{Key: key, Value: row.value})
		if page.RowCount++; page.RowCount == uint64(scan.RowLimit) {
			page.ResumeKey, page.LastSuffix, page.ExaminedCount = l.selection.End, key[l.selection.VectorLength:], uint64(index+1)
			return page
		}
	}
	return nil
}

// addWrite must be called for each key that a request sets, or deletes with a nil value.
func (c *newestCache) addWrite(layout *protocol.KeyLayout, key, value []byte) {
	vectorLength := hashvector.GetVectorLength(layout)
	if len(key) < vectorLength+4 {
		return
	}
	id := getListID(key[:getListPrefixLength(layout)], binary.BigEndian.Uint32(key[vectorLength:]))
	c.mu.Lock()
	defer c.mu.Unlock()
	if list := c.lists[id]; list != nil && list.selection.ContainsKey(key) && !list.addWrite(key, value) {
		delete(c.lists, id)
	}
}

func (l *newestList) findKey(key []byte) (index int, found bool) {
	vectorLength := l.selection.VectorLength
	return slices.BinarySearchFunc(l.keys, key, func(listed, key []byte) int { return bytes.Compare(key[vectorLength:], listed[vectorLength:]) })
}

// addWrite returns false if the key is too long, which makes the list invalid.
func (l *newestList) addWrite(key, value []byte) bool {
	index, found := l.findKey(key)
	if found && index < len(l.rows) {
		l.rows[index] = newListedRow(value)
	}
	// Until it is filled, a list of rows needs the deleted keys too: the scan may have seen them.
	if found || value == nil && (l.isFilled || !l.holdsRows) {
		return true
	}
	return l.insertKey(index, key, func() listedRow { return newListedRow(value) })
}

func (l *newestList) insertKey(index int, key []byte, getRow func() listedRow) bool {
	// Nothing is known about the keys below the last one of a filled or trimmed list.
	if index == len(l.keys) && (l.isFilled || index == maxNewestKeys) {
		return true
	}
	l.keys = slices.Insert(l.keys, index, bytes.Clone(key))
	l.keys = l.keys[:min(len(l.keys), maxNewestKeys)]
	if l.holdsRows && index <= len(l.rows) && index < maxNewestRows {
		l.rows = slices.Insert(l.rows, index, getRow())
		l.rows = l.rows[:min(len(l.rows), maxNewestRows)]
	}
	return len(key) <= maxNewestKeyBytes
}

// recordScan fills the plan's list with the first keys that a complete scan
// found, or replaces it by an empty one if it is missing or was too short.
func (p newestPlan) recordScan(selection *protocol.Selection, first []candidate) {
	c := p.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.list != nil && p.keys == nil {
		if c.lists[p.id] == p.list && !p.list.isFilled && !p.list.fill(first) {
			delete(c.lists, p.id)
		}
		return
	}
	if c.lists == nil {
		c.lists = map[uint64]*newestList{}
	}
	for id := range c.lists {
		if len(c.lists) < maxNewestLists {
			break
		}
		delete(c.lists, id) // Random eviction.
	}
	c.lists[p.id] = &newestList{selection: selection.CloneVT(), holdsRows: p.isPiece && getScannedID(selection) == selection.TableId}
	c.isUsed.Store(true)
}

func (l *newestList) fill(first []candidate) bool {
	for _, found := range first {
		key := found.data[:found.keyLength]
		getRow := func() listedRow {
			if !found.hasValue {
				return listedRow{}
			}
			return newListedRow(found.data[found.keyLength:])
		}
		if index, isListed := l.findKey(key); !isListed && !l.insertKey(index, key, getRow) {
			return false
		}
	}
	// The scan says nothing about the keys below its last one.
	last, vectorLength := first[len(first)-1], l.selection.VectorLength
	l.keys = slices.DeleteFunc(l.keys, func(key []byte) bool {
		return bytes.Compare(key[vectorLength:], last.data[vectorLength:last.keyLength]) < 0
	})
	l.rows, l.isFilled = l.rows[:min(len(l.rows), len(l.keys))], true
	return true
}

// addListedKeys fills the page from the keys of a newestList, and reports whether they sufficed.
func (p *pageBuilder) addListedKeys(selection *protocol.Selection, keys [][]byte) (bool, error) {
	for index, key := range keys {
		if p.onKey != nil {
			p.onKey()
		}
		value, err := seekValue(p.lookup, key)
		if err == nil && value != nil {
			err = p.addEntry(key, value)
		}
		if err != nil {
			return false, err
		}
		if p.isFull() {
			p.response.ResumeKey, p.response.LastSuffix = selection.End, key[selection.VectorLength:]
			p.response.ExaminedCount = uint64(index + 1)
			return true, nil
		}
	}
	return false, nil
}
