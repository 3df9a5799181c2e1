package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// learnerTimeout is how long an earlier learner may neither copy nor serve a snapshot.
	learnerTimeout    = 300 * time.Millisecond
	learnerPollPeriod = 5 * time.Millisecond
)

// errSourceCopying reports a source that is itself copying the partition.
var errSourceCopying = errors.New("the source is copying the partition")

// listLearners returns the learners with rows, in the order of their replica ids.
func listLearners(partition *protocol.Descriptor) []*protocol.Replica {
	return slices.DeleteFunc(slices.Clone(partition.Replicas), func(member *protocol.Replica) bool {
		return member.Role != protocol.ReplicaRole_ROLE_LEARNER || member.IsLogOnly()
	})
}

func isForLogOnlyReplica(notice *protocol.RaftNotice) bool {
	return notice.Partition.FindReplica(notice.To).IsLogOnly()
}

// openEarlierLearner opens a snapshot on the first learner of an urgent move, which relays
// its own copy or has finished it. It returns nil if the snapshot must come from a voter.
func (p *snapshotPull) openEarlierLearner(ctx context.Context) (*protocol.Replica, *protocol.SnapshotResponse) {
	for lastCopying := time.Now(); time.Since(lastCopying) < learnerTimeout; {
		// The first learner may be one that a cancelled move left, and be removed meanwhile.
		notice := p.notice.Load()
		learners := listLearners(notice.Partition)
		if !notice.Urgent || slices.Index(learners, notice.Partition.FindReplica(notice.To)) <= 0 {
			break
		}
		// At the address of a lost predecessor, the pull would wait for itself.
		if learners[0].Address == p.store.config.Identity.Address {
			break
		}
		header, err := p.openSnapshot(ctx, learners[0], learnerTimeout)
		if err == nil {
			return learners[0], header
		}
		if errors.Is(err, errSourceCopying) {
			lastCopying = time.Now()
		}
		if errors.Is(err, syscall.ECONNREFUSED) || wait.Sleep(ctx, learnerPollPeriod) != nil ||
			p.checkRequired(p.notice.Load().Index) != nil {
			break
		}
	}
	return nil, nil
}

// openVoter opens a snapshot on the first voter that has a recent one. The
// order rotates with the partition id. The requester, which is usually the leader and
// the busiest, comes last except where a hot value's pieces need every voter's bandwidth.
func (p *snapshotPull) openVoter(ctx context.Context) (*protocol.Replica, *protocol.SnapshotResponse, error) {
	notice := p.notice.Load()
	if err := p.checkRequired(notice.Index); err != nil {
		return nil, nil, err
	}
	candidates := slices.DeleteFunc(slices.Clone(notice.Partition.ListDataReplicas()), func(member *protocol.Replica) bool {
		return member.ReplicaId == notice.To || member.ReplicaId == notice.From || !member.IsOldVoter() || !p.store.node.IsStoreLive(member.StoreId)
	})
	rotatedCount := len(candidates)
	if requester := notice.Partition.FindReplica(notice.From); requester != nil && (requester.HasRows() || isForLogOnlyReplica(notice)) {
		if candidates = append(candidates, requester); notice.Urgent && len(listLearners(notice.Partition)) > 1 {
			rotatedCount++
		}
	}
	if rotatedCount > 0 {
		first := (notice.PartitionId + notice.To) % uint64(rotatedCount)
		candidates = slices.Concat(candidates[first:rotatedCount], candidates[:first], candidates[rotatedCount:])
	}
	errs := []error{errors.New("no member has a snapshot")}
	for _, source := range candidates {
		header, err := p.openSnapshot(ctx, source, snapshotOpenTimeout)
		if err == nil {
			return source, header, nil
		}
		errs = append(errs, err)
	}
	return nil, nil, errors.Join(errs...)
}

// openSnapshot starts a session on source and returns its header.
func (p *snapshotPull) openSnapshot(ctx context.Context, source *protocol.Replica, timeout time.Duration) (*protocol.SnapshotResponse, error) {
	s, notice := p.store, p.notice.Load()
	request := &protocol.SnapshotRequest{ClusterId: s.config.Identity.ClusterId, PartitionId: notice.PartitionId, ReplicaId: notice.To, MinIndex: notice.Index}
	request.OmitsRows = isForLogOnlyReplica(notice)
	request.AcceptsFiles = source.Role == protocol.ReplicaRole_ROLE_LEARNER
	if old := s.replicas.get(notice.PartitionId); old != nil {
		// A replica that stopped at an entry needs a snapshot that includes it.
		request.MinIndex = max(request.MinIndex, old.appliedIndex.Load()+1)
	}
	header := &protocol.SnapshotResponse{}
	err := p.call(ctx, source, request, header, timeout)
	switch {
	case err != nil:
		return nil, err
	case header.Failure.GetCode() == protocol.FailureCode_OVERLOADED:
		return nil, errSourceCopying
	case header.Failure != nil:
		return nil, errors.New(header.Failure.Message)
	case !s.pulls.isPulledBy(header.State.GetPartition(), notice) || header.Applied.GetTerm() == 0 || header.Applied.Index == 0:
		return nil, fmt.Errorf("store %d sent the invalid snapshot header %v, %v", source.StoreId, header.State, header.Applied)
	}
	if header.State.Partition.FindReplica(notice.To).IsLogOnly() != request.OmitsRows {
		return nil, fmt.Errorf("store %d has another log voter mode for replica %d", source.StoreId, notice.To)
	}
	// The state outlives the response, whose buffer it would keep in memory.
	return header.CloneVT(), nil
}
