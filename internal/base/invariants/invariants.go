// Package invariants enables assertions that are too expensive for production.
//
// The build tag "invariants" sets Enabled. The simulation and the chaos tests build
// with it. Guard each assertion with the constant, so that other builds do not evaluate
// its arguments:
//
//	if invariants.Enabled {
//		invariants.Assert(isSorted(keys), "partition %d: keys are not sorted", partitionID)
//	}
package invariants

import "fmt"

// Assert panics with the formatted message unless condition is true.
func Assert(condition bool, format string, arguments ...any) {
	if !condition {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}
