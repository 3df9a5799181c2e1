package scan

import (
	"cmp"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// viewChange is a write that the rows of a view do not show yet. See protocol.ViewChange.
type viewChange struct {
	row              *viewRow
	earliest, latest hlc.Timestamp
	isExact          bool
	writerID         uint64
	// load replaces row. It stands for unknown writes from earliest to latest, so no timestamp in between has a state.
	load *viewLoad
}

// viewLoad is the rows of the piece [start, end), down to frontier.
type viewLoad struct {
	start, end, frontier []byte
	rows                 []*viewRow
	byteCount            int
	hasNewLog            bool // The piece has another leader or span. Otherwise it had too many changes.
}

func newViewChange(encoded *protocol.ViewChange) viewChange {
	return viewChange{
		row:      newViewRow(encoded.Key, encoded.SortKey, encoded.Value),
		earliest: hlc.Timestamp(encoded.Earliest), latest: hlc.Timestamp(encoded.Latest), isExact: encoded.IsExact, writerID: encoded.WriterId,
	}
}

func (c *viewChange) getSizeBytes() int {
	if c.load != nil {
		return c.load.byteCount
	}
	return c.row.getSizeBytes()
}

// viewQueue holds the changes after a view's timestamp. Those of one key are in order, but their timestamps need not be.
type viewQueue struct {
	changes   []viewChange
	loads     []viewChange // Copies of the changes whose loads stand for unknown writes.
	byteCount int
}

func (q *viewQueue) addChange(change viewChange) {
	if q.changes, q.byteCount = append(q.changes, change), q.byteCount+change.getSizeBytes(); change.load != nil {
		q.loads = append(q.loads, change)
	}
}

// fillGap inserts the writes that load stands for, unless it has left the queue. Those that it does not show must follow it too.
func (q *viewQueue) fillGap(load *viewLoad, writes []viewChange) {
	hasLoad := func(change viewChange) bool { return change.load == load }
	index := slices.IndexFunc(q.changes, hasLoad)
	if index < 0 {
		return
	}
	timestamp := q.changes[index].latest
	for position := range writes {
		writes[position].latest, q.byteCount = min(writes[position].latest, timestamp), q.byteCount+writes[position].getSizeBytes()
	}
	q.changes[index].earliest = timestamp
	q.changes, q.loads = slices.Insert(q.changes, index, writes...), slices.DeleteFunc(q.loads, hasLoad)
}

// findTimestampOutside returns the highest timestamp up to limit that is not within the bounds of one of changes.
func findTimestampOutside(changes []viewChange, limit hlc.Timestamp) hlc.Timestamp {
	slices.SortFunc(changes, func(left, right viewChange) int { return cmp.Compare(right.latest, left.latest) })
	for _, change := range changes {
		if change.earliest <= limit && limit < change.latest {
			limit = max(change.earliest, 1) - 1
		}
	}
	return limit
}

// findExactTimestamp returns the highest timestamp up to limit at which the state of every queued row is known.
func (q *viewQueue) findExactTimestamp(limit hlc.Timestamp) hlc.Timestamp {
	var bounded []viewChange
	for _, change := range q.changes {
		if !change.isExact && change.earliest <= limit {
			bounded = append(bounded, change)
		}
	}
	return findTimestampOutside(bounded, limit)
}

// tightenBounds lowers to timestamp the latest of each change whose key has a later change up to timestamp. Otherwise the older
// version would replace the newer one. A follower bounds a write by its own late apply, and the next one by its primary's.
func (q *viewQueue) tightenBounds(timestamp hlc.Timestamp) {
	dueKeys := map[string]bool{}
	for index := len(q.changes) - 1; index >= 0; index-- {
		switch change := &q.changes[index]; {
		case change.load != nil:
		case change.latest <= timestamp:
			dueKeys[change.row.getMapKey()] = true
		case dueKeys[change.row.getMapKey()]:
			change.latest = timestamp
		}
	}
}

// applyChanges moves the changes up to timestamp to rows. It returns the others that may have preceded timestamp.
func (q *viewQueue) applyChanges(rows *viewRows, timestamp hlc.Timestamp) (uncertain []viewChange) {
	var shownWriters map[uint64]bool
	var loadTimestamp hlc.Timestamp
	q.tightenBounds(timestamp)
	q.loads = slices.DeleteFunc(q.loads, func(change viewChange) bool { return change.latest <= timestamp })
	q.changes = slices.DeleteFunc(q.changes, func(change viewChange) bool {
		switch {
		case change.latest > timestamp:
			return false
		case change.load != nil:
			rows.replacePiece(change.load)
			loadTimestamp = max(loadTimestamp, change.latest)
		default:
			if rows.putRow(change.row); change.writerID != 0 {
				if shownWriters == nil {
					shownWriters = map[uint64]bool{}
				}
				shownWriters[change.writerID] = true
			}
		}
		q.byteCount -= change.getSizeBytes()
		return true
	})
	for index := range q.changes {
		if change := &q.changes[index]; change.earliest <= timestamp {
			// With lease reads, a deposed leader can serve a late apply timestamp for a commit of which rows has a part.
			change.isExact = change.isExact && !shownWriters[change.writerID] && change.earliest > loadTimestamp
			uncertain = append(uncertain, *change)
		}
	}
	return uncertain
}

// unknownTimestamp is viewChange.latest of a prepared write.
const unknownTimestamp = hlc.Timestamp(math.MaxUint64)

// mayPrecede reports whether an uncertain change may have been visible at the view's timestamp, or
// acknowledged before lists began whose first answers had no write after startTimestamp.
func (c *viewChange) mayPrecede(startTimestamp hlc.Timestamp) bool {
	return !c.isExact || c.earliest <= startTimestamp
}
