//go:build !linux

package main

func newUtilizationSampler() func() float64 { return nil }
