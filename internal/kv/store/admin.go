package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Admin executes request like the network handler.
func (s *Store) Admin(ctx context.Context, request *protocol.AdminRequest) *protocol.AdminResponse {
	response := &protocol.AdminResponse{}
	if key := request.GetLocateKey(); key != nil {
		response.Done, response.Routes = true, s.replicas.findRoutes(key)
		return response
	}
	// Descriptors from the request outlive it, and would keep its buffer in memory.
	request = request.CloneVT()
	err := s.runTask(ctx, func(ctx context.Context) error {
		response.Failure = s.executeAdmin(ctx, request, response)
		response.Routes = s.listAdminRoutes(request)
		return nil
	})
	if err != nil {
		response.Failure = newUnavailableFailure(err)
	}
	if response.Failure != nil {
		response.Failure.Routes, response.Routes, response.Done = response.Routes, nil, false
	}
	return response
}

func (s *Store) executeAdmin(ctx context.Context, request *protocol.AdminRequest, response *protocol.AdminResponse) (failure *protocol.Failure) {
	response.Done = true
	if create := request.GetCreateReplica(); create != nil {
		request.PartitionId = create.Partition.GetPartitionId()
		return s.createReplica(create)
	}
	r := s.replicas.get(request.PartitionId)
	if r == nil || r.stopped.Load() {
		return protocol.NewFailure(protocol.FailureCode_NOT_OWNER, "store %d has no replica of partition %d", s.config.Identity.StoreId, request.PartitionId)
	}
	switch operation := request.Operation.(type) {
	case *protocol.AdminRequest_Describe:
		return nil
	case *protocol.AdminRequest_GetChecksum:
		response.Checksum, response.ChecksumProgress = r.waitForChecksum(ctx, operation.GetChecksum)
		if response.Done = response.Checksum != nil; response.Done && !operation.GetChecksum.AcceptsPortableDigest {
			response.Checksum = response.Checksum.CloneVT()
			response.Checksum.PortableDigest = nil
		}
		return nil
	}
	partition := r.getPartition()
	if failure = r.checkLeading(); failure != nil {
		return failure
	}
	if failure = checkGeneration(partition, request.ExpectedGeneration); failure != nil {
		return failure
	}
	switch operation := request.Operation.(type) {
	case *protocol.AdminRequest_Split:
		return r.split(ctx, partition, operation.Split)
	case *protocol.AdminRequest_Merge:
		return r.merge(ctx, partition, operation.Merge.Right)
	case *protocol.AdminRequest_Reconfigure:
		response.Done, response.Progress, failure = r.reconfigure(ctx, partition.Generation, operation.Reconfigure)
	case *protocol.AdminRequest_ComputeSplitKeys:
		response.SplitKeys, failure = r.computeSplitKeys(ctx, operation.ComputeSplitKeys.PieceBytes)
	case *protocol.AdminRequest_StartChecksum:
		response.ChecksumProgress, failure = r.proposeChecksum(ctx, partition.Generation, operation.StartChecksum.ChecksumId)
	default:
		return newInvalidFailure(errors.New("the admin request has no operation"))
	}
	return failure
}

// listAdminRoutes returns what the store knows of the partitions in request.
func (s *Store) listAdminRoutes(request *protocol.AdminRequest) []*protocol.Route {
	var routes []*protocol.Route
	for _, partitionID := range append([]uint64{request.PartitionId}, request.GetSplit().GetChildIds()...) {
		if r := s.replicas.get(partitionID); r != nil && !r.stopped.Load() {
			routes = append(routes, r.getRoute())
		} else if tombstone := s.getTombstone(partitionID); len(tombstone.GetReplicas()) > 0 {
			routes = append(routes, &protocol.Route{Partition: tombstone})
		}
	}
	return routes
}

func (r *replica) newBusyFailure() *protocol.Failure {
	return newUnavailableFailure(fmt.Errorf("partition %d has another merge or membership change in progress", r.id))
}
