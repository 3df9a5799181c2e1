package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// testTimeout is far above any expected delay; it only ends a test that hangs.
const testTimeout = 60 * time.Second

// testCluster runs stores on loopback, without a controller, with raw keys.
type testCluster struct {
	t         *testing.T
	directory string
	addresses []string
	configure func(*Config)
	// hasPartitions is false during the first start of each store.
	hasPartitions bool

	mu      sync.RWMutex
	stores  []*Store // Nil while stopped.
	servers []*transport.Server
}

var loopbackAddressCount atomic.Uint32

// allocateLoopbackAddress returns an IP address for one store, so that no parallel test gets its port while it is stopped.
func allocateLoopbackAddress() string {
	number := loopbackAddressCount.Add(1)
	return fmt.Sprintf("127.1.%d.%d:0", byte(number>>8), byte(number))
}

// startTestCluster starts storeCount stores, and partition 1 on the first replicaCount.
func startTestCluster(t *testing.T, storeCount, replicaCount int, configure func(*Config)) *testCluster {
	t.Parallel()
	c := &testCluster{
		t: t, directory: t.TempDir(), configure: configure,
		addresses: make([]string, storeCount), stores: make([]*Store, storeCount), servers: make([]*transport.Server, storeCount),
	}
	for index := range storeCount {
		c.addresses[index] = allocateLoopbackAddress()
		c.start(index)
		t.Cleanup(func() { c.stop(index) })
		waitForFirstWitness(t, c.stores[index])
	}
	c.hasPartitions = true
	partition := &protocol.Descriptor{PartitionId: 1, Generation: 1, Layout: hashvector.NewLayout(1)}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.ControllerGroupID)
	for index := range replicaCount {
		member := c.getMember(index)
		member.ReplicaId = member.StoreId
		partition.Replicas = append(partition.Replicas, member)
	}
	for index := range replicaCount {
		create := &protocol.AdminRequest_CreateReplica{CreateReplica: &protocol.CreateReplica{Partition: partition, LeaderStoreId: 1}}
		c.waitUntil("the replica is created", func() bool {
			return c.stores[index].Admin(t.Context(), &protocol.AdminRequest{Operation: create}).Done
		})
	}
	return c
}

// getWitnessesOfNewCluster tells a store that every partition is newer than its process.
func getWitnessesOfNewCluster(ctx context.Context, request *protocol.WitnessRequest) (*protocol.WitnessResponse, error) {
	response, err := trustDescriptors(ctx, request)
	response.NextPartitionId = 1
	return response, err
}

func waitForFirstWitness(t *testing.T, s *Store) {
	require.Eventually(t, func() bool { return s.installer.firstNewPartitionID.Load() != 0 }, testTimeout, time.Millisecond)
}

func (c *testCluster) getMember(index int) *protocol.Replica {
	return &protocol.Replica{StoreId: uint64(index + 1), Address: c.addresses[index]}
}

func (c *testCluster) getDirectory(index int) string {
	return filepath.Join(c.directory, fmt.Sprint(index))
}

func (c *testCluster) start(index int) {
	var listener net.Listener
	c.waitUntil("the port is free", func() bool {
		listener, _ = net.Listen("tcp", c.addresses[index])
		return listener != nil
	})
	c.addresses[index] = listener.Addr().String()
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("store", index+1)
	config := Config{
		Directory: c.getDirectory(index), Network: transport.TCP{}, Server: transport.NewServer(logger), Logger: logger, MemoryBytes: 32 << 20,
		Identity: &protocol.StoreIdentity{ClusterId: 7, StoreId: uint64(index + 1), Address: c.addresses[index]},
	}
	if !c.hasPartitions {
		config.GetWitnesses = getWitnessesOfNewCluster
	}
	if c.configure != nil {
		c.configure(&config)
	}
	s, err := Open(config)
	if err != nil {
		c.t.Fatal(err)
	}
	config.Server.Serve(listener)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stores[index], c.servers[index] = s, config.Server
}

func (c *testCluster) stop(index int) {
	c.mu.Lock()
	s := c.stores[index]
	c.stores[index] = nil
	c.mu.Unlock()
	if s == nil {
		return
	}
	c.servers[index].Close()
	select {
	case err := <-s.Failed():
		c.t.Errorf("store %d failed: %v", index+1, err)
	default:
	}
	if err := s.Close(); err != nil {
		c.t.Errorf("close store %d: %v", index+1, err)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > testTimeout {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// findLeader returns a running store that leads the partition of key, or nil.
func (c *testCluster) findLeader(key []byte) (*Store, *protocol.Descriptor) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range c.stores {
		if s != nil {
			if r, failure := s.findLeader(key); failure == nil {
				return s, r.getPartition()
			}
		}
	}
	return nil, nil
}

func makeKey(number int) []byte {
	return append(hashvector.AppendGroupPrefix(nil, hashvector.ControllerGroupID), byte(number), byte(number>>8))
}

func (c *testCluster) tryPut(key []byte, value string) bool {
	s, _ := c.findLeader(key)
	return s != nil && s.Write(c.t.Context(), statemachine.NewRawWrite([]statemachine.RawPair{{Key: key, Value: []byte(value)}})).Failure == nil
}

func (c *testCluster) put(key []byte, value string) {
	c.t.Helper()
	c.waitUntil("a write succeeds", func() bool { return c.tryPut(key, value) })
}

func (c *testCluster) tryGet(key []byte) (value string, isAnswered bool) {
	s, _ := c.findLeader(key)
	if s == nil {
		return "", false
	}
	response := s.Read(c.t.Context(), statemachine.NewRawScan(key, append(key[:len(key):len(key)], 0)))
	pairs, err := statemachine.DecodeRawPairs(response)
	if len(pairs) > 0 {
		value = string(pairs[0].Value)
	}
	return value, response.Failure == nil && err == nil
}

func (c *testCluster) expectValue(key []byte, expected string) {
	c.t.Helper()
	c.waitUntil("a read succeeds", func() bool {
		value, isAnswered := c.tryGet(key)
		if isAnswered && value != expected {
			c.t.Errorf("key %x has value %q, expected %q", key, value, expected)
		}
		return isAnswered
	})
}

// administer repeats the request that build returns, on the leader of key's
// partition, until it is done or build returns nil.
func (c *testCluster) administer(key []byte, build func(*protocol.Descriptor) *protocol.AdminRequest) {
	c.t.Helper()
	c.waitUntil("an admin request is done", func() bool {
		s, partition := c.findLeader(key)
		if s == nil {
			return false
		}
		request := build(partition)
		if request == nil {
			return true
		}
		request.PartitionId, request.ExpectedGeneration = partition.PartitionId, partition.Generation
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		return s.Admin(ctx, request).Done
	})
}

func (c *testCluster) split(key []byte, childID uint64) {
	c.t.Helper()
	c.administer(key, func(partition *protocol.Descriptor) *protocol.AdminRequest {
		if partition.PartitionId == childID {
			return nil
		}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Split{Split: &protocol.Split{Keys: [][]byte{key}, ChildIds: []uint64{childID}}}}
	})
}

// move puts the partition of key on the given stores; the first leads.
func (c *testCluster) move(key []byte, indexes ...int) {
	c.t.Helper()
	target := &protocol.Reconfigure{LeaderStoreId: uint64(indexes[0] + 1)}
	for _, index := range indexes {
		target.Replicas = append(target.Replicas, c.getMember(index))
	}
	c.administer(key, func(*protocol.Descriptor) *protocol.AdminRequest {
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: target}}
	})
}

func (c *testCluster) merge(leftKey, rightKey []byte) {
	c.t.Helper()
	c.administer(leftKey, func(left *protocol.Descriptor) *protocol.AdminRequest {
		if left.ContainsKey(rightKey) {
			return nil
		}
		_, right := c.findLeader(rightKey)
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Merge{Merge: &protocol.Merge{Right: right}}}
	})
}

// expectEqualReplicas compares the checksums of all replicas of key's partition.
func (c *testCluster) expectEqualReplicas(key []byte) {
	c.t.Helper()
	c.waitUntil("all replicas return a checksum", func() bool {
		checksumID := uint64(time.Now().UnixNano())
		var partition *protocol.Descriptor
		c.administer(key, func(current *protocol.Descriptor) *protocol.AdminRequest {
			partition = current
			return &protocol.AdminRequest{Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: checksumID}}}
		})
		var first *protocol.ReplicaChecksum
		for _, member := range partition.Replicas {
			get := &protocol.AdminRequest_GetChecksum{GetChecksum: &protocol.GetChecksum{ChecksumId: checksumID}}
			checksum := c.stores[member.StoreId-1].Admin(c.t.Context(), &protocol.AdminRequest{PartitionId: partition.PartitionId, Operation: get}).Checksum
			if checksum == nil {
				return false
			}
			if first = cmp.Or(first, checksum); !first.EqualVT(checksum) {
				c.t.Errorf("partition %d has checksum %v on store %d, expected %v", partition.PartitionId, checksum, member.StoreId, first)
			}
		}
		return true
	})
}
