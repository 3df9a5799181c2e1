//go:build !race

package kvclient

const slowdownFactor = 1
