//go:build race

package kvclient

// slowdownFactor is about how much longer these tests take with the race detector.
const slowdownFactor = 10
