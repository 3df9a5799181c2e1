package expression

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxLeafCandidateCount is how many candidates of a list a binary search compares one by one.
const maxLeafCandidateCount = 32

// listCandidate is a constant of an IN list, and the value that the column is compared with.
type listCandidate struct {
	node      *Node
	comparand rowcodec.Value
}

// RewriteLongLists returns n with each long "column IN (constants)" replaced by an equivalent binary
// search. The search consists of If, Less and In, so stores of every version can evaluate it.
func (n *Node) RewriteLongLists(schema *rowcodec.Schema) *Node {
	if n.operator == In && len(n.operands)-1 > maxLeafCandidateCount {
		if candidates, nulls, ok := sortCandidates(schema, n); ok {
			return buildBinarySearch(n.operands[0], candidates, nulls)
		}
	}
	rewritten := *n
	rewritten.operands = make([]*Node, len(n.operands))
	for index, operand := range n.operands {
		rewritten.operands[index] = operand.RewriteLongLists(schema)
	}
	return &rewritten
}

// sortCandidates returns the non-NULL candidates of list in the order of its comparison, and
// one NULL candidate if there is any. ok is false unless list compares a column with constants.
func sortCandidates(schema *rowcodec.Schema, list *Node) (candidates []listCandidate, nulls []*Node, ok bool) {
	// Only the whole list shows that all operands are compared as one type, and so have a total order.
	if _, err := CompileFilter(nil, schema, list, nil); err != nil || list.operands[0].operator != opColumn {
		return nil, nil, false
	}
	column := schema.Columns[list.operands[0].index]
	for _, operand := range list.operands[1:] {
		comparand, ok := column.ConvertComparand(operand.value)
		switch {
		case !ok || operand.operator != opConstant:
			return nil, nil, false
		case comparand.IsNull():
			nulls = []*Node{operand}
		default:
			candidates = append(candidates, listCandidate{node: operand, comparand: comparand})
		}
	}
	slices.SortFunc(candidates, func(left, right listCandidate) int {
		order, _ := rowcodec.Compare(left.comparand, right.comparand, column.Collation)
		return order
	})
	return candidates, nulls, true
}

// buildBinarySearch adds nulls to each leaf, because they make the result NULL for any value that is not found.
func buildBinarySearch(column *Node, candidates []listCandidate, nulls []*Node) *Node {
	if len(candidates) <= maxLeafCandidateCount {
		operands := append([]*Node{column}, nulls...)
		for _, candidate := range candidates {
			operands = append(operands, candidate.node)
		}
		return NewCall(In, operands...)
	}
	middle := len(candidates) / 2
	return NewCall(If, NewCall(Less, column, candidates[middle].node),
		buildBinarySearch(column, candidates[:middle], nulls), buildBinarySearch(column, candidates[middle:], nulls))
}
