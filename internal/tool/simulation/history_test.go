package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic"
)

var errBelowHorizon = errors.New("the timestamp is below the horizon")

// historicalScan is a scan of one seller's rows at a timestamp, sent to the stores without the routing code.
type historicalScan struct {
	request *protocol.ReadRequest
	schema  *rowcodec.Schema
	rows    []byte // The result of the first scan that succeeded.
	hasRows bool
}

func newHistoricalScan(r *router, table string, seller int64, timestamp hlc.Timestamp) *historicalScan {
	schema := r.getSchema(table)
	keys := schema.NewRange(schema.Primary, []rowcodec.Value{rowcodec.NewInt(seller)}, rowcodec.Bound{}, rowcodec.Bound{})
	encodedTable, err := schema.Table.MarshalVT()
	requireSuccess("encode a table", err)
	return &historicalScan{schema: schema, request: &protocol.ReadRequest{
		Key: keys.Prefix, ReadTimestamp: uint64(timestamp), ReadTable: encodedTable,
		Scan: &protocol.ScanRequest{Selection: &protocol.Selection{
			TableId: schema.Table.Id, TableVersion: schema.Table.Version, Start: keys.Prefix, End: hashvector.GetPrefixEnd(keys.Prefix),
			Lower: keys.Lower, Upper: keys.Upper, VectorLength: uint32(hashvector.GetVectorLength(schema.Table.Layout)),
		}},
	}}
}

// readFromAnyStore returns the first answer of a leader.
func (c *cluster) readFromAnyStore(request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	var failures error
	for _, n := range c.stores {
		ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
		response := &protocol.ReadResponse{}
		// A connection that a router's goroutine dials would stop with that router, and stay in the operator's pool.
		result := make(chan error, 1)
		new(deterministic.Process).Go(func() {
			result <- c.pool.Call(ctx, transport.Target{Address: n.address}, protocol.MethodRead, request, response)
		})
		err := <-result
		if cancel(); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		if (response.ClockJumpEnd != 0 || response.RepeatedTimesEnd != 0) && !c.hadWrongClock {
			failf("%s reports a clock jump that ends at %v, although all clocks were correct", n.name, hlc.Timestamp(response.ClockJumpEnd))
		}
		switch response.Failure.GetCode() {
		case protocol.FailureCode_FAILURE_UNSPECIFIED:
			return response, nil
		case protocol.FailureCode_BELOW_HORIZON:
			return nil, fmt.Errorf("%w: %s", errBelowHorizon, response.Failure.Message)
		case protocol.FailureCode_INVALID_REQUEST:
			failf("read at timestamp %d: %s", request.ReadTimestamp, response.Failure.Message)
		}
		failures = errors.Join(failures, errors.New(response.Failure.Message))
	}
	return nil, failures
}

// repeat fails the run if the scan succeeds with other rows than before.
func (h *historicalScan) repeat(c *cluster) error {
	var rows []byte
	for request := h.request.CloneVT(); !bytes.Equal(request.Key, request.Scan.Selection.End); {
		response, err := c.readFromAnyStore(request)
		if err != nil {
			return err
		}
		rows, request.Key, request.Scan.Selection.Start = append(rows, response.Rows...), response.ResumeKey, response.ResumeKey
	}
	if h.hasRows && !bytes.Equal(rows, h.rows) {
		failf("the scan %v returned %x, and earlier %x", h.request, rows, h.rows)
	} else if h.hasRows {
		c.counts["repeated-historical-scans"]++
	}
	// A lease that repetitions renewed would keep dropped table groups for the whole run.
	h.rows, h.hasRows, h.request.RetainsHistory = rows, true, false
	return nil
}

// compareWithCommits fails the run unless the scan returned what the commits up to its timestamp leave.
func (h *historicalScan) compareWithCommits(commits *commitMonitor) {
	expected, actual := commits.replayCommits(h.schema, hlc.Timestamp(h.request.ReadTimestamp)), map[string][]byte{}
	maps.DeleteFunc(expected, func(key string, _ []byte) bool { return !strings.HasPrefix(key, string(h.request.Key)) })
	for rest := h.rows; len(rest) > 0; {
		row, next, err := protocol.ReadPackedRow(rest)
		requireSuccess("decode a scanned row", err)
		actual[string(row.Key)], rest = row.Value, next
	}
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		failf("the scan %v returned %x, but the commits up to its timestamp give %x", h.request, actual, expected)
	}
}

// historyWorkload checks that a read at a timestamp returns the same rows at any later time, or an error.
type historyWorkload struct {
	scans   []*historicalScan // Those that are not known to be below the horizon.
	created []*historicalScan
}

func (w *historyWorkload) runStep(r *router) bool {
	if clock := r.cluster.pool.GetClock().Get(); clock == 0 {
		return true
	} else if len(w.scans) == 0 || rand.IntN(4) == 0 {
		added := newHistoricalScan(r, chooseOne(tableNames...), drawSeller(), clock)
		added.request.RetainsHistory = rand.IntN(8) == 0
		w.scans, w.created = append(w.scans, added), append(w.created, added)
	}
	chosen := chooseOne(w.scans[len(w.scans)-1], chooseOne(w.scans...))
	err := chosen.repeat(r.cluster)
	if errors.Is(err, errBelowHorizon) {
		w.scans = slices.DeleteFunc(w.scans, func(other *historicalScan) bool { return other == chosen })
		return true
	} else if err != nil {
		r.cluster.workloads.lastError = fmt.Errorf("%s: historical scan: %w", r.name, err)
	}
	return err == nil
}

func (w *historyWorkload) verify(r *router) {
	for _, earlier := range w.scans[:min(len(w.scans), 20)] {
		waitUntil("repeat a historical scan", recoveryTimeout, func() error {
			if err := earlier.repeat(r.cluster); !errors.Is(err, errBelowHorizon) {
				return err
			}
			return nil
		})
	}
	for _, created := range w.created {
		if created.hasRows {
			created.compareWithCommits(r.cluster.commits)
		}
	}
}

func (s *scenario) retainHistory(request *protocol.RetainHistoryRequest, storeID uint64) {
	waitUntil("retain history", recoveryTimeout, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		target := transport.Target{Address: s.getStore(storeID).address}
		return s.pool.Call(ctx, target, protocol.MethodRetainHistory, request, &protocol.RetainHistoryResponse{})
	})
}

// The lease reaches only the first leader, which leaves before any write.
func TestHistoryOutlivesItsLeaderUntilTheLeaseExpires(t *testing.T) {
	runScenario(t, 4, nil, func(s *scenario) {
		s.workloads.stop()
		lease := &protocol.RetainHistoryRequest{}
		if partition := s.waitForLeader(s.parentID).Partition; rand.IntN(2) == 0 {
			lease.Spans = []*protocol.KeySpan{{Start: partition.Start, End: partition.End}}
		}
		s.retainHistory(lease, 1)
		snapshot := newHistoricalScan(s.router, s.watchedID.table, s.watchedID.seller, s.pool.GetClock().Get())
		writeAndRepeat := func() {
			s.writeWatchedRow()
			waitUntil("repeat the historical scan", stepTimeout, func() error { return snapshot.repeat(s.cluster) })
		}
		waitUntil("scan at the timestamp", stepTimeout, func() error { return snapshot.repeat(s.cluster) })
		s.move(s.parentID, 4, 2, 3)
		for _, n := range s.stores {
			n.stopGracefully()
			n.start()
			waitUntil("restart "+n.name, recoveryTimeout, n.checkReady)
		}
		writeAndRepeat()
		childID := s.splitAtWatchedRow()
		writeAndRepeat()
		s.merge(childID)
		s.move(s.parentID, 1, 2, 3)
		writeAndRepeat()

		// A store collects nothing until it has the setting history-retention.
		for _, n := range s.controllers {
			n.start()
		}
		lease.OldestTimestamp = snapshot.request.ReadTimestamp
		for range 4 {
			for index := range s.stores {
				s.retainHistory(lease, uint64(index+1))
			}
			time.Sleep(protocol.HistoryLeaseDuration / 2)
			writeAndRepeat()
		}
		time.Sleep(2 * protocol.HistoryLeaseDuration)
		waitFor("delete the history", func() bool { return errors.Is(snapshot.repeat(s.cluster), errBelowHorizon) })
	})
}
