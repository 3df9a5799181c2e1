//go:build !linux

package main

func adviseHugePages(int64) {}

func newUtilizationSampler() func() float64 { return nil }
