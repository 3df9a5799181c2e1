package slowness

import "time"

// lossView holds the TCP segments that routers have sent to one store; the lost ones count as late. On a busy
// connection the next request makes TCP repeat a lost segment within LateResponseDelay, so few probes are late.
// See journal/gray-failures.md.
type lossView struct {
	// Only routers that probe decide. The others report too rarely to tell one outage from a lasting loss.
	unprobed, probed responseWindow
	baseline         float64
}

// RecordSegments adds one router's report of its segments.
func (v *RouterView) RecordSegments(now time.Time, segments Responses, hasProbes bool) {
	window := &v.loss.unprobed
	if hasProbes {
		window = &v.loss.probed
	}
	v.recordResponses(now, window, segments, v.loss.baseline)
}

// getLossBaseline returns the median store's share of lost segments.
func getLossBaseline(now time.Time, views []*RouterView) float64 {
	return getMedianShare(now, views, func(v *RouterView) (_, _ *responseWindow) { return &v.loss.unprobed, &v.loss.probed })
}
