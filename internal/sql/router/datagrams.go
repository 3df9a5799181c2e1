package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/transport"
)

func registerDatagramMetrics(registerer prometheus.Registerer, pool *transport.Pool) {
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "hotsplit_datagram_requests_total", Help: "Requests sent to stores over UDP.",
	}, func() float64 {
		sentCount, _ := pool.GetDatagramCounts()
		return float64(sentCount)
	})
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "hotsplit_datagram_timeouts_total", Help: "Times that late or lost datagrams were repeated over TCP.",
	}, func() float64 {
		_, timeoutCount := pool.GetDatagramCounts()
		return float64(timeoutCount)
	})
}
