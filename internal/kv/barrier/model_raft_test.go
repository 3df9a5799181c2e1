package barrier

import (
	"maps"
	"slices"
	"time"
)

// The model's Raft sends whole logs, and changes one voter at a time. No timeout deposes a leader.

type modelEntry struct {
	term      int
	voterIDs  []uint64
	timestamp uint64 // Zero unless the entry is a write.
	// commitTime is zero until a leader has committed the entry.
	proposalTime, commitTime time.Time
}

type modelReplica struct {
	store       *modelStore
	partition   int
	term        int
	votedFor    uint64
	log         []*modelEntry
	isLeader    bool
	matchLength map[uint64]int
	// commitLength is valid on a leader, and zero until it has committed an entry of its term.
	commitLength int
}

func (r *modelReplica) getLastEntry() *modelEntry { return r.log[len(r.log)-1] }

func hasMajority(voterIDs []uint64, isCounted func(uint64) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voterIDs), isCounted)) < len(voterIDs)
}

func (r *modelReplica) raiseTerm(term int) {
	if term > r.term {
		r.term, r.votedFor, r.isLeader = term, 0, false
	}
}

// askVoters calls onMajority once if a majority of the voters accepts, while the replica's term lasts.
func (r *modelReplica) askVoters(accepts func(voter *modelReplica) bool, onMajority func()) {
	term, startCount, voterIDs := r.term, r.store.startCount, r.getLastEntry().voterIDs
	accepted, isDone := map[uint64]bool{r.store.id: true}, false
	r.callVoters(accepts, func(voterID uint64) {
		accepted[voterID] = true
		if !isDone && r.term == term && r.store.startCount == startCount && hasMajority(voterIDs, func(id uint64) bool { return accepted[id] }) {
			isDone = true
			onMajority()
		}
	})
}

func (r *modelReplica) callVoters(accepts func(voter *modelReplica) bool, onAccepted func(voterID uint64)) {
	m := r.store.model
	for _, id := range r.getLastEntry().voterIDs {
		if voter := m.stores[id]; voter != r.store {
			m.sendMessage(r.store, voter, func() {
				if accepts(voter.replicas[r.partition]) {
					m.sendMessage(voter, r.store, func() { onAccepted(id) })
				}
			})
		}
	}
}

func (r *modelReplica) startCampaign() {
	if r.isLeader || !slices.Contains(r.getLastEntry().voterIDs, r.store.id) {
		return
	}
	r.term, r.votedFor = r.term+1, r.store.id
	term, lastTerm, length := r.term, r.getLastEntry().term, len(r.log)
	r.askVoters(func(voter *modelReplica) bool {
		voter.store.recordContact("watch-votes", r.store.id)
		voter.raiseTerm(term)
		ownTerm := voter.getLastEntry().term
		if voter.term == term && voter.votedFor == 0 && (lastTerm > ownTerm || lastTerm == ownTerm && length >= len(voter.log)) {
			voter.votedFor = r.store.id
			return true
		}
		return false
	}, func() {
		r.isLeader, r.matchLength, r.commitLength = true, map[uint64]int{}, 0
		r.appendEntry(r.getLastEntry().voterIDs, 0)
	})
}

func (r *modelReplica) proposeWrite() {
	if s := r.store; r.isLeader && (len(s.pauseIDs) == 0 || !s.model.hasRule("pause")) {
		s.clock++
		r.appendEntry(r.getLastEntry().voterIDs, s.clock)
	}
}

// toggleVoter adds storeID to the voters, or removes it.
func (r *modelReplica) toggleVoter(storeID uint64) {
	current := r.getLastEntry().voterIDs
	voterIDs := slices.DeleteFunc(slices.Clone(current), func(id uint64) bool { return id == storeID })
	if len(voterIDs) == len(current) {
		voterIDs = append(voterIDs, storeID)
	}
	if !r.isLeader || r.commitLength < len(r.log) || storeID == r.store.id || len(voterIDs) < 2 || len(voterIDs) > 5 {
		return
	}
	maps.DeleteFunc(r.store.watches, func(_ uint64, participantIDs []uint64) bool {
		return r.store.model.hasRule("watch-membership") && !hasMajority(voterIDs, func(id uint64) bool { return slices.Contains(participantIDs, id) })
	})
	r.appendEntry(voterIDs, 0)
}

func (r *modelReplica) appendEntry(voterIDs []uint64, timestamp uint64) {
	r.log = append(r.log, &modelEntry{term: r.term, voterIDs: voterIDs, timestamp: timestamp, proposalTime: time.Now()})
	r.store.ceiling = r.store.clock
	term, log := r.term, slices.Clip(r.log)
	r.callVoters(func(voter *modelReplica) bool {
		if voter.raiseTerm(term); voter.term > term {
			return false
		}
		voter.store.recordContact("watch-appends", r.store.id)
		if len(voter.log) < len(log) || voter.log[len(log)-1] != log[len(log)-1] {
			voter.log, voter.store.ceiling = log, voter.store.clock
		}
		return true
	}, func(voterID uint64) {
		if !r.isLeader || r.term != term {
			return
		}
		r.matchLength[voterID] = max(r.matchLength[voterID], len(log))
		if !hasMajority(r.getLastEntry().voterIDs, func(id uint64) bool { return id == r.store.id || r.matchLength[id] >= len(log) }) {
			return
		}
		for ; r.commitLength < len(log); r.commitLength++ {
			if entry := log[r.commitLength]; entry.commitTime.IsZero() && entry.timestamp != 0 {
				entry.commitTime, r.store.model.commits = time.Now(), append(r.store.model.commits, entry)
			}
		}
	})
}
