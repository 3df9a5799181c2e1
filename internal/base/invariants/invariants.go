// Package invariants enables assertions that are too expensive for production.
//
// The build tag "hotsplit_invariants" sets Enabled. The simulation and the chaos tests build with it.
// The tag "invariants" belongs to Pebble, whose seeks then depend on addresses, so a seed would not replay.
// Guard each assertion with the constant, so that other builds do not evaluate its arguments:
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
