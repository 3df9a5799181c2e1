package controller

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// getWitnesses tells restarted replicas what the directory holds for their partitions.
func (s *clusterState) getWitnesses(
	ctx context.Context, request *protocol.WitnessRequest,
) (*protocol.WitnessResponse, error) {
	if err := s.checkClusterID(&protocol.StoreIdentity{ClusterId: request.ClusterId}); err != nil {
		return nil, err
	}
	// A clone of a sole voter would lead beside its original.
	if !s.isProcessAtAddress(ctx, request.Node, request.BootId) {
		return nil, fmt.Errorf("the sender does not answer at its address %s", request.Node.GetAddress())
	}
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	var supersedingNumber uint64
	if err := s.commitUpdate(ctx, func(u *update) error {
		if supersedingNumber = u.recordProcessNumber(request); supersedingNumber != 0 {
			return nil
		}
		return u.grantSubstitutions(request.Queries)
	}); err != nil {
		return nil, err
	}
	if supersedingNumber != 0 {
		return &protocol.WitnessResponse{SupersedingProcessNumber: supersedingNumber}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	response := &protocol.WitnessResponse{NextPartitionId: s.cluster.NextPartitionId}
	waivedIDs, isAwaitingReports := s.stores.listPartiallyForgottenIDs(), s.stores.isAwaitingFirstReports()
	for _, query := range request.Queries {
		witness := s.directory.getWitness(query.Partition, request.Node.GetStoreId())
		witness.Substitution, witness.WaivedStoreIds = s.substitutions[witness.PartitionId].GetSubstitution(), waivedIDs
		witness.MayBeObsolete = isAwaitingReports || s.hasPartitionEnded(query.Partition)
		response.Witnesses = append(response.Witnesses, witness)
	}
	for _, partitionID := range request.OrphanPartitionIds {
		if entry := s.directory.byID[partitionID]; entry != nil {
			response.OrphanPartitions = append(response.OrphanPartitions, entry.route.Partition)
		}
	}
	response.IsDirectoryComplete = len(response.OrphanPartitions) < len(request.OrphanPartitionIds) && s.isDirectoryComplete()
	return response, nil
}

// recordProcessNumber saves the number of the sender of request. It returns the saved one if that is higher, and otherwise zero.
//
// Invariant: after a witness without a grant, no earlier process of that store gets a grant. The sender then
// recovers without the reports of the learners, so those cannot tell that it has displaced another process.
func (u *update) recordProcessNumber(request *protocol.WitnessRequest) (supersedingNumber uint64) {
	record := u.state.stores.byID[request.Node.GetStoreId()].getRecord()
	if protocol.IsSuperseded(request.ProcessNumber, record.GetProcessNumber()) {
		return record.ProcessNumber
	}
	if record != nil && len(request.Queries) > 0 && request.ProcessNumber > record.ProcessNumber {
		record = proto.CloneOf(record)
		record.ProcessNumber = request.ProcessNumber
		u.putStore(record, "")
	}
	return 0
}

// isProcessAtAddress tells a store from a clone of its disk. Only one of them has the address.
func (s *clusterState) isProcessAtAddress(ctx context.Context, node *protocol.NodeAddress, bootID uint64) bool {
	return s.controller.client.SurveyNode(ctx, node, &protocol.SurveyRequest{ClusterId: s.clusterID}).GetBootId() == bootID
}

// hasPartitionEnded reports whether partition was dropped or merged away. The caller holds mu.
func (s *clusterState) hasPartitionEnded(partition *protocol.Descriptor) bool {
	if owner := s.directory.findOwner(partition.Start); owner != nil {
		return owner.route.Partition.PartitionId != partition.PartitionId && owner.route.Partition.Generation > partition.Generation
	}
	return len(partition.Start) >= hashvector.GroupPrefixLength && s.groups[hashvector.GetGroupID(partition.Start)] == nil
}

// isDirectoryComplete reports whether no split can be missing from the directory: it
// has no gap, and a running leader vouches for each entry. The caller holds mu.
func (s *clusterState) isDirectoryComplete() bool {
	now := time.Now()
	for groupID := range s.groups {
		start, end := hashvector.GetGroupSpan(groupID)
		for _, entry := range s.directory.listSpan(start, end) {
			leader := s.stores.byID[entry.route.LeaderStoreId]
			if !bytes.Equal(entry.start, start) || leader == nil || !leader.isRunning() || !entry.isLedBy(leader, now) {
				return false
			}
			start = entry.route.Partition.End
		}
		if !bytes.Equal(start, end) {
			return false
		}
	}
	return true
}

func (d *directory) getWitness(partition *protocol.Descriptor, storeID uint64) *protocol.MembershipWitness {
	witness := &protocol.MembershipWitness{PartitionId: partition.PartitionId}
	d.visitSpan(partition.Start, partition.End, func(entry *directoryEntry) bool {
		known := entry.route.Partition
		if known.PartitionId == partition.PartitionId && entry.route.LeaderStoreId == storeID {
			witness.MinTerm = entry.route.LeaderTerm
		}
		if known.Generation <= partition.Generation {
			return true
		}
		// The generation of a child shows only that the partition has split.
		witness.MinGeneration = partition.Generation + 1
		if known.PartitionId == partition.PartitionId {
			witness.Partition = known
		}
		return false
	})
	return witness
}

// saveSoleVoterRoute must succeed before a Reconfigure request names partition's generation.
//
// Invariant: the saved directory names every learner that a sole voter has promoted, or holds
// a later descriptor. A store lets a sole voter promote only at the generation of the request.
// Otherwise that voter could return with an old disk, find nobody to ask, and lead beside
// the real group.
func (s *clusterState) saveSoleVoterRoute(ctx context.Context, partition *protocol.Descriptor) error {
	if !partition.CanHaveSoleVoter() {
		return nil
	}
	return s.commitUpdate(ctx, func(u *update) error {
		if route := s.directory.unsaved[string(partition.Start)]; route != nil {
			u.putRecord(newKey(routeTag, partition.Start...), route)
		}
		return nil
	})
}

// getOwnWitness is the store.WitnessFunc of the controller group, whose witnesses are the
// controllers at the initial addresses. A sole voter needs an answer from each of them.
func (c *Controller) getOwnWitness(
	ctx context.Context, request *protocol.WitnessRequest,
) (*protocol.WitnessResponse, error) {
	response := &protocol.WitnessResponse{}
	for _, query := range request.Queries {
		partition := query.Partition
		witness := &protocol.MembershipWitness{PartitionId: partition.PartitionId, Partition: partition}
		addresses := c.listWitnessAddresses()
		var silentAddresses []string
		for index, probe := range c.probeControllers(ctx, addresses) {
			known := probe.GetRoute().GetPartition()
			if probe == nil {
				silentAddresses = append(silentAddresses, addresses[index])
			} else if probe.Identity.GetClusterId() == request.ClusterId &&
				known.GetGeneration() > witness.Partition.Generation {
				witness.Partition = known
			}
		}
		// The recovery itself waits for the members, and the operator can forget those.
		silentAddresses = slices.DeleteFunc(silentAddresses, func(address string) bool {
			return slices.Contains(listAddresses(witness.Partition), address)
		})
		if witness.Partition.FindSoleVoter(nil) == nil {
			silentAddresses = nil
		}
		if len(silentAddresses) == 0 {
			response.Witnesses = append(response.Witnesses, witness)
			continue
		}
		c.witnessWarnings.Do(func() {
			c.config.Logger.Warn("the only voter waits for the other controllers of --join, which may have joined after "+
				"this disk was copied; start them, or restart this controller without them in --join",
				"addresses", silentAddresses)
		})
	}
	return response, nil
}

func (c *Controller) listWitnessAddresses() []string {
	return slices.DeleteFunc(slices.Clone(c.config.InitialAddresses), func(address string) bool {
		return address == c.config.Address
	})
}

// checkHasWitness refuses to add a controller to a sole voter that would not ask it after a restart.
func (c *Controller) checkHasWitness(address string) error {
	route, _ := c.getLeadership()
	if route.GetPartition().FindSoleVoter(nil) == nil || len(c.listWitnessAddresses()) > 0 {
		return nil
	}
	return sqlerror.New(sqlerror.WrongArguments,
		"join controller %[1]s: the only controller, %[2]s, lists no other in --join, "+
			"so an old copy of its disk would lead beside the group; restart it with --join %[2]s,%[1]s first",
		address, c.config.Address)
}
