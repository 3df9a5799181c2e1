package bench

import (
	"slices"
	"time"
)

// The gates that a held rate must pass in every window.
const (
	windowSeconds = 10
	// MaxDelay is the limit on the latency of any request.
	MaxDelay = 2 * time.Second

	// A percentile or a ratio of very few requests is noise. A class with fewer
	// samples in a window, and under a tenth of all, is judged together with the other.
	minSampleCount = 1000
)

// Gate is the worst window of one measure, for the hot sellers or the others.
type Gate struct {
	Name    string  `json:"name"`
	Sellers string  `json:"sellers"`
	Unit    string  `json:"unit"`
	Limit   float64 `json:"limit"`
	Worst   float64 `json:"worst"`
	// WindowStart is the first second of the worst window.
	WindowStart int  `json:"window_start"`
	Passed      bool `json:"passed"`
}

type gateDefinition struct {
	name, unit string
	limit      float64
	measure    func(*Traffic) (value float64, sampleCount int)
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

var gateDefinitions = []gateDefinition{
	{"point-read p99", "ms", 10, func(t *Traffic) (float64, int) {
		return toMilliseconds(t.PointReads.GetQuantile(0.99)), t.PointReads.CountSamples()
	}},
	{"write p99", "ms", 50, func(t *Traffic) (float64, int) {
		return toMilliseconds(t.Writes.GetQuantile(0.99)), t.Writes.CountSamples()
	}},
	{"failed requests", "%", 0.1, func(t *Traffic) (float64, int) {
		requestCount := t.CountRequests()
		return 100 * float64(t.Failures.Load()) / float64(max(requestCount, 1)), requestCount
	}},
	{"longest request", "ms", toMilliseconds(MaxDelay), func(t *Traffic) (float64, int) {
		return toMilliseconds(t.GetMaxLatency()), minSampleCount // One request is significant.
	}},
}

// evaluateGates slides a window over timeline[firstSecond:] in steps of one
// second. A shorter timeline is one window.
func evaluateGates(timeline []*Second, firstSecond int) []Gate {
	var gates []Gate
	for _, definition := range gateDefinitions {
		for _, sellers := range []string{"hot", "other"} {
			gates = append(gates, Gate{Name: definition.name, Sellers: sellers, Unit: definition.unit, Limit: definition.limit, Passed: true})
		}
	}
	for start := firstSecond; start < len(timeline) && (start == firstSecond || start+windowSeconds <= len(timeline)); start++ {
		window := SumSeconds(timeline[start:min(start+windowSeconds, len(timeline))])
		total := window.SumTraffic()
		for index := range gates {
			gate, measure := &gates[index], gateDefinitions[index/2].measure
			value, sampleCount := measure(window.selectTraffic(gate.Sellers == "hot"))
			if totalValue, totalCount := measure(total); sampleCount > 0 && sampleCount < min(minSampleCount, totalCount/10) {
				value = totalValue
			}
			if value > gate.Worst {
				gate.Worst, gate.WindowStart, gate.Passed = value, start, value <= gate.Limit
			}
		}
	}
	return gates
}

func areGatesPassed(gates []Gate) bool {
	return !slices.ContainsFunc(gates, func(gate Gate) bool { return !gate.Passed })
}
