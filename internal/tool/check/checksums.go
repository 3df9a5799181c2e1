package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// oldLeaderTimeout allows a leader that reports no progress to read a very large partition.
	oldLeaderTimeout = 30 * time.Minute
	// minStallTimeout is how long a replica may apply no entry and scan no key, unless SettleTimeout is longer.
	minStallTimeout = 2 * time.Minute
)

var (
	errMismatch = errors.New("replicas differ")
	errStalled  = errors.New("no progress")
)

// compareSpan compares the replicas of route's partition or, if that changes
// meanwhile, of the partitions that then own its keys.
func (c *checker) compareSpan(ctx context.Context, route *protocol.Route) {
	cursor, end := route.Partition.Start, route.Partition.End
	for bytes.Compare(cursor, end) < 0 {
		var current *protocol.Route
		var mismatch, stall error
		err := c.retryUnlessDropped(ctx, hashvector.GetGroupID(cursor), func() error {
			routes, err := c.Controller.ListRoutes(ctx, cursor, end, 1)
			if err != nil {
				return err
			}
			if len(routes) == 0 || !routes[0].Partition.ContainsKey(cursor) {
				return errors.New("no partition owns a part of its keys")
			}
			if stall != nil && routes[0].Partition.EqualVT(current.Partition) {
				return stall // Another checksum would wait for the same replica.
			}
			current, stall = routes[0], nil
			if err = c.comparePartition(ctx, current); errors.Is(err, errMismatch) {
				mismatch, err = err, nil // No later comparison can excuse it.
			} else if errors.Is(err, errStalled) {
				stall = err
			}
			return err
		})
		if current == nil {
			current = route
		}
		c.addProblem(fmt.Sprintf("p%d", current.Partition.PartitionId), errors.Join(err, mismatch))
		cursor = current.Partition.End
	}
}

// comparePartition has all replicas compute a checksum at one log index.
func (c *checker) comparePartition(ctx context.Context, route *protocol.Route) error {
	partition, checksumID := route.Partition, rand.Uint64()|1
	leader := partition.FindReplicaOnStore(route.LeaderStoreId)
	if leader == nil {
		return errors.New("it has no known leader")
	}
	started, err := c.callStore(ctx, leader, &protocol.AdminRequest{
		PartitionId: partition.PartitionId, ExpectedGeneration: partition.Generation,
		Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: checksumID}},
	})
	if err != nil {
		return err
	}
	request := &protocol.GetChecksum{ChecksumId: checksumID, AcceptsPortableDigest: true, EntryIndex: started.ChecksumProgress.GetEntryIndex()}
	expected, err := c.fetchChecksum(ctx, partition, leader, request, oldLeaderTimeout)
	if err != nil {
		return err
	}
	replicaCount := 1
	for _, replica := range partition.ListDataReplicas() {
		if replica == leader || !replica.IsNewVoter() {
			continue
		}
		// The followers have been reading for as long as the leader has.
		actual, err := c.fetchChecksum(ctx, partition, replica, request, c.SettleTimeout+time.Duration(expected.SizeBytes>>20)*100*time.Millisecond)
		if err != nil {
			return err
		}
		if !isSameState(actual, expected) {
			return fmt.Errorf("%w: store %d has %d keys with digest %x, store %d has %d keys with digest %x",
				errMismatch, leader.StoreId, expected.KeyCount, expected.Digest, replica.StoreId, actual.KeyCount, actual.Digest)
		}
		replicaCount++
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.PartitionCount++
	c.report.ReplicaCount += replicaCount
	c.report.KeyCount += expected.KeyCount
	return nil
}

// isSameState compares the digests that both replicas' releases compute.
func isSameState(left, right *protocol.ReplicaChecksum) bool {
	if len(left.PortableDigest) > 0 && len(right.PortableDigest) > 0 {
		return bytes.Equal(left.PortableDigest, right.PortableDigest)
	}
	return bytes.Equal(left.Digest, right.Digest)
}

// fetchChecksum waits for as long as replica advances to the checksum's entry or through its scan, both of which
// are finite. fallbackTimeout applies instead if a store of an earlier release leaves it unknown whether replica will have a result.
func (c *checker) fetchChecksum(
	ctx context.Context, partition *protocol.Descriptor, replica *protocol.Replica, request *protocol.GetChecksum, fallbackTimeout time.Duration,
) (*protocol.ReplicaChecksum, error) {
	var latest atomic.Pointer[protocol.ChecksumProgress]
	describeReplica := func() string {
		return fmt.Sprintf("store %d %s", replica.StoreId, describeProgress(latest.Load(), request.EntryIndex))
	}
	defer c.startWaitReports(func() string { return fmt.Sprintf("the checksum of p%d: %s", partition.PartitionId, describeReplica()) })()
	startTime, progressTime, stallTimeout := time.Now(), time.Now(), max(minStallTimeout, c.SettleTimeout)
	for {
		response, err := c.callStore(ctx, replica, &protocol.AdminRequest{
			PartitionId: partition.PartitionId, Operation: &protocol.AdminRequest_GetChecksum{GetChecksum: request},
		})
		if err != nil {
			return nil, err
		}
		progress := response.ChecksumProgress
		if !latest.Swap(progress).EqualVT(progress) {
			progressTime = time.Now()
		}
		switch state := progress.GetState(); {
		case response.Checksum != nil:
			return response.Checksum, nil
		case state == protocol.ChecksumProgress_HALTED:
			return nil, fmt.Errorf("%w: store %d has halted, because it has committed entries that its leader lacks", errMismatch, replica.StoreId)
		case state == protocol.ChecksumProgress_FAILED || state == protocol.ChecksumProgress_MISSED:
			return nil, fmt.Errorf("not compared: %s", describeReplica())
		case state == protocol.ChecksumProgress_UNREPORTED || request.EntryIndex == 0:
			if time.Since(startTime) >= fallbackTimeout {
				return nil, fmt.Errorf("not compared: store %d computed no checksum within %v; until all stores are upgraded, "+
					"a lagging replica needs a longer --settle-timeout", replica.StoreId, fallbackTimeout)
			}
		case time.Since(progressTime) >= stallTimeout:
			return nil, fmt.Errorf("not compared: %w for %v: %s", errStalled, stallTimeout, describeReplica())
		}
	}
}

// describeProgress returns a predicate for a store that has no result yet. entryIndex is zero if it is unknown.
func describeProgress(progress *protocol.ChecksumProgress, entryIndex uint64) string {
	switch progress.GetState() {
	case protocol.ChecksumProgress_NOT_APPLIED:
		if entryIndex == 0 {
			return fmt.Sprintf("has applied log entry %d", progress.AppliedIndex)
		}
		return fmt.Sprintf("has applied log entry %d of %d", progress.AppliedIndex, entryIndex)
	case protocol.ChecksumProgress_COMPUTING:
		return fmt.Sprintf("has scanned %d keys", progress.ScannedKeyCount)
	case protocol.ChecksumProgress_FAILED:
		return "failed to scan its replica: " + progress.Error
	case protocol.ChecksumProgress_MISSED:
		return "has no checksum because of a restart, a snapshot or concurrent checks"
	default:
		return "reports no progress, because it runs an earlier release"
	}
}

func (c *checker) callStore(ctx context.Context, replica *protocol.Replica, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response := &protocol.AdminResponse{}
	if err := c.Pool.Call(ctx, transport.NewTarget(replica), protocol.MethodAdmin, request, response); err != nil {
		return nil, fmt.Errorf("not compared: store %d: %w", replica.StoreId, err)
	}
	if failure := response.Failure; failure != nil {
		return nil, fmt.Errorf("not compared: store %d: %s: %s", replica.StoreId, failure.Code, failure.Message)
	}
	return response, nil
}
