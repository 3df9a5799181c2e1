package statemachine

import (
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// applyTime bounds the apply timestamp of a commit: the clock of its leader, or of its primary's, when that applied it.
//
// A read that lacks the commit has raised that clock before, and the response to one that shows it carries
// a later clock. So these timestamps agree with the order in which all reads see commits. Commit timestamps
// do not, because they precede replication. See journal/list-snapshots.md.
type applyTime struct {
	// earliest is the timestamp of the prepare, if there was one.
	earliest, latest hlc.Timestamp
	isExact          bool // latest is the apply timestamp.
	// proposalDelay, if earliest is the apply timestamp of this replica, is its distance from the commit timestamp.
	proposalDelay hlc.Timestamp
}

// getApplyTimestamp advances the clock once for each request.
func (a *Applier) getApplyTimestamp() hlc.Timestamp {
	if a.current.applyTimestamp == 0 && a.AdvanceClock != nil {
		a.current.applyTimestamp = a.AdvanceClock()
	}
	return a.current.applyTimestamp
}

// GetDecisionTimestamp returns the apply timestamp of the commit that the last call of Apply has decided, or zero. No read may
// run in between. It is valid only once a quorum has confirmed the leader again: a successor may have shown the commit earlier.
func (a *Applier) GetDecisionTimestamp() hlc.Timestamp {
	if !a.current.isDecision || !a.IsLeading {
		return 0
	}
	return a.getApplyTimestamp()
}

// getApplyTime describes the current request's write of key.
func (a *Applier) getApplyTime(key []byte) applyTime {
	fragment := a.current.resolved
	switch {
	case fragment == nil && a.IsLeading:
		timestamp := a.getApplyTimestamp()
		return applyTime{earliest: timestamp, latest: timestamp, isExact: true, proposalDelay: timestamp - min(a.Timestamp, timestamp)}
	case fragment == nil:
		return applyTime{earliest: a.Timestamp, latest: a.getApplyTimestamp()}
	// The end of a batch of increments writes those of several commits.
	case a.current.primaryApplyTimestamp == 0 || findWrite(fragment, key).GetIncrement() != nil:
		return applyTime{earliest: hlc.Timestamp(fragment.PrepareTimestamp), latest: a.getApplyTimestamp()}
	}
	return applyTime{earliest: hlc.Timestamp(fragment.PrepareTimestamp), latest: a.current.primaryApplyTimestamp, isExact: true}
}

// HasLists reports whether lists have lately read the log of changes at a timestamp.
func (s *State) HasLists() bool { return s.changes.keepsValues() }

// StartTerm follows the first applied entry of a Raft term. The replica may have applied
// the earlier writes as a leader that did not know of its successor, so their timestamps may be late.
func (s *State) StartTerm() { s.changes.termStart.Store(s.changes.end.Load()) }

// visitListedChanges is visitChanges with only the apply timestamps that no deposed leader has taken. A
// confirmed read vouches for those of the current term. A successor may have shown the others earlier, but not before their proposals.
func (l *changeLog) visitListedChanges(logID, position uint64, isConfirmed bool, visit func(change)) (isKnown bool) {
	termStart := l.termStart.Load()
	return l.visitChanges(logID, position, func(changed change) {
		if !isConfirmed || changed.position < termStart {
			changed.earliest, changed.isExact = changed.earliest-changed.proposalDelay, false
		}
		visit(changed)
	})
}

// The low bits of an encoded applyTime's width.
const (
	exactFlag = 1 << iota
	proposalDelayFlag
	flagBitCount = iota
)

func (t applyTime) appendTo(buffer []byte) []byte {
	width := uint64(t.latest-min(t.earliest, t.latest)) << flagBitCount
	if t.proposalDelay != 0 {
		width = uint64(t.proposalDelay)<<flagBitCount | proposalDelayFlag
	}
	if t.isExact {
		width |= exactFlag
	}
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(t.latest)), width)
}

func decodeApplyTime(encoded []byte) (t applyTime, rest []byte, isValid bool) {
	if len(encoded) < 8 {
		return applyTime{}, nil, false
	}
	t.latest = hlc.Timestamp(binary.LittleEndian.Uint64(encoded))
	width, size := binary.Uvarint(encoded[8:])
	if t.earliest, t.isExact = t.latest, width&exactFlag != 0; width&proposalDelayFlag != 0 {
		t.proposalDelay = hlc.Timestamp(width >> flagBitCount)
	} else {
		t.earliest -= hlc.Timestamp(width >> flagBitCount)
	}
	return t, encoded[8+max(size, 0):], size > 0
}
