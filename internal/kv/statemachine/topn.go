package statemachine

import (
	"bytes"
	"container/heap"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxCandidateCount limits the keys that one ordered page holds in memory.
	maxCandidateCount = 2048
	// maxCandidateValueBytes is the largest value that is copied with its key.
	maxCandidateValueBytes = 1024
	candidateArenaBytes    = 16 << 10
	// maxForwardMatches is how many keys of one hash vector a descending scan
	// takes going forward before it seeks to the vector's last key instead.
	maxForwardMatches = 4
)

// candidate is a key that may be among the first of an ordered page.
type candidate struct {
	data      []byte // The key, then the value if hasValue.
	keyLength int
	hasValue  bool
}

func (c candidate) getKey() []byte { return c.data[:c.keyLength] }

// topKeys keeps the first capacity keys in suffix order. Once it is full, it
// is a heap with the last of them at the root, and it narrows the cursor's
// bounds to the keys that would displace that one. The cost of a page is then
// about one seek for each hash vector, however many rows each has.
type topKeys struct {
	cursor     *cursor
	order      protocol.ScanOrder
	capacity   int
	candidates []candidate
	arena      []byte // Backs the candidates' next buffers.
	buffers    []pageBuffer
	bound      []byte // Reused buffer.
}

func (t *topKeys) getSuffix(c candidate) []byte { return c.data[t.cursor.vectorLength:c.keyLength] }

func (t *topKeys) compare(left, right candidate) int {
	return t.order.CompareSuffixes(t.getSuffix(left), t.getSuffix(right))
}

// Len, Less and Swap serve heap.Init and heap.Fix, which never push or pop.
func (t *topKeys) Len() int           { return len(t.candidates) }
func (t *topKeys) Less(i, j int) bool { return t.compare(t.candidates[i], t.candidates[j]) > 0 }
func (t *topKeys) Swap(i, j int)      { t.candidates[i], t.candidates[j] = t.candidates[j], t.candidates[i] }
func (t *topKeys) Push(any)           { panic("topKeys.Push is not supported") }
func (t *topKeys) Pop() any           { panic("topKeys.Pop is not supported") }

// addCurrentKey adds the cursor's key, which must be inside its bounds.
func (t *topKeys) addCurrentKey() error {
	key := t.cursor.iterator.Key()
	value, err := t.cursor.iterator.GetValue()
	if err != nil {
		return err
	}
	added := candidate{keyLength: len(key), hasValue: len(value) <= maxCandidateValueBytes}
	if !added.hasValue {
		value = nil
	}
	if len(t.candidates) == t.capacity {
		buffer := t.candidates[0].data[:0]
		if size := len(key) + len(value); cap(buffer) < size {
			buffer = t.allocateBuffer(max(size, 2*cap(buffer))) // The doubling bounds the abandoned buffers.
		}
		added.data = append(append(buffer, key...), value...)
		t.candidates[0] = added
		heap.Fix(t, 0)
	} else {
		added.data = append(append(t.allocateBuffer(len(key)+len(value)+16), key...), value...)
		if t.candidates = append(t.candidates, added); len(t.candidates) < t.capacity {
			return nil
		}
		heap.Init(t)
	}
	t.bound = append(t.bound[:0], t.getSuffix(t.candidates[0])...)
	if t.order == protocol.ScanOrder_ORDER_DESCENDING {
		t.bound = append(t.bound, 0)
		t.cursor.lower = t.bound
	} else {
		t.cursor.upper = t.bound
	}
	return nil
}

func (t *topKeys) allocateBuffer(size int) []byte {
	if len(t.arena) < size {
		t.buffers = append(t.buffers, pageBuffer{})
		t.arena = t.buffers[len(t.buffers)-1].allocateRows(max(size, candidateArenaBytes))
		t.arena = t.arena[:cap(t.arena)]
	}
	buffer := t.arena[:0:size]
	t.arena = t.arena[size:]
	return buffer
}

// release invalidates the candidates.
func (t *topKeys) release() {
	for index := range t.buffers {
		t.buffers[index].release()
	}
}

// collect visits the cursor's hash vectors and sorts the candidates.
func (t *topKeys) collect() error {
	c := t.cursor
	var vector []byte
	matchCount := 0 // Under vector.
	for isAtMatch := c.moveToFirst(); isAtMatch; {
		if !bytes.Equal(vector, c.vector) {
			vector, matchCount = append(vector[:0], c.vector...), 0
		}
		if matchCount++; t.order == protocol.ScanOrder_ORDER_DESCENDING && matchCount > maxForwardMatches {
			if err := t.collectBackward(bytes.Clone(c.iterator.Key())); err != nil {
				return err
			}
			isAtMatch = c.moveToNextVector()
			continue
		}
		if err := t.addCurrentKey(); err != nil {
			return err
		}
		isAtMatch = c.moveToNext()
	}
	slices.SortFunc(t.candidates, t.compare)
	return nil
}

// collectBackward adds the keys of the current hash vector from its upper bound down to firstKey.
func (t *topKeys) collectBackward(firstKey []byte) error {
	c := t.cursor
	c.seekCount++
	for valid := c.iterator.SeekLT(c.buildKey(c.upper)); valid; valid = c.iterator.Prev() {
		if c.visitedCount++; c.onKey != nil {
			c.onKey()
		}
		if key := c.iterator.Key(); bytes.Compare(key, firstKey) < 0 || bytes.Compare(key[c.vectorLength:], c.lower) < 0 {
			break
		}
		if c.iterator.IsAbsent() {
			continue
		}
		if err := t.addCurrentKey(); err != nil {
			return err
		}
	}
	return c.iterator.Error()
}

// collectMatches is collect for the keys whose rows match the filter of page. It only moves
// forward, which Pebble does fastest, so it costs at most as much as a scan in storage order.
func (t *topKeys) collectMatches(page *pageBuilder) error {
	c := t.cursor
	for isAtMatch := c.moveToFirst(); isAtMatch; isAtMatch = c.moveToNext() {
		row, err := page.readCurrentRow(c)
		if err != nil {
			return err
		}
		isMatch, err := page.matchRow(row.Value)
		if isMatch {
			err = t.addCurrentKey()
		}
		if err != nil {
			return err
		}
		if c.isBudgetSpent() {
			c.resumeKey = protocol.GetNextKey(c.iterator.Key())
			break
		}
	}
	slices.SortFunc(t.candidates, t.compare)
	return nil
}
