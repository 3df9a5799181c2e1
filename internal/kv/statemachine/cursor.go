package statemachine

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// maxStepsBeforeSeek is how many keys outside the suffix bounds a cursor steps
// over before it seeks. A step costs about a tenth of a seek, so a seller with
// a few rows under each hash vector is read without seeks.
const maxStepsBeforeSeek = 8

// cursor visits the keys of a selection in storage order, skipping from one
// hash vector to the next. It does not evaluate the filter.
type cursor struct {
	iterator     *storage.Iterator
	end          []byte
	vectorLength int    // Zero for raw keys, which all match.
	lower, upper []byte // The caller may narrow these at any time.

	visitedCount int
	seekCount    int
	vectorCount  int
	// skippedVectorCount counts the hash vectors with keys outside the bounds; exactly, if visitsFirstKeys.
	skippedVectorCount int
	visitsFirstKeys    bool
	hasSkippedKey      bool // Under vector.

	keyBudget int
	onKey     func() // Called for each visited key, unless it is nil.
	// resumeKey is set once the budget is spent. It is the first hash vector
	// that was not visited, so no vector is left half done.
	resumeKey []byte
	vector    []byte // Of the previous key.
	target    []byte // Reused buffer.
}

// newCursor returns a cursor on a clone of iterator. The caller must close it.
func newCursor(
	iterator *storage.Iterator, selection *protocol.Selection, keyBudget int, filters ...storage.BlockFilter,
) (*cursor, error) {
	bounded, err := iterator.Clone(storage.Span{Start: selection.Start, End: selection.End}, filters...)
	c := &cursor{iterator: bounded, end: selection.End, lower: selection.Lower, upper: selection.Upper, keyBudget: keyBudget}
	if selection.TableId != 0 {
		c.vectorLength = int(selection.VectorLength)
	}
	return c, err
}

func (c *cursor) close() error { return c.iterator.Close() }

func (c *cursor) moveToFirst() bool { return c.skipToMatch(c.iterator.First()) }

func (c *cursor) moveToNext() bool { return c.skipToMatch(c.iterator.Next()) }

// moveToNextVector leaves the hash vector of the last match.
func (c *cursor) moveToNextVector() bool { return c.skipToMatch(c.seekNextVector()) }

func (c *cursor) isBudgetSpent() bool { return c.visitedCount > c.keyBudget }

func (c *cursor) skipToMatch(valid bool) bool {
	for stepCount := 0; valid; stepCount++ {
		if c.visitedCount++; c.onKey != nil {
			c.onKey()
		}
		if c.vectorLength == 0 && c.iterator.IsAbsent() {
			valid = c.iterator.Next()
			continue
		} else if c.vectorLength == 0 {
			return true
		}
		key := c.iterator.Key()
		split := min(c.vectorLength, len(key))
		if vector := key[:split]; !bytes.Equal(vector, c.vector) {
			if c.isBudgetSpent() && c.vector != nil {
				c.resumeKey = bytes.Clone(vector)
				return false
			}
			c.vector = append(c.vector[:0], vector...)
			c.vectorCount, c.hasSkippedKey = c.vectorCount+1, false
		}
		isBelow := bytes.Compare(key[split:], c.lower) < 0
		isInside := !isBelow && bytes.Compare(key[split:], c.upper) < 0
		if isInside && !c.iterator.IsAbsent() {
			return true
		}
		if !c.hasSkippedKey {
			c.skippedVectorCount, c.hasSkippedKey = c.skippedVectorCount+1, true
		}
		switch {
		case isInside, stepCount < maxStepsBeforeSeek:
			valid = c.iterator.Next()
		case isBelow:
			c.seekCount++
			valid = c.iterator.SeekGE(c.buildKey(c.lower))
		default:
			valid = c.seekNextVector()
		}
	}
	return false
}

// buildKey returns the key of suffix under the current hash vector, in a reused buffer.
func (c *cursor) buildKey(suffix []byte) []byte {
	c.target = append(append(c.target[:0], c.vector...), suffix...)
	return c.target
}

func (c *cursor) seekNextVector() bool {
	c.seekCount++
	target := c.buildKey(c.lower)
	if c.visitsFirstKeys {
		target = target[:len(c.vector)]
	}
	for index := len(c.vector) - 1; index >= 0; index-- {
		if target[index]++; target[index] != 0 {
			// Pebble would position every level even for a target beyond the upper bound.
			return bytes.Compare(target, c.end) < 0 && c.iterator.SeekGE(target)
		}
	}
	return false
}

// getResumeKey returns the key below which the cursor has visited everything.
// isAtMatch is the result of the last move.
func (c *cursor) getResumeKey(isAtMatch bool) []byte {
	switch {
	case isAtMatch:
		return bytes.Clone(c.iterator.Key())
	case c.resumeKey != nil:
		return c.resumeKey
	}
	return c.end
}
