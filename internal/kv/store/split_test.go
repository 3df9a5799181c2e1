package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// splitWithLeaders cuts the first partition into seven, and returns the store id of each child's leader.
func (c *testCluster) splitWithLeaders(leaderStoreIDs ...uint64) (electedIDs []uint64) {
	split := &protocol.Split{LeaderStoreIds: leaderStoreIDs}
	for index := 1; index <= 6; index++ {
		split.Keys, split.ChildIds = append(split.Keys, makeKey(32*index)), append(split.ChildIds, uint64(10+index))
	}
	c.administer(split.Keys[0], func(partition *protocol.Descriptor) *protocol.AdminRequest {
		if partition.PartitionId == split.ChildIds[0] {
			return nil
		}
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Split{Split: split}}
	})
	for _, key := range split.Keys {
		c.put(key, "value")
		s, _ := c.findLeader(key)
		electedIDs = append(electedIDs, s.config.Identity.StoreId)
	}
	return electedIDs
}

func (c *testCluster) waitForPromptVoters(expectedCount int) {
	c.waitUntil("the leader knows the state of its followers", func() bool {
		s, _ := c.findLeader(makeKey(0))
		return s != nil && len(s.replicas.find(makeKey(0)).filterPromptVoters([]uint64{1, 2, 3})) == expectedCount
	})
}

func TestSplitGivesItsChildrenToTheNamedLeaders(t *testing.T) {
	c := startTestCluster(t, 3, 3, useTinyLog)
	c.move(makeKey(0), 0, 1, 2)
	c.waitForPromptVoters(3)
	require.Equal(t, []uint64{2, 3, 1, 2, 3, 1}, c.splitWithLeaders(2, 3, 1))
}

func TestSplitNamesNoLeaderThatIsDownOrNoVoter(t *testing.T) {
	c := startTestCluster(t, 3, 3, useTinyLog)
	c.move(makeKey(0), 0, 1, 2)
	c.stop(2)
	c.waitForPromptVoters(2)
	require.Equal(t, []uint64{2, 1, 2, 1, 2, 1}, c.splitWithLeaders(2, 3, 4, 1))
}
