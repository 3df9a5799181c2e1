package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// getRequestCPUTime returns the CPU time of the process without that of the bulk work, which yields to the requests.
func (l *lifecycle) getRequestCPUTime() time.Duration {
	return l.config.GetCPUTime() - l.cpu.GetUsedTime(cpushare.Bulk)
}

// newUtilizationReader returns Config.GetCPUUtilization without the bulk work. Each call also sets latestLoad.
func (s *Store) newUtilizationReader() func() float64 {
	if s.config.GetCPUUtilization == nil {
		return nil
	}
	lastTime, lastBulkTime, lastRequestCount := time.Now(), time.Duration(0), uint64(0)
	return func() float64 {
		now, bulkTime, requestCount := time.Now(), s.cpu.GetUsedTime(cpushare.Bulk), s.requestCount.Load()
		seconds := max(now.Sub(lastTime), 1).Seconds()
		load := &protocol.CpuLoad{
			CpuUtilization:    max(s.config.GetCPUUtilization()-(bulkTime-lastBulkTime).Seconds()/seconds/s.config.CPULimit, 0),
			RequestsPerSecond: float64(requestCount-lastRequestCount) / seconds,
		}
		lastTime, lastBulkTime, lastRequestCount = now, bulkTime, requestCount
		s.latestLoad.Store(load)
		return load.CpuUtilization
	}
}

func (s *Store) handleGetLoad(call transport.Call) {
	latest := s.latestLoad.Load()
	parkedCount := s.gates.countBulkReads() + s.leaderWaits.countRequests()
	s.rowLocks.mu.Lock()
	parkedCount += len(s.rowLocks.polls)
	s.rowLocks.mu.Unlock()
	call.Reply(&protocol.CpuLoad{
		CpuUtilization: latest.GetCpuUtilization(), RequestsPerSecond: latest.GetRequestsPerSecond(), ParkedCount: uint64(parkedCount),
		ExpectsBacklog: s.node.ExpectsBacklog(),
	})
}
