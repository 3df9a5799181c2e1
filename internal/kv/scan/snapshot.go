package scan

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// snapshotTimeout is how long a query tries to find an instant.
	snapshotTimeout = 10 * time.Second
	// One attempt holds writes for at most roundsPerHold times its first round, within these bounds. The
	// lower one doubles after each attempt.
	roundsPerHold   = 8
	minHoldDuration = 250 * time.Millisecond
	maxHoldDuration = 800 * time.Millisecond
	// maxDrainBackoff spaces the rounds that wait for prepared transactions.
	maxDrainBackoff = 4 * time.Millisecond
	// pinsPerWorker is the number of partitions from which a round uses more than MaxParallelRequests.
	pinsPerWorker    = 16
	pinRenewalPeriod = 2 * time.Second
)

// snapshot is the state of some partitions at one instant, which their stores have pinned.
//
// Invariant: two successive rounds of linearizable requests gave each pin's change index, and no key
// of spans had a prepared write. So all pins were current between those rounds, and within spans hold
// every transaction that had committed by then. Holding writes only makes such rounds likely.
type snapshot struct {
	client *Reader
	id     uint64
	spans  []kvclient.KeySpan // Sorted, and neither overlapping nor adjacent. No other key may be read.
	pins   []*partitionPin    // In key order. Immutable once the snapshot is taken.
	// lastRoundTime is the start of the round that confirmed pins. They have every write that was acknowledged before.
	lastRoundTime time.Time

	stopRenewal func()

	mu     sync.Mutex
	stores map[transport.Target]bool // Those that may have a pin or a hold. Guarded by mu.
}

// takeSnapshot pins the partitions of spans, which UniteSpans has returned. The caller closes the result.
// If keptHoldDuration is positive, the hold starts with that duration, and outlasts the call until it expires or close.
func (c *Reader) takeSnapshot(ctx context.Context, spans []kvclient.KeySpan, keptHoldDuration time.Duration) (*snapshot, error) {
	s := &snapshot{client: c, id: rand.Uint64(), spans: spans, stores: map[transport.Target]bool{}}
	renewalContext, cancel := context.WithCancel(c.Background)
	s.stopRenewal = cancel
	go func() {
		for wait.Sleep(renewalContext, pinRenewalPeriod) == nil {
			s.sendToStores(protocol.PinStep_RENEW)
		}
	}()
	op := kvclient.Operation{Ctx: ctx, Deadline: time.Now().Add(snapshotTimeout)}
	for holdDuration := max(minHoldDuration, keptHoldDuration); ; holdDuration = min(2*holdDuration, maxHoldDuration) {
		holdDelay, err := s.findInstant(ctx, holdDuration)
		if err != nil || keptHoldDuration == 0 {
			s.sendToStores(protocol.PinStep_RELEASE_WRITES)
		}
		if err == nil {
			return s, nil
		}
		if sqlerror.HasCode(err, sqlerror.Retryable) && !errors.Is(err, kvclient.ErrStaleSchema) {
			_ = wait.Sleep(ctx, min(holdDelay+op.IncreaseBackoff(), time.Until(op.Deadline)))
			err = op.CheckDeadline("no snapshot for a large query: " + err.Error())
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
}

var errKeptChanging = sqlerror.New(sqlerror.Retryable, "its partitions kept changing")

// findInstant sets pins within one hold of at least holdDuration. After an error it returns the
// time until the next can start.
//
// The first round starts no hold. Otherwise queries that one partition refuses would use up the
// time that the others allow, and concurrent ones would never find all partitions ready.
func (s *snapshot) findInstant(ctx context.Context, holdDuration time.Duration) (holdDelay time.Duration, err error) {
	step := &protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: s.id}
	start, op := time.Now(), s.client.NewOperation(ctx)
	var previous []*partitionPin
	for roundCount := 1; ; roundCount++ {
		s.lastRoundTime = time.Now()
		current, err := s.pinSpans(ctx, step)
		if err != nil {
			return 0, err
		}
		var holders []*protocol.LockHolder
		for _, pin := range current {
			holders = append(holders, pin.Holders...)
			step.ExemptStartedAt = max(step.ExemptStartedAt, pin.LastStartedAt)
			holdDelay = max(holdDelay, time.Duration(pin.HoldDelayNanoseconds))
		}
		if len(holders) == 0 && slices.EqualFunc(previous, current, (*partitionPin).hasSameState) {
			// After a merge, several pieces have the same partition.
			s.pins = slices.CompactFunc(current, (*partitionPin).hasSameState)
			s.copyPinsToFollowers()
			return 0, nil
		}
		if roundCount == 1 {
			step.HoldNanoseconds = int64(min(max(roundsPerHold*time.Since(start), holdDuration), maxHoldDuration))
			if holdDelay > 0 {
				s.sendToStores(protocol.PinStep_RELEASE_WRITES) // It may have joined the holds of other snapshots.
				_ = wait.Sleep(ctx, holdDelay)                  // The next round reports a cancellation.
			}
			start, op, holdDelay = time.Now(), s.client.NewOperation(ctx), 0
		} else if op.Backoff = min(op.Backoff, maxDrainBackoff/2); len(holders) > 0 {
			if err := s.client.WaitForLocks(&op, holders); err != nil {
				return holdDelay, err
			}
		}
		if holdDelay > 0 || roundCount > 2 && time.Since(start) > time.Duration(step.HoldNanoseconds) {
			return holdDelay, errKeptChanging
		}
		previous = current
	}
}

// pinSpans makes one round, and returns the pins in key order.
func (s *snapshot) pinSpans(ctx context.Context, step *protocol.PinStep) ([]*partitionPin, error) {
	pieces, err := s.client.divideAtPartitions(ctx, s.spans)
	if err != nil || len(pieces) == 0 {
		return nil, err
	}
	pinsByPiece := make([][]*partitionPin, len(pieces))
	workerCount := max(kvclient.MaxParallelRequests, len(pieces)/pinsPerWorker)
	err = kvclient.RunOnWorkers(len(pieces), workerCount, func(index int) error {
		pieceStep := step.CloneVT()
		pieceStep.SpanBounds = s.listSpanBounds(pieces[index])
		for key := []byte(pieces[index].Start); string(key) < pieces[index].End; {
			response, err := s.client.Read(ctx, nil, &protocol.ReadRequest{Key: key, Pin: pieceStep})
			if err != nil {
				return err
			}
			if key, err = kvclient.GetResumeKey(key, response.Pin.GetPartition().GetEnd()); err != nil {
				return err
			}
			pin := newPartitionPin(response)
			s.addStore(pin.stores[0])
			pinsByPiece[index] = append(pinsByPiece[index], pin)
		}
		return nil
	})
	return slices.Concat(pinsByPiece...), err
}

// divideAtPartitions returns one span for each cached partition that overlaps spans.
func (c *Reader) divideAtPartitions(ctx context.Context, spans []kvclient.KeySpan) (pieces []kvclient.KeySpan, err error) {
	var lastEnd string // Of the last piece's partition.
	for _, span := range spans {
		for key := span.Start; key < span.End; key = lastEnd {
			if key >= lastEnd {
				entry, err := c.FindRoute(new(c.NewOperation(ctx)), []byte(key))
				if err != nil {
					return nil, err
				}
				pieces, lastEnd = append(pieces, kvclient.KeySpan{Start: key}), entry.End
			}
			pieces[len(pieces)-1].End = min(span.End, lastEnd)
		}
	}
	return pieces, nil
}

// copyPinsToFollowers lets the query survive the loss of a store. It must precede the release of the writes.
func (s *snapshot) copyPinsToFollowers() {
	for _, pin := range s.pins {
		request := &protocol.ReadRequest{Key: pin.Partition.Start, Pin: s.newStep(protocol.PinStep_COPY, pin)}
		for _, store := range pin.stores[1:] {
			s.addStore(store)
			s.client.Config.Pool.Send(store, protocol.MethodRead, request)
		}
	}
}

func (s *snapshot) newStep(action protocol.PinStep_Action, pin *partitionPin) *protocol.PinStep {
	return &protocol.PinStep{
		Action: action, SnapshotId: s.id, PartitionId: pin.Partition.PartitionId, ChangeIndex: pin.changeIndex,
	}
}

func (s *snapshot) addStore(store transport.Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stores[store] = true
}

// sendToStores expects no answer: holds and pins also end by themselves.
func (s *snapshot) sendToStores(action protocol.PinStep_Action) {
	request := &protocol.ReadRequest{Pin: &protocol.PinStep{Action: action, SnapshotId: s.id}}
	s.mu.Lock()
	defer s.mu.Unlock()
	for store := range s.stores {
		s.client.Config.Pool.Send(store, protocol.MethodRead, request)
	}
}

func (s *snapshot) close() {
	s.stopRenewal()
	s.sendToStores(protocol.PinStep_CLOSE)
}

// ListCursors returns the positions of the snapshot's instant in the leaders' logs of changes.
func (s *snapshot) ListCursors() (pieces []pieceCursor) {
	for _, pin := range s.pins {
		pieces = append(pieces, pieceCursor{start: pin.Partition.Start, end: pin.Partition.End, cursor: pin.cursor})
	}
	return pieces
}

// findPin returns the pin that has key, or nil.
func (s *snapshot) findPin(key []byte) *partitionPin {
	index, _ := slices.BinarySearchFunc(s.pins, key, func(pin *partitionPin, key []byte) int {
		if bytes.Compare(pin.Partition.End, key) <= 0 {
			return -1
		}
		return 1
	})
	if index < len(s.pins) && s.pins[index].Partition.ContainsKey(key) {
		return s.pins[index]
	}
	return nil
}

// findSpan returns the index of the first span that ends after key.
func (s *snapshot) findSpan(key string) int {
	return sort.Search(len(s.spans), func(index int) bool { return s.spans[index].End > key })
}

// listSpanBounds returns the starts and ends of the spans that overlap piece.
func (s *snapshot) listSpanBounds(piece kvclient.KeySpan) (bounds [][]byte) {
	for _, span := range s.spans[s.findSpan(piece.Start):] {
		if span.Start >= piece.End {
			break
		}
		bounds = append(bounds, []byte(span.Start), []byte(span.End))
	}
	return bounds
}

// hasSpans reports whether every key of spans may be read.
func (s *snapshot) hasSpans(spans ...kvclient.KeySpan) bool {
	return !slices.ContainsFunc(spans, func(span kvclient.KeySpan) bool {
		index := s.findSpan(span.Start)
		return span.Start < span.End && (index == len(s.spans) || s.spans[index].Start > span.Start || s.spans[index].End < span.End)
	})
}

// coversRead reports whether spans has every key that request reads from partition.
func (s *snapshot) coversRead(request *protocol.ReadRequest, partition *protocol.Descriptor) bool {
	if selection := request.Scan.GetSelection(); selection != nil {
		return s.hasSpans(kvclient.KeySpan{Start: max(string(selection.Start), string(partition.Start)), End: min(string(selection.End), string(partition.End))})
	}
	isMissed := func(key []byte) bool {
		return partition.ContainsKey(key) && !s.hasSpans(kvclient.KeySpan{Start: string(key), End: string(key) + "\x00"})
	}
	return !isMissed(request.Key) && !slices.ContainsFunc(request.MoreKeys, isMissed)
}
