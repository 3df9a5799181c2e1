package multiraft

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// recoveryScript executes these commands:
//
//	start members= log= [pending=] [log-generation=] [claim [floor-term=]] [lost-records] [unconfirmed]
//	report from= term= log= [commit=] [replica=] [members=] [pending=] [unverified] [lineage-confirmed] [unconfirmed]
//	witness [members=] [min-generation=] [substitution-by=] [waived=] [may-be-obsolete]
//	forget store=
//	tick DURATION [log=]
//	vote term= log=
//	split index=
type recoveryScript struct {
	recovery recovery
	local    localState
	now      time.Time
}

func TestRecovery(t *testing.T) {
	datadriven.Walk(t, "testdata/recovery", func(t *testing.T, path string) {
		runScript(t, path, (&recoveryScript{now: time.Unix(0, 0)}).execute)
	})
}

func (s *recoveryScript) execute(c command) string {
	r, log := &s.recovery, c.getEntry("log")
	switch c.Cmd {
	case "start":
		s.local = localState{partition: c.getPartition("members"), pending: c.getPending(), lastWritten: log}
		config := recoveryConfig{
			replicaID: localID, forgotten: map[uint64]bool{}, startTime: s.now, startEntry: log,
			startGeneration: max(s.local.partition.Generation, c.getUint("log-generation")),
			startTerm:       max(log.term, c.getUint("term")),
			hasLostRecords:  c.HasArg("lost-records"),
			isUnconfirmed:   c.HasArg("unconfirmed"),
		}
		if c.HasArg("claim") {
			config.claim = restartmarker.Replica{ReplicaID: localID, FloorTerm: c.getUint("floor-term")}
		}
		*r = newRecovery(config)
	case "report":
		return s.describe(r.receiveReport(s.local, c.getUint("from"), &protocol.RaftNotice{
			From: cmp.Or(c.getUint("replica"), c.getUint("from")), Term: c.getUint("term"), LogTerm: log.term, Index: log.index,
			CommitIndex: c.getUint("commit"), Partition: c.getPartition("members"), Pending: c.getPending(),
			Unverified: c.HasArg("unverified"), LineageConfirmed: c.HasArg("lineage-confirmed"), IsUnconfirmed: c.HasArg("unconfirmed"),
		}, s.now))
	case "witness":
		witness := &protocol.MembershipWitness{
			Partition: c.getPartition("members"), MinGeneration: c.getUint("min-generation"), MinTerm: c.getUint("min-term"),
			MayBeObsolete: c.HasArg("may-be-obsolete"),
		}
		if c.HasArg("substitution-by") {
			witness.Substitution = &protocol.Substitution{VoterId: c.getUint("substitution-by")}
		}
		if argument, exists := c.Arg("waived"); exists {
			for _, value := range argument.Vals {
				storeID, _ := strconv.ParseUint(value, 10, 64)
				witness.WaivedStoreIds = append(witness.WaivedStoreIds, storeID)
			}
		}
		return s.describe(r.receiveWitness(s.local, witness, s.now))
	case "forget":
		r.forgotten[c.getUint("store")] = true
		r.discardWitness()
	case "tick":
		s.now, s.local.lastWritten = s.now.Add(c.getDuration()), cmp.Or(log, s.local.lastWritten)
	case "vote":
		isAdmitted := r.admitsVote(&protocol.RaftMessage{Term: c.getUint("term"), LogTerm: log.term, Index: log.index})
		return map[bool]string{true: "admitted", false: "refused"}[isAdmitted]
	case "split":
		return map[bool]string{true: "children recover", false: "children are new"}[r.mustChildRecover(c.getUint("index"))]
	default:
		return c.failUnknown()
	}
	return s.describe(r.tick(s.local, s.now))
}

func (s *recoveryScript) describe(actions recoveryActions) string {
	r, parts := &s.recovery, []string{"waiting"}
	if !r.waiting {
		parts[0] = fmt.Sprintf("floor term=%d log=%d/%d", r.floorTerm, r.floorEntry.term, r.floorEntry.index)
	}
	add := func(isPresent bool, text string) {
		if isPresent {
			parts = append(parts, text)
		}
	}
	var storeIDs []uint64
	for _, replica := range r.listProbeTargets(s.local) {
		storeIDs = append(storeIDs, replica.StoreId)
	}
	add(actions.shouldProbe && len(storeIDs) > 0, fmt.Sprint("probe ", storeIDs))
	add(actions.shouldProbe && r.fenceTerm != 0, fmt.Sprint("fence term=", r.fenceTerm))
	add(actions.shouldProbe && r.needsWitness(s.local), "request witness")
	add(actions.isClaimConfirmed, "claim confirmed")
	add(actions.hasLostEntries, "lost entries")
	add(actions.hasFinished, "finished")
	return strings.Join(parts, "; ")
}

// An uncommitted entry replaces the granted learner 3 by learner 4 on the same store.
func TestRecoveryDoesNotAwaitTheSuccessorOfALearner(t *testing.T) {
	newPartition := func(generation, learnerID uint64) *protocol.Descriptor {
		return &protocol.Descriptor{PartitionId: 1, Generation: generation, Replicas: []*protocol.Replica{
			{ReplicaId: 1, StoreId: 1}, {ReplicaId: 2, StoreId: 2}, {ReplicaId: learnerID, StoreId: 3, Role: protocol.ReplicaRole_ROLE_LEARNER},
		}}
	}
	r, now := newRecovery(recoveryConfig{replicaID: 1}), time.Time{}
	local := localState{partition: newPartition(1, 3), pending: []*protocol.Descriptor{newPartition(2, 4)}}
	r.receiveWitness(local, &protocol.MembershipWitness{Substitution: &protocol.Substitution{VoterId: 1, LearnerId: 3}}, now)
	for _, replicaID := range []uint64{2, 3} {
		if !r.waiting {
			t.Fatalf("the wait ended before the report of replica %d", replicaID)
		}
		r.receiveReport(local, replicaID, &protocol.RaftNotice{From: replicaID, Term: 1}, now)
	}
	if r.waiting {
		t.Error("the replica waits for learner 4, which cannot start without it")
	}
}
