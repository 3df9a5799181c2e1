package raftlog

import (
	"slices"
	"sort"
)

// groupSummary is a group without the locations of its entries. A Write derives
// new summaries before it changes anything, so methods never modify the
// elements of termRuns.
type groupSummary struct {
	GroupState
	// termRuns lists the indexes above BaseIndex at which the term changes.
	termRuns []termRun
}

type termRun struct{ firstIndex, term uint64 }

func (s *groupSummary) countRunsThrough(index uint64) int {
	return sort.Search(len(s.termRuns), func(i int) bool { return s.termRuns[i].firstIndex > index })
}

// getTerm requires index in [BaseIndex, LastIndex].
func (s *groupSummary) getTerm(index uint64) uint64 {
	if runCount := s.countRunsThrough(index); runCount > 0 {
		return s.termRuns[runCount-1].term
	}
	return s.BaseTerm
}

func (s *groupSummary) appendTerm(term uint64) {
	s.LastIndex++
	if term != s.LastTerm {
		s.termRuns = append(slices.Clip(s.termRuns), termRun{firstIndex: s.LastIndex, term: term})
		s.LastTerm = term
	}
}

func (s *groupSummary) dropSuffix(lastIndex uint64) {
	s.LastIndex, s.LastTerm = lastIndex, s.getTerm(lastIndex)
	s.termRuns = s.termRuns[:s.countRunsThrough(lastIndex)]
}

func (s *groupSummary) dropPrefix(baseIndex uint64) {
	s.BaseIndex, s.BaseTerm = baseIndex, s.getTerm(baseIndex)
	s.termRuns = s.termRuns[s.countRunsThrough(baseIndex):]
}

// position addresses a byte of the log.
type position struct {
	sequence uint32
	offset   uint32
}

// location is the index's 16-byte record of one entry.
type location struct {
	position
	// cumulativeBytes is the size of Data in this and all earlier entries.
	cumulativeBytes uint64
}

type group struct {
	groupSummary
	locations           []location // Of the entries (BaseIndex, LastIndex].
	baseCumulativeBytes uint64
	stateSequence       uint32 // The segment that holds the newest GroupState.
}

func (g *group) getLocation(index uint64) *location { return &g.locations[index-g.BaseIndex-1] }

func (g *group) getCumulativeBytes(index uint64) uint64 {
	if index == g.BaseIndex {
		return g.baseCumulativeBytes
	}
	return g.getLocation(index).cumulativeBytes
}

func (g *group) getLiveBytes() uint64 {
	return g.getCumulativeBytes(g.LastIndex) - g.baseCumulativeBytes + uint64(len(g.locations))*entryHeaderBytes
}

// retainLocations keeps the locations of (baseIndex, lastIndex], a part of the
// group's entries. The caller then replaces the summary.
func (g *group) retainLocations(baseIndex, lastIndex uint64) {
	g.baseCumulativeBytes = g.getCumulativeBytes(baseIndex)
	droppedCount := int(baseIndex - g.BaseIndex)
	g.locations = g.locations[droppedCount : lastIndex-g.BaseIndex]
	if droppedCount > len(g.locations) {
		g.locations = append([]location(nil), g.locations...) // Releases the larger array.
	}
}

func (g *group) appendLocation(at position, dataBytes int) {
	previousBytes := g.baseCumulativeBytes
	if count := len(g.locations); count > 0 {
		previousBytes = g.locations[count-1].cumulativeBytes
	}
	g.locations = append(g.locations, location{position: at, cumulativeBytes: previousBytes + uint64(dataBytes)})
}

// getEntryBytes returns the encoded size of an entry.
func (g *group) getEntryBytes(index uint64) uint64 {
	return entryHeaderBytes + g.getCumulativeBytes(index) - g.getCumulativeBytes(index-1)
}

func (g *group) hasEntryIn(s *segment, index uint64) bool {
	return index > g.BaseIndex && index <= g.LastIndex && g.getLocation(index).sequence == s.sequence
}
