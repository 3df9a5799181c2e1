package multiraft

import (
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// Bit i of a set stands for replica i+1. Replicas 1 to 3 have rows.
const (
	dataVoterSet = 0b00111
	allVoterSet  = 0b11111
)

func isQuorumSet(set uint) bool {
	return bits.OnesCount(set) >= 3 && bits.OnesCount(set&dataVoterSet) >= 2
}

// recoverWithReports returns the recovery of replica selfIndex+1 after the replicas in reporters have answered every probe.
func recoverWithReports(mode protocol.LogVoterMode, selfIndex int, reporters uint, hasClaim bool) (*recovery, bool) {
	partition := &protocol.Descriptor{PartitionId: 1, Generation: 1}
	for id := uint64(1); id <= 5; id++ {
		partition.Replicas = append(partition.Replicas, &protocol.Replica{ReplicaId: id, StoreId: id})
	}
	partition.Replicas[3].LogVoterMode, partition.Replicas[4].LogVoterMode = mode, mode
	config := recoveryConfig{replicaID: uint64(selfIndex + 1), forgotten: map[uint64]bool{}}
	if hasClaim {
		config.claim = restartmarker.Replica{ReplicaID: config.replicaID}
	}
	r, isClaimConfirmed := newRecovery(config), false
	for _, now := range []time.Time{{}, config.startTime.Add(fenceDelay), config.startTime.Add(2 * fenceDelay)} {
		for index := range 5 {
			if id := uint64(index + 1); reporters&(1<<index) != 0 && r.waiting {
				report := &protocol.RaftNotice{From: id, Term: max(r.fenceTerm, 1), LogTerm: 1, Index: id, Unverified: true, LineageConfirmed: hasClaim}
				isClaimConfirmed = r.receiveReport(localState{partition: partition}, id, report, now).isClaimConfirmed
			}
		}
	}
	return &r, isClaimConfirmed
}

// The wait must end exactly if every quorum has a reporter, for each replica and each set of reporters.
func TestRecoveryWithLogVotersIntersectsEveryQuorum(t *testing.T) {
	for _, mode := range []protocol.LogVoterMode{protocol.LogVoterMode_LOG_VOTER_LAZY, protocol.LogVoterMode_LOG_VOTER_EAGER} {
		for selfIndex := range 5 {
			self := uint(1) << selfIndex
			for reporters := range uint(allVoterSet + 1) {
				if reporters&self != 0 {
					continue
				}
				r, _ := recoverWithReports(mode, selfIndex, reporters, false)
				require.Equal(t, isQuorumSet(allVoterSet&^reporters), r.waiting, "%v, self %05b, reporters %05b", mode, self, reporters)
				possibleLeaders := map[bool]uint{true: dataVoterSet, false: allVoterSet}[mode == protocol.LogVoterMode_LOG_VOTER_LAZY]
				if !r.waiting && possibleLeaders&^(reporters|self) != 0 {
					require.Greater(t, r.floorTerm, uint64(fenceTermGap), "%v, self %05b, reporters %05b", mode, self, reporters)
				}
				if _, isConfirmed := recoverWithReports(mode, selfIndex, reporters, true); isConfirmed {
					require.True(t, isQuorumSet(reporters|self), "%v, self %05b, reporters %05b", mode, self, reporters)
				}
			}
		}
	}
}

func TestHeldAppendIsReleasedInConsecutiveParts(t *testing.T) {
	newAppend := func(term, previousIndex, count uint64) *raftpb.Message {
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Index: &previousIndex, LogTerm: new(uint64(1))}
		for offset := range count {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(previousIndex + 1 + offset)})
		}
		return m
	}
	describe := func(m *raftpb.Message) []uint64 {
		return []uint64{m.GetLogTerm(), m.GetIndex(), uint64(len(m.Entries))}
	}
	var held heldMessages
	held.holdAppend(newAppend(2, 10, 2))
	held.holdAppend(newAppend(2, 12, 3))
	require.Nil(t, held.takeAppend(10))
	require.Equal(t, []uint64{1, 10, 3}, describe(held.takeAppend(13)))
	require.Equal(t, []uint64{2, 13, 2}, describe(held.takeAppend(20)))
	require.Nil(t, held.takeAppend(20))

	held.holdAppend(newAppend(2, 15, 1))
	held.holdAppend(newAppend(3, 16, 1)) // A later term replaces it.
	require.Equal(t, []uint64{1, 16, 1}, describe(held.takeAppend(20)))
}
