package scan

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

var errSnapshotLost = sqlerror.New(sqlerror.Retryable,
	"no store has the snapshot of this large query any more; not applied, retry")

// partitionPin is one partition's part of a snapshot.
type partitionPin struct {
	*protocol.PinResult
	changeIndex uint64
	cursor      *protocol.ChangeCursor // Of that state, in the leader's log of changes.
	stores      []transport.Target     // The leader, which has the pin, and then the others, which may.
	storeIndex  atomic.Int64           // Of the store that answered last.
}

func newPartitionPin(response *protocol.ReadResponse) *partitionPin {
	pin := &partitionPin{PinResult: response.Pin.CloneVT(), changeIndex: response.AppliedIndex, cursor: response.ChangeCursor.CloneVT()}
	for _, replica := range pin.Partition.Replicas {
		if replica.StoreId == pin.StoreId {
			pin.stores = slices.Insert(pin.stores, 0, transport.NewTarget(replica))
		} else {
			pin.stores = append(pin.stores, transport.NewTarget(replica))
		}
	}
	return pin
}

func (p *partitionPin) hasSameState(other *partitionPin) bool {
	return p.Partition.PartitionId == other.Partition.PartitionId && p.changeIndex == other.changeIndex
}

type snapshotKey struct{}

// findSnapshot returns the snapshot that the reads under ctx must use, or nil.
func findSnapshot(ctx context.Context) *snapshotView {
	s, _ := ctx.Value(snapshotKey{}).(*snapshotView)
	return s
}

// read is Client.ReadInto on the pinned state. It asks the partition's stores in turn.
func (s *snapshotView) read(
	op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse,
) error {
	pin := s.findPin(request.Key)
	if pin == nil || !s.coversRead(request, pin.Partition) {
		s.missMu.Lock()
		defer s.missMu.Unlock()
		s.missedKey = bytes.Clone(request.Key)
		return errNewSnapshot
	}
	request.Pin = s.newStep(protocol.PinStep_READ, pin)
	defer func() { request.Pin = nil }()
	op.Deadline = op.Deadline.Add(kvclient.MaxExtension) // A failure can discard much work.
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
