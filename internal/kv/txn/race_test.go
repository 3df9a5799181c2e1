//go:build race

package txn

// slowdownFactor is about how much longer these tests take with the race detector.
const slowdownFactor = 10
