package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	porcupineTimeout = time.Minute
	// Porcupine's memory is quadratic in the length of a history, so a history is
	// cut after about this many operations, where its state is known.
	segmentLength = 256
)

// checkRegister checks with Porcupine that the tokens of a preloaded order
// behave as one linearizable register.
func checkRegister(report *Report, key Key, initialToken uint32, operations []*Operation) {
	for remaining := listRegisterOperations(operations); len(remaining) > 0; {
		segment := remaining[:findSegmentLength(remaining)]
		remaining = remaining[len(segment):]
		first, last := segment[0].Input.(*Operation), segment[len(segment)-1].Input.(*Operation)
		switch porcupine.CheckOperationsTimeout(newRegisterModel(initialToken), segment, porcupineTimeout) {
		case porcupine.Illegal:
			report.Addf(NotLinearizable, "%s: the %d operations from %s to %s have no valid order", key, len(segment), first, last)
			return
		case porcupine.Unknown:
			report.Addf(Inconclusive, "%s: Porcupine exceeded %s on the %d operations from %s", key, porcupineTimeout, len(segment), first)
			return
		case porcupine.Ok:
			initialToken = last.Token
		}
	}
}

func newRegisterModel(initialToken uint32) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initialToken },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(*Operation)
			if operation.Version == Absent {
				return false, state
			}
			return operation.Kind == Update || operation.Token == state.(uint32), operation.Token
		},
	}
}

// listRegisterOperations returns the reads and effective updates, by start time.
//
// No operation stays pending, which would make the search exponential. Tokens
// are unique, so an update of unknown outcome that no read returned can be
// omitted, and one that a read returned took effect before that read ended.
func listRegisterOperations(operations []*Operation) []porcupine.Operation {
	firstObserved := make(map[uint32]time.Duration)
	for _, operation := range operations {
		if end, ok := firstObserved[operation.Token]; isTokenRead(operation) && (!ok || operation.End < end) {
			firstObserved[operation.Token] = operation.End
		}
	}
	var converted []porcupine.Operation
	for _, operation := range operations {
		end, isIncluded := operation.End, isTokenRead(operation) || operation.Kind == Update && operation.Outcome == Acknowledged
		if operation.Kind == Update && operation.Outcome == Unknown {
			end, isIncluded = firstObserved[operation.Token]
		}
		if isIncluded {
			converted = append(converted, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(max(end, operation.Start))})
		}
	}
	slices.SortFunc(converted, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return converted
}

func isTokenRead(operation *Operation) bool {
	return operation.Kind == Read || operation.Kind == Lookup || operation.Kind == scan
}

// findSegmentLength returns the length of a prefix whose last operation overlaps
// no other, and thereby fixes the register's value.
func findSegmentLength(operations []porcupine.Operation) int {
	var latestReturn int64
	for index, operation := range operations[:len(operations)-1] {
		if index >= segmentLength && latestReturn < operation.Call && operation.Return < operations[index+1].Call {
			return index + 1
		}
		latestReturn = max(latestReturn, operation.Return)
	}
	return len(operations)
}
