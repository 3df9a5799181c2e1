package scan

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// read is Client.ReadInto on the pinned state. It asks the partition's stores in turn.
func (s *pinSet) read(
	op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse,
) error {
	pin := s.findPin(request.Key)
	if pin == nil {
		return errSnapshotLost
	}
	request.Pin = s.newStep(protocol.PinStep_READ, pin)
	defer func() { request.Pin = nil }()
	index, timeout := int(pin.storeIndex.Load()), kvclient.FanOutTimeout
	for lossCount := 0; lossCount < len(pin.stores); {
		response.Reset()
		ctx, cancel := context.WithTimeout(op.Ctx, min(timeout, time.Until(op.Deadline)))
		err := s.client.Config.Pool.Call(ctx, pin.stores[index], protocol.MethodRead, request, response)
		cancel()
		reason := response.Failure.GetMessage()
		switch code := response.Failure.GetCode(); {
		case errors.Is(err, context.DeadlineExceeded): // The store may only be busy.
			reason, index, timeout, lossCount = err.Error(), (index+1)%len(pin.stores), 2*timeout, 0
		case err != nil || code == protocol.FailureCode_EXPIRED || code == protocol.FailureCode_NOT_LEADER ||
			code == protocol.FailureCode_UNAVAILABLE:
			index, lossCount = (index+1)%len(pin.stores), lossCount+1
		case response.Failure == nil:
			pin.storeIndex.Store(int64(index))
			return nil
		case code == protocol.FailureCode_SCHEMA_MISSING && request.Pin.Table == nil:
			if request.Pin.Table, err = schema.Table.MarshalVT(); err != nil {
				return err
			}
			continue
		case code != protocol.FailureCode_OVERLOADED:
			return kvclient.ConvertFailure(response.Failure, response.Detail)
		}
		if err := op.WaitToRetry(reason); err != nil {
			return err
		}
	}
	return errSnapshotLost
}

// copyPinsToFollowers lets the query survive the loss of a store. It must precede the release of the writes.
func (s *pinSet) copyPinsToFollowers() {
	for _, pin := range s.pins {
		request := &protocol.ReadRequest{Key: pin.Partition.Start, Pin: s.newStep(protocol.PinStep_COPY, pin)}
		for _, store := range pin.stores[1:] {
			s.addStore(store)
			s.client.Config.Pool.Send(store, protocol.MethodRead, request)
		}
	}
}

func (s *pinSet) newStep(action protocol.PinStep_Action, pin *partitionPin) *protocol.PinStep {
	return &protocol.PinStep{
		Action: action, SnapshotId: s.id, PartitionId: pin.Partition.PartitionId, ChangeIndex: pin.changeIndex,
	}
}

// ListCursors returns the positions of the snapshot's instant in the leaders' logs of changes.
func (s *Snapshot) ListCursors() (pieces []pieceCursor) {
	pinned, isPinned := s.source.(*pinSet)
	if !isPinned {
		return nil
	}
	for _, pin := range pinned.pins {
		pieces = append(pieces, pieceCursor{start: pin.Partition.Start, end: pin.Partition.End, cursor: pin.cursor})
	}
	return pieces
}

// findPin returns the pin that has key, or nil.
func (s *pinSet) findPin(key []byte) *partitionPin {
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
