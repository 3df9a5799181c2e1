package store

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// useTinyLog makes members that miss a few writes need a snapshot.
func useTinyLog(config *Config) {
	config.LogRetentionBytes, config.SnapshotChunkBytes = 1, 1024
}

func (c *testCluster) truncateLogs() {
	time.Sleep(2 * time.Second) // Leaders notice that a stopped store is dead.
	for _, s := range c.stores {
		if s != nil {
			if err := s.flush(c.t.Context()); err != nil {
				c.t.Fatal(err)
			}
		}
	}
	time.Sleep(100 * time.Millisecond)
}

// startWriters overwrites and reads back keys all over the key space until stop is called.
func (c *testCluster) startWriters() (stop func()) {
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for version := 0; !isStopped.Load(); version++ {
				key, value := makeKey(writer*32+version%32), fmt.Sprint(version)
				c.put(key, value)
				c.expectValue(key, value)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
	}
}

func TestFailoverAndRestartKeepWrites(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	for index := range 3 {
		c.move(makeKey(0), index, (index+1)%3, (index+2)%3)
		c.put(makeKey(index), "before")
		c.stop(index)
		c.expectValue(makeKey(index), "before")
		c.put(makeKey(index), "after")
		c.start(index)
		c.waitUntil("the store has recovered", c.stores[index].IsReady)
	}
	for index := range 3 {
		c.stop(index)
	}
	for index := range 3 {
		c.start(index)
	}
	for index := range 3 {
		c.expectValue(makeKey(index), "after")
	}
	c.expectEqualReplicas(makeKey(0))
}

func TestSplitMoveAndMergeUnderLoad(t *testing.T) {
	c := startTestCluster(t, 6, 3, useTinyLog)
	stop := c.startWriters()
	left, right := makeKey(0), makeKey(128)
	for round := range 4 {
		c.split(right, uint64(10+round))
		c.move(right, (round+3)%6, (round+4)%6, (round+5)%6)
		c.move(left, (round+4)%6, (round+5)%6, (round+3)%6)
		c.merge(left, right)
	}
	stop()
	c.expectEqualReplicas(left)
	c.waitUntil("only three replicas remain", func() bool {
		replicaCount := 0
		for _, s := range c.stores {
			response, err := s.inspect(t.Context(), nil)
			if err != nil || response.UnownedKeyCount > 0 {
				t.Fatalf("inspect returned %v, %v", response, err)
			}
			replicaCount += len(response.Routes)
		}
		return replicaCount == 3
	})
}

func TestStoreThatMissedSplitsCatchesUpBySnapshots(t *testing.T) {
	c := startTestCluster(t, 3, 3, useTinyLog)
	c.put(makeKey(0), "old")
	c.stop(2)
	for piece := range 16 {
		if piece > 0 {
			c.split(makeKey(piece*16), uint64(10+piece))
		}
		c.put(makeKey(piece*16), "new")
	}
	c.truncateLogs()
	c.start(2)
	for piece := range 16 {
		c.move(makeKey(piece*16), 2, 0, 1)
		c.expectValue(makeKey(piece*16), "new")
		c.expectEqualReplicas(makeKey(piece * 16))
	}
	if count := c.stores[2].metrics.snapshotCount.Load(); count != 16 {
		t.Errorf("the store installed %d snapshots, expected 16", count)
	}
}

func TestLogIsKeptForLearnerThatFellSilentDuringItsCopy(t *testing.T) {
	c := startTestCluster(t, 4, 3, func(config *Config) {
		useTinyLog(config)
		config.SnapshotBytesPerSecond = 1 // The copy stalls after its first chunks.
	})
	for number := range 64 {
		c.put(makeKey(number), strings.Repeat("x", 1024))
	}
	target := &protocol.Reconfigure{Replicas: []*protocol.Replica{c.getMember(0), c.getMember(1), c.getMember(2), c.getMember(3)}}
	c.waitUntil("the leader sees the copy's progress", func() bool {
		leader, partition := c.findLeader(makeKey(0))
		if leader == nil {
			return false
		}
		_, progress, _ := leader.replicas.get(partition.PartitionId).reconfigure(t.Context(), partition.Generation, target)
		return len(progress) > 0 && progress[0].CopiedBytes > 0
	})
	leader, _ := c.findLeader(makeKey(0))
	before, _ := leader.log.GetState(1)

	c.stop(3)
	c.put(makeKey(0), "written after the snapshot")
	c.truncateLogs()
	if after, _ := leader.log.GetState(1); after.BaseIndex > before.LastIndex {
		t.Errorf("the log starts at index %d, expected at most %d, from which the copy can continue", after.BaseIndex, before.LastIndex)
	}
}

func (c *testCluster) copyDisk(from, to string) {
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); err != nil {
		c.t.Fatal(err)
	}
}

func TestRolledBackDiskDoesNotServeWithoutItsWrites(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	key, backup := makeKey(1), t.TempDir()
	c.put(key, "old")
	c.stop(0)
	c.copyDisk(c.getDirectory(0), backup)
	c.start(0)
	c.waitUntil("the store has recovered", c.stores[0].IsReady)
	c.move(key, 1, 0, 2)
	c.stop(2)
	c.put(key, "new") // Only on stores 0 and 1.
	c.stop(0)
	c.stop(1)
	c.copyDisk(backup, c.getDirectory(0))
	c.start(0)
	c.start(2)
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		if value, isAnswered := c.tryGet(key); isAnswered {
			t.Fatalf("two stores without the write answered %q", value)
		}
	}
	c.start(1)
	c.expectValue(key, "new")
	c.expectEqualReplicas(key)
}

func TestRolledBackFollowerCatchesUpWithItsLeader(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	key, backup := makeKey(1), t.TempDir()
	c.move(key, 0, 1, 2)
	c.stop(2)
	c.copyDisk(c.getDirectory(2), backup)
	c.start(2)
	c.put(key, "new")
	c.expectEqualReplicas(key) // The leader now knows that store 2 has the write.
	c.stop(2)
	c.copyDisk(backup, c.getDirectory(2))
	c.start(2)
	c.move(key, 2, 0, 1)
	c.expectValue(key, "new")
}

func TestForgottenStoreUnblocksRestart(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	c.put(makeKey(1), "value")
	c.stop(2)
	c.stop(1)
	c.start(1)
	time.Sleep(time.Second)
	if c.stores[1].IsReady() {
		t.Fatal("the restarted store recovered without a report from the stopped one")
	}
	c.stores[1].ForgetStores([]uint64{3})
	c.put(makeKey(2), "value")
	c.expectValue(makeKey(1), "value")
}

func TestForgottenStoreUnblocksTwoVoters(t *testing.T) {
	c := startTestCluster(t, 4, 2, nil)
	c.move(makeKey(1), 1, 0)
	c.put(makeKey(1), "value")
	c.stop(1)
	c.stores[0].ForgetStores([]uint64{2})
	c.move(makeKey(1), 0, 2, 3)
	c.stop(0)
	c.expectValue(makeKey(1), "value")
}

func TestFiveReplicasRecoverWhileOneIsDown(t *testing.T) {
	c := startTestCluster(t, 5, 5, nil)
	c.put(makeKey(1), "value")
	c.stop(4)
	c.stop(3)
	c.start(3)
	c.waitUntil("the store has recovered", c.stores[3].IsReady)
	c.stop(2)
	c.put(makeKey(2), "value")
	c.expectValue(makeKey(1), "value")
}

func TestLeaseReadsFollowLeadership(t *testing.T) {
	c := startTestCluster(t, 4, 3, func(config *Config) { config.LeaseReads = true })
	stop := c.startWriters()
	defer stop()
	for round := range 8 {
		c.move(makeKey(0), (round+1)%4, (round+2)%4, round%4)
	}
	c.move(makeKey(0), 0, 1, 2)
	c.put(makeKey(1000), "value")
	c.expectValue(makeKey(1000), "value")
	leader := c.stores[0]
	c.stop(1)
	c.stop(2)
	time.Sleep(time.Second)
	if leader.Read(t.Context(), statemachine.NewRawScan(makeKey(0), makeKey(1))).Failure == nil {
		t.Error("a leader without a quorum answered after its lease had expired")
	}
	c.start(1)
	c.start(2)
}

func TestDrainHandsOverLeadership(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	c.move(makeKey(0), 0, 1, 2)
	c.stores[0].Drain(t.Context())
	c.put(makeKey(0), "value")
	if s, _ := c.findLeader(makeKey(0)); s == c.stores[0] {
		t.Error("the drained store still leads")
	}
}

func TestFullDiskRefusesWrites(t *testing.T) {
	c := startTestCluster(t, 1, 1, func(config *Config) { config.DiskReserveBytes = 1 << 62 })
	c.waitUntil("a write is refused", func() bool {
		failure := c.stores[0].Write(t.Context(), &protocol.WriteRequest{Key: makeKey(0)}).Failure
		return failure.GetCode() == protocol.FailureCode_DISK_FULL && strings.Contains(failure.Message, "free disk space")
	})
	c.expectValue(makeKey(0), "")
}

// A lost store stays a learner for a while, and its successor has its address.
func TestUrgentCopyIgnoresALearnerAtItsOwnAddress(t *testing.T) {
	c := startTestCluster(t, 4, 3, nil)
	key, successor := makeKey(0), c.getMember(3)
	c.put(key, "value")
	lost := &protocol.Replica{StoreId: 99, Address: successor.Address, Role: protocol.ReplicaRole_ROLE_LEARNER}
	target := &protocol.Reconfigure{
		Replicas:      []*protocol.Replica{c.getMember(0), c.getMember(1), lost, successor},
		LeaderStoreId: successor.StoreId, Urgent: true,
	}
	c.administer(key, func(*protocol.Descriptor) *protocol.AdminRequest {
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: target}}
	})
	c.expectValue(key, "value")
}
