package kvclient

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// snapshotTimeout is how long a query tries to find an instant.
	snapshotTimeout = 10 * time.Second
	// One attempt holds writes for at most roundsPerHold times its first round, within these bounds.
	roundsPerHold   = 8
	minHoldDuration = 250 * time.Millisecond
	maxHoldDuration = 800 * time.Millisecond
	// maxDrainBackoff spaces the rounds that wait for prepared transactions.
	maxDrainBackoff = 4 * time.Millisecond
	// pinsPerWorker is the number of partitions from which a round uses more than maxParallelRequests.
	pinsPerWorker    = 16
	pinRenewalPeriod = 2 * time.Second
)

// snapshot is the state of some partitions at one instant, which their stores have pinned.
//
// Invariant: two successive rounds of linearizable requests gave each pin's change index, and no
// partition had a prepared write. So all pins were current between those rounds, and hold every
// transaction that had committed by then. Holding writes only makes such rounds likely.
type snapshot struct {
	client *Client
	id     uint64
	pins   []*partitionPin // In key order. Immutable once the snapshot is taken.

	stopRenewal func()

	mu        sync.Mutex
	stores    map[transport.Target]bool // Those that may have a pin or a hold. Guarded by mu.
	missedKey []byte                    // A key that was read and is not pinned. Guarded by mu.
}

// takeSnapshot pins the partitions of spans, which are sorted and disjoint. The caller closes the result.
func (c *Client) takeSnapshot(ctx context.Context, spans []keySpan) (*snapshot, error) {
	s := &snapshot{client: c, id: rand.Uint64(), stores: map[transport.Target]bool{}}
	renewalContext, cancel := context.WithCancel(c.background)
	s.stopRenewal = cancel
	go func() {
		for wait.Sleep(renewalContext, pinRenewalPeriod) == nil {
			s.sendToStores(protocol.PinStep_RENEW)
		}
	}()
	op := operation{ctx: ctx, deadline: time.Now().Add(snapshotTimeout)}
	for {
		holdDelay, err := s.findInstant(ctx, spans)
		if s.sendToStores(protocol.PinStep_RELEASE_WRITES); err == nil {
			return s, nil
		}
		if sqlerror.HasCode(err, sqlerror.Retryable) && !errors.Is(err, ErrStaleSchema) {
			_ = wait.Sleep(ctx, min(holdDelay+op.increaseBackoff(), time.Until(op.deadline)))
			err = op.checkDeadline("no snapshot for a large query: " + err.Error())
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
}

var errKeptChanging = sqlerror.New(sqlerror.Retryable, "its partitions kept changing")

// findInstant sets pins within one hold. After an error it returns the time until the next can start.
func (s *snapshot) findInstant(ctx context.Context, spans []keySpan) (holdDelay time.Duration, err error) {
	step := &protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: s.id, HoldNanoseconds: int64(minHoldDuration)}
	start, op := time.Now(), s.client.newOperation(ctx)
	var previous []*partitionPin
	for roundCount := 1; ; roundCount++ {
		current, err := s.pinSpans(ctx, spans, step)
		if err != nil {
			return 0, err
		}
		if roundCount == 1 {
			step.HoldNanoseconds = int64(min(max(roundsPerHold*time.Since(start), minHoldDuration), maxHoldDuration))
		}
		var holders []*protocol.LockHolder
		for _, pin := range current {
			holders = append(holders, pin.Holders...)
			step.ExemptStartedAt = max(step.ExemptStartedAt, pin.LastStartedAt)
			holdDelay = max(holdDelay, time.Duration(pin.HoldDelayNanoseconds))
		}
		if len(holders) == 0 && slices.EqualFunc(previous, current, (*partitionPin).hasSameState) {
			s.pins = current
			s.copyPinsToFollowers()
			return 0, nil
		}
		if op.backoff = min(op.backoff, maxDrainBackoff/2); len(holders) > 0 {
			if err := s.client.waitForLocks(&op, holders); err != nil {
				return holdDelay, err
			}
		}
		if roundCount > 1 && (holdDelay > 0 || time.Since(start) > time.Duration(step.HoldNanoseconds)) {
			return holdDelay, errKeptChanging
		}
		previous = current
	}
}

// pinSpans makes one round, and returns the pins in key order.
func (s *snapshot) pinSpans(ctx context.Context, spans []keySpan, step *protocol.PinStep) ([]*partitionPin, error) {
	pieces, err := s.client.divideAtPartitions(ctx, spans)
	if err != nil || len(pieces) == 0 {
		return nil, err
	}
	pinsByPiece := make([][]*partitionPin, len(pieces))
	workerCount := max(maxParallelRequests, len(pieces)/pinsPerWorker)
	err = runOnWorkers(len(pieces), workerCount, func(index int) error {
		for key := []byte(pieces[index].start); string(key) < pieces[index].end; {
			response, err := s.client.read(ctx, nil, &protocol.ReadRequest{Key: key, Pin: step})
			if err != nil {
				return err
			}
			if key, err = getResumeKey(key, response.Pin.GetPartition().GetEnd()); err != nil {
				return err
			}
			pin := newPartitionPin(response)
			s.addStore(pin.stores[0])
			pinsByPiece[index] = append(pinsByPiece[index], pin)
		}
		return nil
	})
	// After a merge, several pieces have the same partition.
	return slices.CompactFunc(slices.Concat(pinsByPiece...), (*partitionPin).hasSameState), err
}

// divideAtPartitions returns one span for each cached partition that overlaps spans.
func (c *Client) divideAtPartitions(ctx context.Context, spans []keySpan) (pieces []keySpan, err error) {
	var lastEnd string // Of the last piece's partition.
	for _, span := range spans {
		for key := span.start; key < span.end; key = lastEnd {
			if key >= lastEnd {
				entry, err := c.findRoute(new(c.newOperation(ctx)), []byte(key))
				if err != nil {
					return nil, err
				}
				pieces, lastEnd = append(pieces, keySpan{start: key}), entry.End
			}
			pieces[len(pieces)-1].end = min(span.end, lastEnd)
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
			s.client.config.Pool.Send(store, protocol.MethodRead, request)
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
		s.client.config.Pool.Send(store, protocol.MethodRead, request)
	}
}

func (s *snapshot) close() {
	s.stopRenewal()
	s.sendToStores(protocol.PinStep_CLOSE)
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

// hasSpans reports whether every key of spans is pinned.
func (s *snapshot) hasSpans(spans []keySpan) bool {
	for _, span := range spans {
		for key := []byte(span.start); string(key) < span.end; {
			pin := s.findPin(key)
			if pin == nil {
				return false
			}
			key = pin.Partition.End
		}
	}
	return true
}
