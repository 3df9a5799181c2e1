package multiraft

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The scripts in testdata describe partition 2, whose replica N is on store N. Replica 1 is the
// local one. "go test -rewrite" regenerates their expected output.
const (
	scriptPartitionID = 2
	localID           = 1
)

// command is one command of a script. An absent argument reads as the zero value.
type command struct {
	*datadriven.TestData
	t *testing.T
}

func runScript(t *testing.T, path string, execute func(command) string) {
	datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string { return execute(command{data, t}) })
}

func (c command) failUnknown() string {
	c.Fatalf(c.t, "unknown command %q", c.Cmd)
	return ""
}

func (c command) getValues(key string) []string {
	argument, _ := c.Arg(key)
	return argument.Vals
}

func (c command) getUint(key string) (value uint64) {
	c.MaybeScanArgs(c.t, key, &value)
	return value
}

// getDuration parses the first argument.
func (c command) getDuration() time.Duration {
	duration, err := time.ParseDuration(c.CmdArgs[0].Key)
	require.NoError(c.t, err)
	return duration
}

// getEntry parses TERM/INDEX.
func (c command) getEntry(key string) (entry entryID) {
	for _, value := range c.getValues(key) {
		_, err := fmt.Sscanf(value, "%d/%d", &entry.term, &entry.index)
		require.NoError(c.t, err)
	}
	return entry
}

// getPartition parses a generation and its members, such as (g4, 1, 2:demoting, 3:incoming, 4:learner).
func (c command) getPartition(key string) *protocol.Descriptor {
	values := c.getValues(key)
	if len(values) == 0 {
		return nil
	}
	partition := &protocol.Descriptor{PartitionId: scriptPartitionID}
	_, err := fmt.Sscanf(values[0], "g%d", &partition.Generation)
	require.NoError(c.t, err)
	for _, value := range values[1:] {
		idText, roleName, hasRole := strings.Cut(value, ":")
		role, isKnown := protocol.ReplicaRole_value["ROLE_"+strings.ToUpper(roleName)]
		require.True(c.t, isKnown || !hasRole, "unknown role %q", roleName)
		replica := &protocol.Replica{Address: "store" + idText + ":1", Role: protocol.ReplicaRole(role)}
		_, err := fmt.Sscan(idText, &replica.ReplicaId)
		require.NoError(c.t, err)
		replica.StoreId = replica.ReplicaId
		partition.Replicas, partition.NextReplicaId = append(partition.Replicas, replica), replica.ReplicaId+1
	}
	return partition
}

func (c command) getPending() []*protocol.Descriptor {
	if partition := c.getPartition("pending"); partition != nil {
		return []*protocol.Descriptor{partition}
	}
	return nil
}

func newMembers(partition *protocol.Descriptor) (members []*member) {
	for _, replica := range partition.Replicas {
		m := &member{Replica: replica}
		if replica.ReplicaId != localID {
			m.peer = &peer{storeID: replica.StoreId}
		}
		members = append(members, m)
	}
	return members
}
