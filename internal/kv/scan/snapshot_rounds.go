package scan

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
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
	// minRoundsPerHold rounds start the hold, see the writes that were in flight, and confirm the states.
	minRoundsPerHold = 3
	// maxDrainBackoff spaces the rounds that wait for prepared transactions.
	maxDrainBackoff = 4 * time.Millisecond
	// A round asks up to maxRoundPartitions at once, because writes are held meanwhile. A larger one has pinsPerWorker for each worker.
	pinsPerWorker = 16
	renewalPeriod = 2 * time.Second
)

// pinSet finds an instant of some partitions in rounds of requests. The result is a timestamp, or a hold of their writes.
//
// Invariant: two successive rounds of linearizable requests gave each pin's change index, and no key
// of spans had a prepared write. So all pins were current between those rounds, and within spans hold
// every transaction that had committed by then. Holding writes only makes such rounds likely.
type pinSet struct {
	client *Reader
	id     uint64
	spanSet
	pins []*partitionPin // In key order. Immutable once the snapshot is taken.
	// lastRoundTime is the start of the round that confirmed pins. They have every write that was acknowledged before.
	lastRoundTime time.Time

	// timestamp, if usesTimestamp, is the router's clock between those two rounds. It is not below any write of the first,
	// and the second puts every later write above it. So a read at timestamp returns the same state.
	timestamp     hlc.Timestamp
	usesTimestamp bool

	stopRenewal func()

	mu     sync.Mutex
	stores map[transport.Target]bool // Those that may have a hold. Guarded by mu.
}

// takePins returns a set with an instant of spans, which the caller closes. If keptHoldDuration is positive, the hold starts with
// that duration, and outlasts the call until it expires or close. Otherwise the set has a timestamp, and the error can be errKeptPreparing.
func (c *Reader) takePins(ctx context.Context, spans spanSet, keptHoldDuration time.Duration) (*pinSet, error) {
	usesTimestamp := keptHoldDuration == 0
	s := &pinSet{client: c, id: rand.Uint64(), spanSet: spans, usesTimestamp: usesTimestamp, stores: map[transport.Target]bool{}}
	s.stopRenewal = c.startRenewal(func(context.Context) { s.sendToStores(protocol.PinStep_RENEW) })
	op := kvclient.Operation{Ctx: ctx, Deadline: time.Now().Add(snapshotTimeout)}
	for holdDuration := max(minHoldDuration, keptHoldDuration); ; holdDuration = min(2*holdDuration, maxHoldDuration) {
		holdDelay, err := s.findInstant(ctx, holdDuration)
		if err != nil {
			s.sendToStores(protocol.PinStep_RELEASE_WRITES)
		}
		switch {
		case err == nil:
			return s, nil
		case usesTimestamp && errors.Is(err, errKeptPreparing):
		case sqlerror.HasCode(err, sqlerror.Retryable) && !errors.Is(err, kvclient.ErrStaleSchema):
			_ = wait.Sleep(ctx, min(holdDelay+op.IncreaseBackoff(), time.Until(op.Deadline)))
			err = op.CheckDeadline("no snapshot: " + err.Error())
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
}

// startRenewal calls renew after each renewalPeriod, until stop is called.
func (c *Reader) startRenewal(renew func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.Background)
	go func() {
		for wait.Sleep(ctx, renewalPeriod) == nil {
			renew(ctx)
		}
	}()
	return cancel
}

var errKeptPreparing = sqlerror.New(sqlerror.Retryable, "its rows kept having prepared writes")

var errKeptChanging = sqlerror.New(sqlerror.Retryable, "its partitions kept changing")

// findInstant sets pins within one hold of at least holdDuration. After an error it returns the
// time until the next can start.
//
// The first round starts no hold. Otherwise queries that one partition refuses would use up the
// time that the others allow, and concurrent ones would never find all partitions ready.
func (s *pinSet) findInstant(ctx context.Context, holdDuration time.Duration) (holdDelay time.Duration, err error) {
	step := &protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: s.id}
	start, op := time.Now(), s.client.NewOperation(ctx)
	var previous []*partitionPin
	for roundCount := 1; ; roundCount++ {
		if s.lastRoundTime = time.Now(); s.usesTimestamp && roundCount > 1 {
			s.timestamp = s.client.Config.Pool.GetClock().Get()
		}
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
		if s.usesTimestamp && s.timestamp == 0 && roundCount > 1 {
			return 0, sqlerror.New(sqlerror.Retryable, "the stores have not started their clocks")
		}
		if len(holders) == 0 && slices.EqualFunc(previous, current, (*partitionPin).hasSameState) {
			// After a merge, several pieces have the same partition.
			s.pins = slices.CompactFunc(current, (*partitionPin).hasSameState)
			return 0, nil
		}
		if roundCount == 1 {
			step.HoldNanoseconds = int64(s.chooseHoldDuration(len(current), time.Since(start), holdDuration))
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
			if len(holders) > 0 && holdDelay == 0 {
				return 0, errKeptPreparing
			}
			return holdDelay, errKeptChanging
		}
		previous = current
	}
}

// chooseHoldDuration returns how long to hold writes after a first round of roundDuration. Rounds over more than maxRoundPartitions
// replace a barrier that failed. If no hold is long enough for them, they start none, and succeed only without writes.
func (s *pinSet) chooseHoldDuration(partitionCount int, roundDuration, minDuration time.Duration) time.Duration {
	if s.usesTimestamp && partitionCount > maxRoundPartitions && minRoundsPerHold*roundDuration > maxHoldDuration {
		return 0
	}
	return min(max(roundsPerHold*roundDuration, minDuration), maxHoldDuration)
}

// pinSpans makes one round, and returns the pins in key order.
func (s *pinSet) pinSpans(ctx context.Context, step *protocol.PinStep) ([]*partitionPin, error) {
	pieces, err := s.client.divideAtPartitions(ctx, s.spanSet)
	if err != nil || len(pieces) == 0 {
		return nil, err
	}
	pinsByPiece := make([][]*partitionPin, len(pieces))
	workerCount := max(maxRoundPartitions, len(pieces)/pinsPerWorker)
	err = kvclient.RunOnWorkers(len(pieces), workerCount, func(index int) error {
		pieceStep := step.CloneVT()
		pieceStep.SpanBounds = s.listSpanBounds(pieces[index])
		for key := []byte(pieces[index].Start); string(key) < pieces[index].End; {
			response, err := s.client.Read(ctx, nil, &protocol.ReadRequest{Key: key, Pin: pieceStep, ReadTimestamp: uint64(s.timestamp), RetainsHistory: s.usesTimestamp})
			if err != nil {
				return err
			}
			if key, err = kvclient.GetResumeKey(key, response.Pin.GetPartition().GetEnd()); err != nil {
				return err
			}
			pin := newPartitionPin(response)
			s.addStore(pin.leader)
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

func (s *pinSet) addStore(store transport.Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stores[store] = true
}

// sendToStores expects no answer: holds and pins also end by themselves.
func (s *pinSet) sendToStores(action protocol.PinStep_Action) {
	request := &protocol.ReadRequest{Pin: &protocol.PinStep{Action: action, SnapshotId: s.id}}
	s.mu.Lock()
	defer s.mu.Unlock()
	for store := range s.stores {
		s.client.Config.Pool.Send(store, protocol.MethodRead, request)
	}
}

func (s *pinSet) close() {
	s.stopRenewal()
	s.sendToStores(protocol.PinStep_CLOSE)
}

// partitionPin is one partition's part of a snapshot.
type partitionPin struct {
	*protocol.PinResult
	changeIndex uint64
	leader      transport.Target
}

func newPartitionPin(response *protocol.ReadResponse) *partitionPin {
	pin := &partitionPin{PinResult: response.Pin.CloneVT(), changeIndex: response.AppliedIndex}
	for _, replica := range pin.Partition.ListDataReplicas() {
		if replica.StoreId == pin.StoreId {
			pin.leader = transport.NewTarget(replica)
		}
	}
	return pin
}

func (p *partitionPin) hasSameState(other *partitionPin) bool {
	return p.Partition.PartitionId == other.Partition.PartitionId && p.changeIndex == other.changeIndex
}
