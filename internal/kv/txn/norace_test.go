//go:build !race

package txn

const slowdownFactor = 1
