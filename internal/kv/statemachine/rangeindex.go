package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// listAffectingRanges returns the keys for which affectsSelection holds.
func listAffectingRanges(selection *protocol.Selection) []keyBounds {
	scanned := keyBounds{selection.Start, selection.End, selection.Lower, selection.Upper}
	if getScannedID(selection) == selection.TableId {
		return []keyBounds{scanned}
	}
	tablePrefix := binary.BigEndian.AppendUint32(nil, selection.TableId)
	rows := keyBounds{getFirstVector(selection), selection.End, tablePrefix, hashvector.GetPrefixEnd(tablePrefix)}
	return []keyBounds{scanned, rows}
}

// keyBounds is the keys "hash vector | suffix" in [start, end) with lower <= suffix < upper.
type keyBounds struct{ start, end, lower, upper []byte }

func (b *keyBounds) containsKey(key []byte, vectorLength int) bool {
	return len(key) >= vectorLength &&
		bytes.Compare(b.lower, key[vectorLength:]) <= 0 && bytes.Compare(key[vectorLength:], b.upper) < 0 &&
		bytes.Compare(b.start, key) <= 0 && bytes.Compare(key, b.end) < 0
}

// enclose widens b over other.
func (b *keyBounds) enclose(other *keyBounds) {
	b.start = slices.MinFunc([][]byte{b.start, other.start}, bytes.Compare)
	b.end = slices.MaxFunc([][]byte{b.end, other.end}, bytes.Compare)
	b.lower = slices.MinFunc([][]byte{b.lower, other.lower}, bytes.Compare)
	b.upper = slices.MaxFunc([][]byte{b.upper, other.upper}, bytes.Compare)
}

// findWrite returns the first key in b among writes, which are sorted, or nil. Under a
// hash vector with many writes it searches for the bounds instead of stepping.
func (b *keyBounds) findWrite(writes []*protocol.PreparedWrite, vectorLength int) []byte {
	var buffer []byte
	for target := b.start; ; {
		if target != nil {
			first, _ := slices.BinarySearchFunc(writes, target, compareWriteKey)
			writes, target = writes[first:], nil
		}
		if len(writes) == 0 || bytes.Compare(writes[0].Key, b.end) >= 0 {
			return nil
		}
		switch key := writes[0].Key; {
		case b.containsKey(key, vectorLength):
			return key
		case len(key) < vectorLength || vectorLength == 0 || len(writes) <= stepsPerSeek ||
			!bytes.HasPrefix(writes[stepsPerSeek].Key, key[:vectorLength]):
			writes = writes[1:]
		case bytes.Compare(key[vectorLength:], b.lower) < 0:
			buffer = append(append(buffer[:0], key[:vectorLength]...), b.lower...)
			target = buffer
		default:
			writes, target = writes[1:], hashvector.GetPrefixEnd(key[:vectorLength])
		}
	}
}

// writeScope is the span and the table or index of a selection, in one fragment.
type writeScope struct {
	fragment   *protocol.PreparedFragment
	start, end string
	scannedID  uint32
}

// hasWrite reports whether any selection with the scope of selection is affected by the fragment.
func (s writeScope) hasWrite(selection *protocol.Selection) bool {
	whole := selection.WithSpan(selection.Start, selection.End)
	whole.Lower = binary.BigEndian.AppendUint32(nil, s.scannedID)
	whole.Upper = hashvector.GetPrefixEnd(whole.Lower)
	return findWriteInSelection(s.fragment, whole) != nil
}

// mayAffectSelection is false if fragment has no write in the scope of selection, or none with its suffixes.
// The ranges of a request often share their scope, so a large fragment is searched once for all of them.
func (e *evaluation) mayAffectSelection(fragment *protocol.PreparedFragment, selection *protocol.Selection) bool {
	const minMemoizedWrites, maxMemoizedScopes = 256, 1024
	if len(fragment.Writes) < minMemoizedWrites || selection.TableId == 0 {
		return true
	}
	scope := writeScope{fragment, string(selection.Start), string(selection.End), getScannedID(selection)}
	hasWrite, isKnown := e.writtenScopes[scope]
	if !isKnown && len(e.writtenScopes) == maxMemoizedScopes {
		hasWrite = true
	} else if !isKnown {
		if hasWrite = scope.hasWrite(selection); e.writtenScopes == nil {
			e.writtenScopes = map[writeScope]bool{}
		}
		e.writtenScopes[scope] = hasWrite
	}
	return hasWrite && e.state.locks.hasAffectingSuffix(fragment, selection)
}

// hasAffectingSuffix is false if no write of fragment has a suffix that affects selection. The search of
// a range over many hash vectors visits each write, so the suffixes are sorted once instead.
func (f *lockFilter) hasAffectingSuffix(fragment *protocol.PreparedFragment, selection *protocol.Selection) bool {
	vectorLength := int(selection.VectorLength)
	index, isBuilt := f.suffixes[fragment]
	if !isBuilt {
		if index = newSuffixIndex(fragment.Writes, vectorLength); f.suffixes == nil {
			f.suffixes = map[*protocol.PreparedFragment]suffixIndex{}
		}
		f.suffixes[fragment] = index
	}
	return index.vectorLength != vectorLength || slices.ContainsFunc(listAffectingRanges(selection), index.hasSuffix)
}

// suffixIndex holds the keys of a fragment's writes without their hash vectors.
type suffixIndex struct {
	vectorLength int
	suffixes     [][]byte // Sorted.
}

func newSuffixIndex(writes []*protocol.PreparedWrite, vectorLength int) suffixIndex {
	suffixes := make([][]byte, len(writes))
	for position, write := range writes {
		suffixes[position] = write.Key[min(vectorLength, len(write.Key)):]
	}
	slices.SortFunc(suffixes, bytes.Compare)
	return suffixIndex{vectorLength, suffixes}
}

func (i suffixIndex) hasSuffix(bounds keyBounds) bool {
	position, _ := slices.BinarySearchFunc(i.suffixes, bounds.lower, bytes.Compare)
	return position < len(i.suffixes) && bytes.Compare(i.suffixes[position], bounds.upper) < 0
}

// rangeIndex finds out whether a key affects any of a fragment's read ranges, without visiting each.
// It has one boundsTree for each vector length, which is a single one in a valid request.
type rangeIndex map[int]boundsTree

// boundsTree is a balanced search tree: its root is the middle element, and its subtrees are the rest of each half.
type boundsTree []boundsNode

type boundsNode struct {
	own     keyBounds
	subtree keyBounds // Encloses own and all descendants.
}

func newRangeIndex(selections []*protocol.Selection) rangeIndex {
	index := rangeIndex{}
	for _, selection := range selections {
		vectorLength := int(selection.VectorLength)
		for _, bounds := range listAffectingRanges(selection) {
			index[vectorLength] = append(index[vectorLength], boundsNode{bounds, bounds})
		}
	}
	for _, tree := range index {
		slices.SortFunc(tree, func(left, right boundsNode) int {
			return cmp.Or(bytes.Compare(left.own.start, right.own.start), bytes.Compare(left.own.lower, right.own.lower))
		})
		tree.computeBounds()
	}
	return index
}

func (i rangeIndex) isAffectedBy(key []byte) bool {
	for vectorLength, tree := range i {
		if tree.containsKey(key, vectorLength) {
			return true
		}
	}
	return false
}

// computeBounds returns the bounds of the whole tree, which must not be empty.
func (t boundsTree) computeBounds() *keyBounds {
	middle := len(t) / 2
	for _, child := range [...]boundsTree{t[:middle], t[middle+1:]} {
		if len(child) > 0 {
			t[middle].subtree.enclose(child.computeBounds())
		}
	}
	return &t[middle].subtree
}

func (t boundsTree) containsKey(key []byte, vectorLength int) bool {
	middle := len(t) / 2
	return len(t) > 0 && t[middle].subtree.containsKey(key, vectorLength) &&
		(t[middle].own.containsKey(key, vectorLength) ||
			t[:middle].containsKey(key, vectorLength) || t[middle+1:].containsKey(key, vectorLength))
}
