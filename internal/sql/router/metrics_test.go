package router

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

func TestClassifyStatement(t *testing.T) {
	for text, expected := range map[string]string{
		"\n SELECT 1": "select", "commit": "commit", "Insert into t": "insert", "BEGIN": "other", "": "other",
		"/* app */ SELECT 1": "select", "-- note\nUPDATE t": "update", "((SELECT 1))": "select", "REPLACE t": "insert", "EXPLAIN SELECT 1": "other",
		"WITH a AS (SELECT 1) DELETE FROM t": "delete", "WITH a AS (SELECT 1) (SELECT 2)": "select", "/* SELECT": "other",
	} {
		if actual := statementKindNames[classifyStatement([]byte(text))]; actual != expected {
			t.Errorf("%q has kind %q, expected %q", text, actual, expected)
		}
	}
}

func TestReportsCountEachStatementOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMetrics()
		var reports []*protocol.RouterReport
		stop := startReporter(m, func() uint32 { return 0 }, "router:1", measureNoStore, func(_ context.Context, report *protocol.RouterReport) error {
			reports = append(reports, report)
			return nil
		})
		synctest.Wait()
		m.recordStatement(classifyStatement([]byte("SELECT")), pathCached, 1500*time.Microsecond, nil)
		m.recordStatement(classifyStatement([]byte("SELECT")), pathEngine, 1600*time.Microsecond, nil)
		conflict := sqlerror.New(sqlerror.Retryable, "conflict")
		m.recordStatement(classifyStatement([]byte("COMMIT")), pathCached, time.Minute, conflict)
		time.Sleep(idleReportPeriod*reportInterval + time.Millisecond)
		stop()

		expected := loadhistory.NewStatementCounts()
		expected.Reads[4], expected.Writes[len(loadhistory.LatencyBounds)], expected.ErrorCount = 2, 1, 1
		require.Len(t, reports, 4, "start, statements, idle, stop")
		require.True(t, proto.Equal(expected, reports[1].Statements), reports[1])
		require.Nil(t, reports[2].Statements)
		require.True(t, reports[3].IsStopping)
	})
}

func TestReportsFollowTheRunningStatements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount, reportedCount atomic.Uint32
		defer startReporter(newMetrics(), runningCount.Load, "router:1", measureNoStore, func(_ context.Context, report *protocol.RouterReport) error {
			reportedCount.Store(report.RunningStatementCount)
			return nil
		})()
		for _, count := range []uint32{2, 0, 1, 0} {
			synctest.Wait()
			runningCount.Store(count)
			time.Sleep(reportInterval + time.Millisecond)
			require.Equal(t, count, reportedCount.Load())
		}
	})
}

func measureNoStore(ctx context.Context, interval time.Duration) []*protocol.StoreLatency {
	_ = wait.Sleep(ctx, interval)
	return nil
}
