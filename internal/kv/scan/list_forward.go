package scan

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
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
	// piecesPerViewRelay replaces it for lists with a timestamp: a list costs a view little, and each view receives all changes.
	piecesPerViewRelay = 48
	// A router keeps a view itself if its lists of a span arrive more often than this. Each piecesPerRelay pieces need that rate again.
	localListInterval = 10 * time.Millisecond
	// A span of more pieces is wide. Its lists go to relays from the start, and stay there while those are late: own rounds
	// and snapshots of a thousand routers would triple the stores' reads, and keep the relays late. See journal/wide-lists.md.
	maxNarrowPieceCount = 32
	// With a timestamp, the forwarded lists of more pieces than this also stay with the relays while those are late.
	maxLocalRetryPieceCount = 8
	// probeTimeout is how long a relay may take to report its protocol.ViewHealth. Most pieces must answer it as quickly.
	probeTimeout = kvclient.FanOutTimeout / 2
)

// listDemand is what a router knows about the lists of one listGroupID.
type listDemand struct {
	runningCount int
	forwardUntil time.Time
	localUntil   time.Time // Keeps a router near minLocalListCount from paying for both ways.
	rate         rateMeter
	// lateRelay is avoided until lateUntil, because a second relay has answered before it.
	lateRelay *partitionmap.Store
	lateUntil time.Time
}

// startList reports whether a new list should go to a ListRelay. The caller must call endList.
func (s *listScheduler) startList(id listGroupID, pieceCount int, hasViews bool) (shouldForward bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	demand, now := s.demands[id], time.Now()
	isWide, localListCount := pieceCount > maxNarrowPieceCount, minLocalListCount
	if hasViews && pieceCount > maxLocalRetryPieceCount {
		localListCount = math.MaxInt // Slow pieces raise the count in all routers at once, and delay a group more than a view.
	} else if isWide {
		localListCount = pieceCount / 2
	}
	isFrequent := hasViews && demand.rate.recordEvent(now, localListInterval/time.Duration(max(1, pieceCount/piecesPerRelay)))
	if demand.runningCount++; demand.runningCount > localListCount || isFrequent {
		demand.localUntil = now.Add(2 * maxCyclePause)
	}
	s.demands[id] = demand
	return (isWide || now.Before(demand.forwardUntil)) && now.After(demand.localUntil)
}

// getLateRelay returns nil if no relay of id is avoided.
func (s *listScheduler) getLateRelay(id listGroupID) *partitionmap.Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	if demand := s.demands[id]; time.Now().Before(demand.lateUntil) {
		return demand.lateRelay
	}
	return nil
}

// setLateRelay must precede endList.
func (s *listScheduler) setLateRelay(id listGroupID, relay *partitionmap.Store) {
	s.mu.Lock()
	defer s.mu.Unlock()
	demand := s.demands[id]
	demand.lateRelay, demand.lateUntil = relay, time.Now().Add(forwardPeriod)
	s.demands[id] = demand
}

// endList also forgets the spans that have no more lists.
func (s *listScheduler) endList(id listGroupID, forwardUntil time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	demand, now := s.demands[id], time.Now()
	if demand.runningCount--; !forwardUntil.IsZero() {
		demand.forwardUntil = forwardUntil
	}
	isIdle := func(_ listGroupID, d listDemand) bool {
		return d.runningCount == 0 && !now.Before(d.forwardUntil) && d.rate.isIdle(now)
	}
	if s.demands[id] = demand; isIdle(id, demand) {
		delete(s.demands, id)
	} else if now.Sub(s.sweepTime) > forwardPeriod {
		maps.DeleteFunc(s.demands, isIdle)
		s.sweepTime = now
	}
}

// runSharedList runs l in this router's group of its span, or in a relay's. It returns the list with the result.
func (s *listSource) runSharedList(l *list) (_ *list, err error) {
	scheduler, id := s.client.lists, getListGroupID(s.selection)
	var forwardUntil time.Time
	defer func() { scheduler.endList(id, forwardUntil) }()
	call, pieces := &relayCall{}, s.client.listCachedPieces(s.selection)
	if scheduler.startList(id, len(pieces), l.usesTimestamp && s.client.ViewPolicy != ViewsNever) && pieces != nil {
		forwardUntil = time.Now()
		if len(pieces) > maxNarrowPieceCount || l.usesTimestamp && len(pieces) > maxLocalRetryPieceCount {
			for call, err = s.runWideList(l, id, pieces); errors.Is(err, errStaleRelays); call, err = s.runWideList(l, id, pieces) {
				pieces = s.client.listCachedPieces(s.selection)
			}
			if err != nil {
				forwardUntil = time.Now().Add(forwardPeriod)
				return l, s.convertTimeout(l, err)
			}
		} else {
			defer s.startRelayCall(call, pieces, s.chooseRelay(pieces, nil))()
		}
	}
	// A late relay keeps running beside the router's own rounds, because it is far ahead of them if the pieces are slow.
	if !call.waitForList(kvclient.FanOutTimeout) {
		l.startScan()
		if err = s.waitForList(l, call.succeeded, func() { s.client.submitList(s.schema, l) }); !errors.Is(err, errRelayed) {
			if err == nil && l.hasBusyPiece && forwardUntil.IsZero() {
				forwardUntil = time.Now().Add(forwardPeriod)
			}
			return l, err
		}
	}
	if forwardUntil = (time.Time{}); call.list.isShared {
		forwardUntil = time.Now().Add(forwardPeriod)
	}
	scheduler.forwardCount.Inc()
	return call.list, nil
}

// errStaleRelays says that a list was forwarded by routes that have changed, to relays that have not answered.
var errStaleRelays = errors.New("the list has another relay")

// runWideList asks a second relay if the first fails or is late. It returns the call that has succeeded, or
// the zero value if both relays refuse the list in time. A relay can answer after two timeouts, or later if it says so.
func (s *listSource) runWideList(l *list, id listGroupID, pieces []*partitionmap.Entry) (*relayCall, error) {
	calls := [...]*relayCall{{}, {}}
	defer s.startRelayCall(calls[0], pieces, s.chooseRelay(pieces, s.client.lists.getLateRelay(id)))()
	if s.waitForFirstRelay(calls[0]) {
		return calls[0], nil
	}
	secondStartTime := time.Now()
	defer s.startRelayCall(calls[1], pieces, s.chooseRelay(pieces, calls[0].relay))()
	var refreshed <-chan struct{}
	if s.usesTimestamp {
		refreshed = s.startRefresh(calls[1])
	}
	timer := time.NewTimer(time.Until(s.op.Deadline) + s.client.Config.Timeout + kvclient.FanOutTimeout)
	defer timer.Stop()
	for running := [...]chan struct{}{calls[0].ended, calls[1].ended}; running[0] != nil || running[1] != nil; {
		index := 0
		select {
		case <-running[0]:
		case <-running[1]:
			index = 1
		case <-refreshed:
			if refreshed = nil; s.op.CheckDeadline(listTimeoutReason) == nil && s.hasOtherRelay(id, calls[0].relay, calls[1].relay) {
				return nil, errStaleRelays
			}
			continue
		case <-timer.C:
			if time.Since(s.op.Deadline) > kvclient.MaxExtension || !slices.ContainsFunc(calls[:], s.isProgressing) {
				return nil, s.op.CheckDeadline(listTimeoutReason)
			}
			timer.Reset(s.client.Config.Timeout)
			continue
		}
		if running[index] = nil; calls[index].list != nil {
			if running[0] != nil && l.usesTimestamp && time.Since(secondStartTime) < kvclient.FanOutTimeout {
				s.client.lists.setLateRelay(id, calls[0].relay)
			}
			return calls[index], nil
		} else if calls[index].isDelayedByChanges {
			l.hasSeenChanges.Store(true)
		}
		isLast := running[1-index] == nil || l.hasSeenChanges.Load()
		if err := s.op.CheckDeadline(listTimeoutReason); err != nil && (isLast || !s.isProgressing(calls[1-index])) {
			return nil, err
		}
	}
	return &relayCall{}, nil
}

// startRefresh looks up the routes of the pieces unless the relay of call soon hears from most. A relay has
// no directory, and corrects no route of its router. refreshed is closed if they have changed and the relay is silent.
func (s *listSource) startRefresh(call *relayCall) (refreshed <-chan struct{}) {
	client, request, done := s.client, &protocol.RelayListRequest{Selection: s.selection.CloneVT(), IsProbe: true}, make(chan struct{})
	go func() {
		if wait.Sleep(call.ctx, probeTimeout/2) != nil {
			return
		}
		health, err := client.probeRelay(call, request)
		if health != protocol.ViewHealth_VIEW_SLOW || call.ctx.Err() != nil || !client.RefreshSpan(call.ctx, request.Selection.Start, request.Selection.End) {
			return
		} else if err != nil {
			close(done)
			return
		}
		for _, entry := range client.listCachedPieces(request.Selection) {
			request.Routes = append(request.Routes, convertToRoute(entry))
		}
		_, _ = client.probeRelay(call, request)
	}()
	return done
}

// hasOtherRelay reports whether the cached routes now select a relay that is none of relays.
func (s *listSource) hasOtherRelay(id listGroupID, relays ...*partitionmap.Store) bool {
	relay := s.chooseRelay(s.client.listCachedPieces(s.selection), s.client.lists.getLateRelay(id))
	return relay != nil && !slices.Contains(relays, relay)
}

// waitForFirstRelay reports whether call succeeds before a second relay is due. Each relay polls all pieces, so one
// that waits for a few silent ones gets twice the time, and a healthy one a whole timeout.
func (s *listSource) waitForFirstRelay(call *relayCall) bool {
	deadline, neededHealth := time.Now().Add(kvclient.FanOutTimeout), protocol.ViewHealth_VIEW_LACKS_PIECES
	for !call.waitForList(time.Until(deadline) - probeTimeout) {
		if deadline.After(s.op.Deadline) || s.getViewHealth(call) < neededHealth {
			return call.waitForList(time.Until(deadline))
		}
		deadline, neededHealth = deadline.Add(kvclient.FanOutTimeout), protocol.ViewHealth_VIEW_HEALTHY
	}
	return true
}

// getViewHealth returns VIEW_SLOW unless the relay of call answers a probe.
func (s *listSource) getViewHealth(call *relayCall) (health protocol.ViewHealth) {
	if s.usesTimestamp {
		health, _ = s.client.probeRelay(call, &protocol.RelayListRequest{Selection: s.selection, IsProbe: true})
	}
	return health
}

// isProgressing reports whether call has a result, or its relay is waiting for pieces.
func (s *listSource) isProgressing(call *relayCall) bool {
	return s.getViewHealth(call) != protocol.ViewHealth_VIEW_SLOW || call.ctx.Err() != nil && call.waitForList(probeTimeout)
}

// probeRelay returns an error after probeTimeout or the end of call. A relay of cluster version 4 refuses it.
func (c *Reader) probeRelay(call *relayCall, request *protocol.RelayListRequest) (protocol.ViewHealth, error) {
	if call.relay == nil || call.ctx.Err() != nil {
		return protocol.ViewHealth_VIEW_SLOW, context.Canceled
	}
	ctx, cancel := context.WithTimeout(call.ctx, probeTimeout)
	defer cancel()
	response := &protocol.RelayListResponse{}
	err := c.Config.Pool.Call(ctx, call.relay.GetTarget(), protocol.MethodRelayList, request, response)
	return response.ViewHealth, err
}

// relayCall is a list at a relay. Its zero value is one that was not sent.
type relayCall struct {
	// ended is closed last. succeeded is closed once list is set.
	succeeded, ended   chan struct{}
	ctx                context.Context     // Is done after ended.
	relay              *partitionmap.Store // May be nil.
	list               *list
	isDelayedByChanges bool // Valid once ended is closed.
}

// startRelayCall returns a function that cancels call and waits for its end.
func (s *listSource) startRelayCall(call *relayCall, pieces []*partitionmap.Entry, relay *partitionmap.Store) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	call.ctx, call.relay, call.succeeded, call.ended = ctx, relay, make(chan struct{}), make(chan struct{})
	go func() {
		defer cancel()
		defer close(call.ended)
		relayed := &list{selection: s.selection, limit: s.limit, usesTimestamp: s.usesTimestamp}
		response := s.forwardList(ctx, pieces, relay)
		if call.isDelayedByChanges = response.GetIsDelayedByChanges(); response != nil && s.takeRelayedList(relayed, response) {
			call.list, relayed.isShared = relayed, response.IsShared
			close(call.succeeded)
		}
	}()
	return func() {
		cancel()
		<-call.ended
	}
}

// waitForList reports whether the call succeeds within timeout.
func (c *relayCall) waitForList(timeout time.Duration) bool {
	if c.ended == nil {
		return false
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-c.ended:
		return c.list != nil
	case <-timer.C:
		return false
	}
}

// listCachedPieces returns nil if the route of a piece is missing.
func (c *Reader) listCachedPieces(selection *protocol.Selection) (entries []*partitionmap.Entry) {
	for key := selection.Start; string(key) < string(selection.End); {
		entry := c.Routes.Find(key)
		if entry == nil {
			return nil
		}
		entries, key = append(entries, entry), []byte(entry.End)
	}
	return entries
}

// chooseRelay returns a store that is neither silent nor failedRelay, or nil. A span has a few relays, and a router always prefers the same one.
//
// A relay is the leader with the highest hash, on which routers agree also while their routes of some pieces differ.
// Its substitutes are first the other replicas of its pieces, which are in other zones.
func (s *listSource) chooseRelay(entries []*partitionmap.Entry, failedRelay *partitionmap.Store) *partitionmap.Store {
	spacing := uint64(piecesPerRelay)
	if s.usesTimestamp {
		spacing = piecesPerViewRelay
	}
	return findRelay(entries, xxh3.HashSeed(s.selection.Start, s.client.Session/2%max(1, uint64(len(entries))/spacing)), failedRelay)
}

func findRelay(entries []*partitionmap.Entry, seed uint64, failedRelay *partitionmap.Store) (relay *partitionmap.Store) {
	var highestRank uint64
	addCandidate := func(store *partitionmap.Store, isPreferred bool) {
		var id [8]byte
		binary.LittleEndian.PutUint64(id[:], store.ID)
		rank := xxh3.HashSeed(id[:], seed) >> 1
		if isPreferred {
			rank |= 1 << 63
		}
		if relay == nil || rank > highestRank {
			relay, highestRank = store, rank
		}
	}
	for _, entry := range entries {
		leader, _ := entry.GetLeader()
		addCandidate(leader, false)
	}
	isUsable := func(store *partitionmap.Store) bool { return store != nil && store != failedRelay && !store.IsSilent() }
	if isUsable(relay) {
		return relay
	}
	first := relay
	relay = nil
	for _, entry := range entries {
		for _, store := range entry.Stores {
			if isUsable(store) {
				addCandidate(store, slices.Contains(entry.Stores, first))
			}
		}
	}
	return relay
}

// forwardList returns nil unless relay, which may be nil, has run the list.
func (s *listSource) forwardList(ctx context.Context, entries []*partitionmap.Entry, relay *partitionmap.Store) *protocol.RelayListResponse {
	if relay == nil {
		return nil
	}
	request := &protocol.RelayListRequest{Selection: s.selection, RowLimit: uint32(s.limit), UsesTimestamp: s.usesTimestamp}
	request.OmitsCursors = s.isOnlyRead()
	for {
		response := &protocol.RelayListResponse{}
		err := s.client.Config.Pool.Call(ctx, relay.GetTarget(), protocol.MethodRelayList, request, response)
		if err == nil && len(response.ExpiredLocks) > 0 {
			if s.client.resolveLocks(ctx, response.ExpiredLocks) != nil {
				return nil
			}
			continue
		}
		if err == nil && !response.NeedsRoutes {
			return response
		}
		if err != nil || request.Table != nil {
			return nil
		}
		request.Table = s.schema.Table
		for _, entry := range entries {
			request.Routes = append(request.Routes, convertToRoute(entry))
		}
	}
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

// takeRelayedList sets the result of l, and reports whether response is well formed and has the kind of list that l is.
func (s *listSource) takeRelayedList(l *list, response *protocol.RelayListResponse) bool {
	ends := response.PieceEnds
	hasResult := len(ends) > 0 || response.HasResult && s.isOnlyRead()
	l.hasOldStore = !response.HasApplyTimestamps
	if !hasResult || l.usesTimestamp && l.hasOldStore || len(response.LogIds) != len(ends) || len(response.Positions) != len(ends) {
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
