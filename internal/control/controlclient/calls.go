package controlclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const partitionPageSize = 2000

// RegisterStore obtains a store id for an empty data directory.
func (c *Client) RegisterStore(ctx context.Context, request *protocol.RegisterStoreRequest) (*protocol.RegisterStoreResponse, error) {
	request.BinaryVersion = binaryVersion
	return callLeader[protocol.RegisterStoreResponse](ctx, c, protocol.MethodRegisterStore, requestTimeout, request)
}

// SendHeartbeat reports a store's state. The controller refuses a store that
// belongs to another cluster, or that was removed or declared lost.
func (c *Client) SendHeartbeat(ctx context.Context, request *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error) {
	response, err := callLeader[protocol.StoreHeartbeatResponse](ctx, c, protocol.MethodStoreHeartbeat, heartbeatTimeout, request)
	if err == nil {
		c.updateAddresses(response.ControllerAddresses)
	}
	return response, err
}

// ListRoutes returns up to limit routes that overlap [start, end), in key
// order. The result has a gap where a split is only partly reported.
func (c *Client) ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	request := &protocol.ListRoutesRequest{Start: start, End: end, Limit: uint32(limit)}
	response, err := callLeader[protocol.ListRoutesResponse](ctx, c, protocol.MethodListRoutes, requestTimeout, request)
	return response.GetRoutes(), err
}

// GetCatalog returns the current catalog. The read is linearizable.
func (c *Client) GetCatalog(ctx context.Context) (*protocol.Catalog, error) {
	request := &protocol.GetCatalogRequest{BinaryVersion: binaryVersion}
	response, err := callLeader[protocol.GetCatalogResponse](ctx, c, protocol.MethodGetCatalog, requestTimeout, request)
	if err == nil {
		err = checkVersion("the cluster", response.GetCatalog().GetClusterVersion())
	}
	return response.GetCatalog(), err
}

// ChangeSchema runs one DDL operation to completion, exactly once. It assigns
// request.RequestId. Routers call Watcher.ChangeSchema instead.
func (c *Client) ChangeSchema(ctx context.Context, request *protocol.ChangeSchemaRequest) error {
	request.RequestId = newRequestID()
	return c.waitForJob(ctx, protocol.MethodChangeSchema, c.getChangeTimeout(), request)
}

// AllocateAutoIncrement reserves the values [first, first+count) of a table,
// none below minimum. With a count of zero it raises the table's next value to
// minimum and returns the next value.
func (c *Client) AllocateAutoIncrement(ctx context.Context, tableID uint32, count, minimum uint64) (first uint64, err error) {
	request := &protocol.AllocateAutoIncrementRequest{TableId: tableID, Count: count, Minimum: minimum}
	response, err := callLeader[protocol.AllocateAutoIncrementResponse](ctx, c, protocol.MethodAllocateAutoIncrement, requestTimeout, request)
	return response.GetFirst(), err
}

// RaiseAutoIncrement raises a table's next value to minimum. Of the values below
// next, routers can generate only those in [blocksStart, blocksEnd), now or later.
func (c *Client) RaiseAutoIncrement(ctx context.Context, tableID uint32, minimum uint64) (next, blocksStart, blocksEnd uint64, err error) {
	request := &protocol.AllocateAutoIncrementRequest{TableId: tableID, Minimum: minimum}
	response, err := callLeader[protocol.AllocateAutoIncrementResponse](ctx, c, protocol.MethodAllocateAutoIncrement, requestTimeout, request)
	return response.GetFirst(), response.GetBlocksStart(), response.GetFirst() - response.GetSkippedCount(), err
}

// ChangePartitions runs one manual split, extraction, merge or move to
// completion. It assigns request.RequestId.
func (c *Client) ChangePartitions(ctx context.Context, request *protocol.ChangePartitionsRequest) error {
	request.RequestId = newRequestID()
	return c.waitForJob(ctx, protocol.MethodChangePartitions, c.getChangeTimeout(), request)
}

// ChangeStore drains, undrains, removes or forgets the store with the given
// decimal id or address. A drain continues after the call returns.
func (c *Client) ChangeStore(ctx context.Context, store string, action protocol.StoreAction) error {
	_, err := callLeader[protocol.ControllerAck](ctx, c, protocol.MethodChangeStore, requestTimeout, &protocol.ChangeStoreRequest{Store: store, Action: action})
	return err
}

// ResolveInDoubt ends the prepared transactions whose primary key is in a lost partition. Events name their rows.
func (c *Client) ResolveInDoubt(ctx context.Context) (*protocol.ResolveInDoubtResponse, error) {
	return callLeader[protocol.ResolveInDoubtResponse](ctx, c, protocol.MethodResolveInDoubt, time.Minute, &protocol.ResolveInDoubtRequest{})
}

// SetSettings replaces all cluster settings.
func (c *Client) SetSettings(ctx context.Context, settings *protocol.ClusterSettings) error {
	_, err := callLeader[protocol.ControllerAck](ctx, c, protocol.MethodSetSettings, requestTimeout, settings)
	return err
}

// GetStatus returns the settings, controllers, stores and running operators.
func (c *Client) GetStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	return callLeader[protocol.ClusterStatus](ctx, c, protocol.MethodGetStatus, requestTimeout, &protocol.GetStatusRequest{})
}

// GetFreshStatus is GetStatus from heartbeats that arrive after the call. It waits up to
// 2.5 s for a store that has just stopped.
func (c *Client) GetFreshStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	return c.CheckStop(ctx, nil, nil)
}

// CheckStop is GetFreshStatus with a StopCheck for the given stores and zones.
func (c *Client) CheckStop(ctx context.Context, stores, zones []string) (*protocol.ClusterStatus, error) {
	request := &protocol.GetStatusRequest{IsFresh: true, StoppedStores: stores, StoppedZones: zones}
	return callLeader[protocol.ClusterStatus](ctx, c, protocol.MethodGetStatus, requestTimeout, request)
}

// ListPartitions returns the partitions of a table group, or of all groups if
// groupID is zero, in key order. It reads in pages, so the result can have
// overlaps or gaps where a split or merge ran meanwhile.
func (c *Client) ListPartitions(ctx context.Context, groupID uint32) ([]*protocol.PartitionStatus, error) {
	start, end := hashvector.GetGroupSpan(groupID)
	if groupID == 0 {
		end = []byte{0xff, 0xff, 0xff, 0xff}
	}
	return c.ListPartitionsInSpan(ctx, start, end)
}

// ListPartitionsInSpan is ListPartitions for those that overlap [start, end).
func (c *Client) ListPartitionsInSpan(ctx context.Context, start, end []byte) ([]*protocol.PartitionStatus, error) {
	request := &protocol.ListPartitionsRequest{Start: start, End: end, Limit: partitionPageSize}
	var partitions []*protocol.PartitionStatus
	for {
		response, err := callLeader[protocol.ListPartitionsResponse](ctx, c, protocol.MethodListPartitions, requestTimeout, request)
		if err != nil {
			return nil, err
		}
		partitions = append(partitions, response.Partitions...)
		if len(response.Partitions) < partitionPageSize {
			return partitions, nil
		}
		request.Start = partitions[len(partitions)-1].Route.Partition.End
	}
}

// ListHotValues returns up to limit hot values of a table group, or of all
// groups if groupID is zero, hottest first.
func (c *Client) ListHotValues(ctx context.Context, groupID uint32, limit int) ([]*protocol.HotValue, error) {
	request := &protocol.ListHotValuesRequest{GroupId: groupID, Limit: uint32(limit)}
	response, err := callLeader[protocol.ListHotValuesResponse](ctx, c, protocol.MethodListHotValues, requestTimeout, request)
	return response.GetValues(), err
}

// ListEvents returns part of the event log in ascending order.
func (c *Client) ListEvents(ctx context.Context, request *protocol.ListEventsRequest) ([]*protocol.ClusterEvent, error) {
	response, err := callLeader[protocol.ListEventsResponse](ctx, c, protocol.MethodListEvents, longPollTimeout, request)
	return response.GetEvents(), err
}

// JoinController makes the controller with identity a voter of the group.
func (c *Client) JoinController(ctx context.Context, identity *protocol.StoreIdentity) error {
	return c.waitForJob(ctx, protocol.MethodJoinController, c.leaderTimeout, &protocol.JoinControllerRequest{Identity: identity})
}

// RemoveController removes the controller at address from the group, unless controllerIDs are given and lack its id.
func (c *Client) RemoveController(ctx context.Context, address string, controllerIDs ...uint64) error {
	return c.waitForJob(ctx, protocol.MethodRemoveController, c.leaderTimeout, &protocol.RemoveControllerRequest{Address: address, ControllerIds: controllerIDs})
}

// ProbeController asks the controller at address, once, about itself. It needs
// no leader.
func (c *Client) ProbeController(ctx context.Context, address string, request *protocol.ProbeControllerRequest) (*protocol.ProbeControllerResponse, error) {
	reply, err := c.callAddress(ctx, address, protocol.MethodProbeController, heartbeatTimeout, request)
	if err != nil {
		return nil, err
	}
	response := &protocol.ProbeControllerResponse{}
	return response, response.UnmarshalVT(reply.Payload)
}
