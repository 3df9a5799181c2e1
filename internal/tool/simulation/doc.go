// Package simulation tests the production controller, store and routing code as
// one cluster, with a simulated clock, network and disks. It has only tests.
//
// A run is a function of its seed and of the source code; see package
// deterministic. Only one goroutine executes at a time, and it is suspended only
// where it blocks or locks, so the tests share their own state without locks.
package simulation
