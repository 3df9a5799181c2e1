package scan

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// forwardPeriod is how long a router forwards the lists of a span after a piece has reported many
	// rounds, or a relay has shared one. It outlasts the gaps between one router's lists of a hot seller.
	forwardPeriod = 10 * time.Second
	// A router with this many lists of one span in progress shares enough by itself, and spares the relay.
	minLocalListCount = 8
	// A seller's lists grow with its pieces, and so do its relays.
	piecesPerRelay = 16
)

// listDemand is what a router knows about the lists of one listGroupID.
type listDemand struct {
	runningCount int
	forwardUntil time.Time
	localUntil   time.Time // Keeps a router near minLocalListCount from paying for both ways.
}

// startList reports whether a new list should go to a ListRelay. The caller must call endList.
func (s *listScheduler) startList(id listGroupID) (shouldForward bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	demand, now := s.demands[id], time.Now()
	if demand.runningCount++; demand.runningCount > minLocalListCount {
		demand.localUntil = now.Add(2 * maxCyclePause)
	}
	s.demands[id] = demand
	return now.Before(demand.forwardUntil) && now.After(demand.localUntil)
}

// endList also forgets the spans that have no more lists.
func (s *listScheduler) endList(id listGroupID, forwardUntil time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	demand, now := s.demands[id], time.Now()
	if demand.runningCount--; !forwardUntil.IsZero() {
		demand.forwardUntil = forwardUntil
	}
	isIdle := func(_ listGroupID, d listDemand) bool { return d.runningCount == 0 && !now.Before(d.forwardUntil) }
	if s.demands[id] = demand; isIdle(id, demand) {
		delete(s.demands, id)
	} else if now.Sub(s.sweepTime) > forwardPeriod {
		maps.DeleteFunc(s.demands, isIdle)
		s.sweepTime = now
	}
}

// runSharedList runs l in this router's group of its span, or in a relay's.
func (s *listSource) runSharedList(l *list) error {
	scheduler, id := s.client.lists, getListGroupID(s.selection)
	var forwardUntil time.Time
	defer func() { scheduler.endList(id, forwardUntil) }()
	if scheduler.startList(id) {
		if response := s.forwardList(); response != nil && s.takeRelayedList(l, response) {
			if response.IsShared {
				forwardUntil = time.Now().Add(forwardPeriod)
			}
			scheduler.forwardCount.Inc()
			return nil
		}
		forwardUntil = time.Now()
	}
	l.startScan()
	err := s.waitForList(l, func() { s.client.submitList(s.schema, l) })
	if err == nil && l.hasBusyPiece && forwardUntil.IsZero() {
		forwardUntil = time.Now().Add(forwardPeriod)
	}
	return err
}

// forwardList returns nil unless the relay has run the list. The relays of a span
// are the leaders of evenly spaced pieces, and a router always uses the same one.
func (s *listSource) forwardList() *protocol.RelayListResponse {
	var entries []*partitionmap.Entry
	for key := s.selection.Start; string(key) < string(s.selection.End); {
		entry := s.client.Routes.Find(key)
		if entry == nil {
			return nil
		}
		entries, key = append(entries, entry), []byte(entry.End)
	}
	relayCount := uint64(max(1, len(entries)/piecesPerRelay))
	relay, _ := entries[s.client.Session/2%relayCount*piecesPerRelay].GetLeader()
	ctx, cancel := context.WithTimeout(s.ctx, kvclient.FanOutTimeout)
	defer cancel()
	request := &protocol.RelayListRequest{Selection: s.selection, RowLimit: uint32(s.limit)}
	for !relay.IsSilent() {
		response := &protocol.RelayListResponse{}
		err := s.client.Config.Pool.Call(ctx, relay.GetTarget(), protocol.MethodRelayList, request, response)
		if err == nil && !response.NeedsRoutes {
			return response
		}
		if err != nil || request.Table != nil {
			break
		}
		request.Table = s.schema.Table
		for _, entry := range entries {
			request.Routes = append(request.Routes, convertToRoute(entry))
		}
	}
	return nil
}

func convertToRoute(entry *partitionmap.Entry) *protocol.Route {
	partition := &protocol.Descriptor{
		PartitionId: entry.PartitionID,
		Generation:  entry.Generation,
		Start:       []byte(entry.Start),
		End:         []byte(entry.End),
	}
	for _, store := range entry.Stores {
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: store.ID, Address: store.Address})
	}
	leader, term := entry.GetLeader()
	return &protocol.Route{Partition: partition, LeaderStoreId: leader.ID, LeaderTerm: term}
}

// takeRelayedList sets the result of l, and reports whether response is well formed.
func (s *listSource) takeRelayedList(l *list, response *protocol.RelayListResponse) bool {
	ends := response.PieceEnds
	if len(ends) == 0 || len(response.LogIds) != len(ends) || len(response.Positions) != len(ends) {
		return false
	}
	pieces, cursors := make([]pieceCursor, len(ends)), make([]protocol.ChangeCursor, len(ends))
	start := s.selection.Start
	for index, end := range ends {
		cursors[index].LogId, cursors[index].Position = response.LogIds[index], response.Positions[index]
		pieces[index], start = pieceCursor{start: start, end: end, cursor: &cursors[index]}, end
	}
	l.firstPieces, l.lastPieces, l.rows = pieces, pieces, make([]scannedRow, 0, min(s.limit, len(response.Rows)))
	if len(response.LastPositions) == len(pieces) {
		l.lastPieces = slices.Clone(pieces)
		for index, position := range response.LastPositions {
			l.lastPieces[index].cursor = &protocol.ChangeCursor{LogId: response.LogIds[index], Position: position}
		}
	}
	return protocol.VisitPackedRows(response.Rows, func(row protocol.PackedRow) {
		l.rows = append(l.rows, scannedRow{Row: Row{Key: row.Key, Value: row.Value}, sortKey: row.IndexKey})
	}) == nil
}
