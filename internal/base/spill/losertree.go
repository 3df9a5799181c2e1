package spill

import "math"

// loserTree merges runs with one comparison for each of its levels. Equal keys come in the order of the cursors.
type loserTree struct {
	cursors []*runCursor // Nil at the end of a run.
	compare func(left, right []byte) int
	// nodes[0] is the first of all. Any other node has the later of the firsts of its subtrees, which are 2n and 2n+1.
	nodes []treeNode
}

// treeNode is a cursor with the prefix of its key, as in a pairRef.
type treeNode struct {
	high, low   uint64
	cursorIndex int
}

func newLoserTree(cursors []*runCursor, compare func(left, right []byte) int) *loserTree {
	if len(cursors) == 0 {
		cursors = append(cursors, nil)
	}
	t := &loserTree{cursors: cursors, compare: compare, nodes: make([]treeNode, len(cursors))}
	t.nodes[0] = t.buildSubtree(1)
	return t
}

// buildSubtree returns the first of the subtree at position.
func (t *loserTree) buildSubtree(position int) treeNode {
	if position >= len(t.nodes) {
		return t.newLeaf(position - len(t.nodes))
	}
	first, second := t.buildSubtree(2*position), t.buildSubtree(2*position+1)
	if t.isKeyBefore(second.cursorIndex, first.cursorIndex) {
		first, second = second, first
	}
	t.nodes[position] = second
	return first
}

func (t *loserTree) newLeaf(cursorIndex int) treeNode {
	leaf := treeNode{cursorIndex: cursorIndex}
	if cursor := t.cursors[cursorIndex]; cursor == nil {
		leaf.high, leaf.low = math.MaxUint64, math.MaxUint64
	} else if t.compare == nil {
		leaf.high, leaf.low = readPrefix(cursor.pair.Key)
	}
	return leaf
}

func (t *loserTree) isKeyBefore(leftIndex, rightIndex int) bool {
	left, right := t.cursors[leftIndex], t.cursors[rightIndex]
	if left == nil || right == nil {
		return left != nil
	}
	order := compareKeys(t.compare, left.pair.Key, right.pair.Key)
	return order < 0 || order == 0 && leftIndex < rightIndex
}

// getFirst returns nil once all runs have ended.
func (t *loserTree) getFirst() *runCursor { return t.cursors[t.nodes[0].cursorIndex] }

// replaceFirst must follow each advance of the first cursor.
func (t *loserTree) replaceFirst(isValid bool) {
	cursorIndex := t.nodes[0].cursorIndex
	if !isValid {
		t.cursors[cursorIndex] = nil
	}
	first := t.newLeaf(cursorIndex)
	for position := (len(t.nodes) + cursorIndex) / 2; position > 0; position /= 2 {
		node := &t.nodes[position]
		if node.high < first.high || node.high == first.high &&
			(node.low < first.low || node.low == first.low && t.isKeyBefore(node.cursorIndex, first.cursorIndex)) {
			first, *node = *node, first
		}
	}
	t.nodes[0] = first
}
