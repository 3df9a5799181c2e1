package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// targetPartitionCount is the count around which random splits and merges balance.
const targetPartitionCount = 8

func newSplitRequest(partitionID uint64) *protocol.ChangePartitionsRequest {
	return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_SplitPartitionId{SplitPartitionId: partitionID}}
}

func newMergeRequest(partitionIDs ...uint64) *protocol.ChangePartitionsRequest {
	return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_MergePartitions{MergePartitions: &protocol.MergePartitions{PartitionIds: partitionIDs}}}
}

// newMoveRequest gives target a replica and the leadership.
func newMoveRequest(partitionID uint64, target *node) *protocol.ChangePartitionsRequest {
	return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_MovePartitions{
		MovePartitions: &protocol.MovePartitions{PartitionIds: []uint64{partitionID}, Store: target.address},
	}}
}

func (c *cluster) newHotSplitRequest(seller int64, pieceCount uint32) *protocol.ChangePartitionsRequest {
	prefix := c.schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(seller)})
	return &protocol.ChangePartitionsRequest{Operation: &protocol.ChangePartitionsRequest_SplitHotValue{
		SplitHotValue: &protocol.SplitHotValue{Prefix: prefix, ColumnCount: 1, PieceCount: pieceCount},
	}}
}

func (c *cluster) changePartitions(request *protocol.ChangePartitionsRequest, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request.GroupId = c.schema.Table.GroupId
	return c.control.ChangePartitions(ctx, request)
}

// reshapeRandomly asks for one split, merge or move. The controller may refuse
// it, because the directory changes meanwhile.
func (c *cluster) reshapeRandomly() { c.reshapeGroup(c.schema.Table.GroupId) }

func (c *cluster) reshapeGroup(groupID uint32) {
	ctx, cancel := newCallContext()
	defer cancel()
	partitions, _ := c.control.ListPartitions(ctx, groupID)
	if len(partitions) == 0 {
		return
	}
	index := rand.IntN(len(partitions))
	partitionID := partitions[index].Route.Partition.PartitionId
	var request *protocol.ChangePartitionsRequest
	switch {
	case rand.IntN(5) < 2:
		request = newMoveRequest(partitionID, chooseOne(c.stores...))
	case rand.IntN(2*targetPartitionCount) < len(partitions) && index > 0:
		request = newMergeRequest(partitions[index-1].Route.Partition.PartitionId, partitionID)
	case rand.IntN(4) == 0:
		request = c.newHotSplitRequest(drawSeller(), 1+rand.Uint32N(4))
	default:
		request = newSplitRequest(partitionID)
	}
	if err := c.changePartitions(request, callTimeout); err != nil {
		logf("%T of p%d: %v", request.Operation, partitionID, err)
	}
}

// toggleIndex creates or drops an index of the orders, which their scans use.
func (c *cluster) toggleIndex() {
	ctx, cancel := newCallContext()
	defer cancel()
	const indexName = "by_value"
	tableID := c.schema.Table.Id
	request := chooseOne(
		&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateIndex{
			CreateIndex: &protocol.CreateIndex{TableId: tableID, Index: &protocol.Index{Name: indexName, ColumnIds: []uint32{1, valueColumn + 1}}},
		}},
		&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropIndex{DropIndex: &protocol.DropIndex{TableId: tableID, Name: indexName}}},
	)
	logf("%T: %v", request.Operation, c.control.ChangeSchema(ctx, request))
}

// listPartitions returns the directory's view of the tables' partitions.
func (c *cluster) listPartitions() []*protocol.PartitionStatus {
	ctx, cancel := newCallContext()
	defer cancel()
	partitions, err := c.control.ListPartitions(ctx, c.schema.Table.GroupId)
	requireSuccess("list the partitions", err)
	return partitions
}
