//go:build !linux

package main

import "math"

func getCPUQuota() float64 { return math.Inf(1) }

func newUtilizationSampler() func() float64 { return nil }

func newCPUSampler() func() cpuUsage { return func() cpuUsage { return cpuUsage{} } }
