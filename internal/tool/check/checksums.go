package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// checksumTimeout allows a replica to read a very large partition.
const checksumTimeout = 30 * time.Minute

var errMismatch = errors.New("replicas differ")

// compareSpan compares the replicas of route's partition or, if that changes
// meanwhile, of the partitions that then own its keys.
func (c *checker) compareSpan(ctx context.Context, route *protocol.Route) {
	cursor, end := route.Partition.Start, route.Partition.End
	for bytes.Compare(cursor, end) < 0 {
		var current *protocol.Route
		var mismatch error
		err := c.retryUnlessDropped(ctx, hashvector.GetGroupID(cursor), func() error {
			routes, err := c.Controller.ListRoutes(ctx, cursor, end, 1)
			if err != nil {
				return err
			}
			if len(routes) == 0 || !routes[0].Partition.ContainsKey(cursor) {
				return errors.New("no partition owns a part of its keys")
			}
			current = routes[0]
			if err = c.comparePartition(ctx, current); errors.Is(err, errMismatch) {
				mismatch, err = err, nil // No later comparison can excuse it.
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
	if _, err := c.callStore(ctx, leader, &protocol.AdminRequest{
		PartitionId: partition.PartitionId, ExpectedGeneration: partition.Generation,
		Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: checksumID}},
	}); err != nil {
		return err
	}
	expected, err := c.fetchChecksum(ctx, partition, leader, checksumID, checksumTimeout)
	if err != nil {
		return err
	}
	replicaCount := 1
	for _, replica := range partition.Replicas {
		if replica == leader || !replica.IsNewVoter() {
			continue
		}
		// The followers have been reading for as long as the leader has.
		actual, err := c.fetchChecksum(ctx, partition, replica, checksumID, c.SettleTimeout+time.Duration(expected.SizeBytes>>20)*100*time.Millisecond)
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

func (c *checker) fetchChecksum(ctx context.Context, partition *protocol.Descriptor, replica *protocol.Replica, checksumID uint64, timeout time.Duration) (*protocol.ReplicaChecksum, error) {
	request := &protocol.AdminRequest{
		PartitionId: partition.PartitionId,
		Operation:   &protocol.AdminRequest_GetChecksum{GetChecksum: &protocol.GetChecksum{ChecksumId: checksumID, AcceptsPortableDigest: true}},
	}
	for startTime := time.Now(); time.Since(startTime) < timeout; {
		response, err := c.callStore(ctx, replica, request)
		if err != nil || response.Checksum != nil {
			return response.GetChecksum(), err
		}
	}
	return nil, fmt.Errorf("store %d computed no checksum within %v", replica.StoreId, timeout)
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
