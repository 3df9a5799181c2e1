package statemachine

import (
	"encoding/binary"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// maxDecisionDelay is shorter than the silence that precedes any election. A leader that applies a
// commit later than this after its proposal may have been replaced, and its successor may have shown the commit.
const maxDecisionDelay = hlc.Timestamp(250 * time.Millisecond)

// applyTime bounds the apply timestamp of a commit: the clock of its leader, or of its primary's, when that applied it.
//
// A read that lacks the commit has raised that clock before, and the response to one that shows it carries
// a later clock. So these timestamps agree with the order in which all reads see commits. Commit timestamps
// do not, because they precede replication. See journal/list-snapshots.md.
type applyTime struct {
	// earliest is the timestamp of the prepare, if there was one.
	earliest, latest hlc.Timestamp
	isExact          bool // latest is the apply timestamp.
}

// getApplyTimestamp advances the clock once for each request.
func (a *Applier) getApplyTimestamp() hlc.Timestamp {
	if a.current.applyTimestamp == 0 && a.AdvanceClock != nil {
		a.current.applyTimestamp = a.AdvanceClock()
	}
	return a.current.applyTimestamp
}

// GetDecisionTimestamp returns protocol.WriteResponse.ApplyTimestamp for the last call of Apply. No read may run in between.
func (a *Applier) GetDecisionTimestamp() hlc.Timestamp {
	if !a.current.isDecision || !a.IsLeading || a.Timestamp != 0 && a.getApplyTimestamp() > a.Timestamp+maxDecisionDelay {
		return 0
	}
	return a.getApplyTimestamp()
}

// getApplyTime describes the current request's write of key.
func (a *Applier) getApplyTime(key []byte) applyTime {
	fragment := a.current.resolved
	switch {
	case fragment == nil && a.IsLeading:
		return applyTime{earliest: a.getApplyTimestamp(), latest: a.getApplyTimestamp(), isExact: true}
	case fragment == nil:
		return applyTime{earliest: a.Timestamp, latest: a.getApplyTimestamp()}
	// The end of a batch of increments writes those of several commits.
	case a.current.primaryApplyTimestamp == 0 || findWrite(fragment, key).GetIncrement() != nil:
		return applyTime{earliest: hlc.Timestamp(fragment.PrepareTimestamp), latest: a.getApplyTimestamp()}
	}
	return applyTime{earliest: hlc.Timestamp(fragment.PrepareTimestamp), latest: a.current.primaryApplyTimestamp, isExact: true}
}

func (t applyTime) appendTo(buffer []byte) []byte {
	width := uint64(t.latest-min(t.earliest, t.latest)) << 1
	if t.isExact {
		width++
	}
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(t.latest)), width)
}

func decodeApplyTime(encoded []byte) (_ applyTime, rest []byte, isValid bool) {
	if len(encoded) < 8 {
		return applyTime{}, nil, false
	}
	latest := hlc.Timestamp(binary.LittleEndian.Uint64(encoded))
	width, size := binary.Uvarint(encoded[8:])
	return applyTime{earliest: latest - hlc.Timestamp(width>>1), latest: latest, isExact: width&1 != 0}, encoded[8+max(size, 0):], size > 0
}
