package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/quorum"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// TestConfirmation executes these commands:
//
//	start members=
//	ask replica=
//	agree replica=
//	refuse replica=
func TestConfirmation(t *testing.T) {
	var state confirmation
	runScript(t, "testdata/confirmation.txt", func(c command) string {
		index := slices.IndexFunc(state.members, func(m *member) bool { return m.ReplicaId == c.getUint("replica") })
		switch c.Cmd {
		case "start":
			state = confirmation{members: newMembers(c.getPartition("members"))}
		case "ask":
			if !state.canAsk(index) {
				return "cannot ask"
			}
			state.recordRequest(index)
		case "agree", "refuse":
			hasEnded := state.recordAnswer(index, c.Cmd == "agree")
			return fmt.Sprintf("%s ended=%t", []string{"pending", "confirmed", "rejected"}[state.outcome], hasEnded)
		default:
			return c.failUnknown()
		}
		return fmt.Sprint("asked-quorum=", state.hasAskedQuorum())
	})
}

// TestLease executes these commands on a leader and one of its voters:
//
//	status term=
//	request
//	grant
//	acquire
//	transfer
//	sleep DURATION
func TestLease(t *testing.T) {
	var leader, voter leaseState
	var status, requestStatus *Status
	now, requestTime := time.Unix(0, 0), time.Time{}
	runScript(t, "testdata/lease.txt", func(c command) string {
		switch c.Cmd {
		case "status":
			status = &Status{Term: c.getUint("term")}
		case "request":
			requestStatus, requestTime = status, now
		case "grant":
			voter.grant(now)
		case "acquire":
			leader.acquire(requestStatus, requestTime)
		case "transfer":
			leader.startTransfer(status.Term)
		case "sleep":
			now = now.Add(c.getDuration())
		default:
			return c.failUnknown()
		}
		return fmt.Sprintf("lease=%t bound=%t", leader.hasLease(status, now), voter.isBound(now))
	})
}

// Every role and vote of five members is compared with the quorums that commit entries.
func TestQuorumAgreesWithRaft(t *testing.T) {
	const memberCount, bitsPerMember = 5, 3
	roles := []protocol.ReplicaRole{
		protocol.ReplicaRole_ROLE_VOTER, protocol.ReplicaRole_ROLE_LEARNER,
		protocol.ReplicaRole_ROLE_INCOMING, protocol.ReplicaRole_ROLE_DEMOTING,
	}
	for combination := range 1 << (memberCount * bitsPerMember) {
		partition, votes, config := &protocol.Descriptor{}, map[uint64]bool{}, quorum.JointConfig{{}, {}}
		for id, bits := uint64(1), combination; id <= memberCount; id, bits = id+1, bits>>bitsPerMember {
			partition.Replicas = append(partition.Replicas, &protocol.Replica{ReplicaId: id, Role: roles[bits&3]})
			votes[id] = bits&4 != 0
		}
		if sets := listVoterSets(partition); len(sets[0]) == 0 || len(sets[1]) == 0 {
			continue
		}
		state := buildConfState(partition)
		for half, ids := range [][]uint64{state.Voters, state.VotersOutgoing} {
			for _, id := range ids {
				config[half][id] = struct{}{}
			}
		}
		isQuorum := hasQuorum(newMembers(partition), func(m *member) bool { return votes[m.ReplicaId] })
		require.Equal(t, config.VoteResult(votes) == quorum.VoteWon, isQuorum, "votes %v in %v", votes, config)
	}
}
