package exec

import (
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// Batches start with one outer row and grow, so that a LIMIT or EXISTS reads little more than it needs.
	batchGrowthFactor = 8
	// MaxBatchRowCount limits the lookups that overlap.
	MaxBatchRowCount = 128
	// A join's lookahead takes at most this part of the statement's memory, so that every join of a block can have one.
	lookaheadMemoryDivisor = 64
)

// Lookup is an inner table whose rows can be read for several outer rows at once.
type Lookup interface {
	// GetLookahead returns how many outer rows to collect before the first lookup.
	GetLookahead() int
	// AnnounceLookups precedes lookupCount runs. hasMore says that the outer side has not ended.
	AnnounceLookups(lookupCount int, hasMore bool) error
	// Prefetch reads for each outer row that selectOuterRow makes current, and charges reservation.
	// selectResult gives the rows of one of them to the next run.
	Prefetch(reservation *scalar.Reservation, outerRowCount int, selectOuterRow func(index int)) (selectResult func(index int), err error)
}

// Join runs Inner for each row of Outer, and keeps the order of those.
type Join struct {
	*scalar.Environment
	Kind         plan.JoinKind
	Outer, Inner Operator
	// OuterSources and InnerSources are those whose rows each side produces.
	OuterSources, InnerSources []*scalar.Source
	// GetLookup returns the table of Inner if the current run may read it in batches, or else nil.
	GetLookup func() Lookup
}

// Run is the Operator of j.
func (j *Join) Run(emit func() error) error {
	joinRow := j.newRowJoiner(emit)
	if lookup := j.GetLookup(); lookup != nil {
		return j.runInBatches(lookup, joinRow)
	}
	return j.Outer(joinRow)
}

// newRowJoiner returns a callback that emits the result for the current outer row.
func (j *Join) newRowJoiner(emit func() error) func() error {
	switch j.Kind {
	case plan.InnerJoin:
		return func() error { return j.Inner(emit) }
	case plan.LeftJoin:
		var hasMatch bool
		emitMatch := func() error {
			hasMatch = true
			return emit()
		}
		return func() error {
			hasMatch = false
			if err := j.Inner(emitMatch); err != nil || hasMatch {
				return err
			}
			setNullRows(j.InnerSources)
			return emit()
		}
	}
	errMatchFound := errors.New("match found") // Each run has its own, because joins nest.
	stopAtMatch := func() error { return errMatchFound }
	return func() error {
		err := j.Inner(stopAtMatch)
		if err != nil && !errors.Is(err, errMatchFound) {
			return err
		} else if hasMatch := err != nil; hasMatch != (j.Kind == plan.SemiJoin) {
			return nil
		}
		return emit()
	}
}

// outerRow holds the row of each of Join.OuterSources.
type outerRow [][]rowcodec.Value

// runInBatches overlaps the round trips of several lookups.
func (j *Join) runInBatches(lookup Lookup, joinRow func() error) error {
	reservation := j.NewReservation("join")
	defer reservation.Release()
	var pending []outerRow
	// flush ends on the newest rows, so that Outer can continue.
	flush := func(hasMore bool) error {
		err := lookup.AnnounceLookups(len(pending), hasMore)
		for batch := range slices.Chunk(pending, MaxBatchRowCount) {
			if err == nil {
				err = j.joinBatch(lookup, batch, joinRow)
			}
		}
		pending = pending[:0]
		reservation.Release()
		return err
	}
	flushedRowCount := max(lookup.GetLookahead(), 1)
	err := j.Outer(func() (err error) {
		rows := make(outerRow, len(j.OuterSources))
		for index, source := range j.OuterSources {
			if rows[index], err = reservation.RetainRow(source.Row, 0); err != nil {
				return err
			}
		}
		pending = append(pending, rows)
		if len(pending) < flushedRowCount && (len(pending) < MaxBatchRowCount || reservation.GetByteCount() < j.Memory.StatementBytes/lookaheadMemoryDivisor) {
			return nil
		}
		flushedRowCount = min(flushedRowCount*batchGrowthFactor, MaxBatchRowCount)
		return flush(true)
	})
	if err != nil {
		return err
	}
	return flush(false)
}

func (j *Join) joinBatch(lookup Lookup, batch []outerRow, joinRow func() error) error {
	selectOuterRow := func(rowIndex int) {
		for index, source := range j.OuterSources {
			source.Row = batch[rowIndex][index]
		}
	}
	reservation := j.NewReservation("join")
	defer reservation.Release()
	selectResult, err := lookup.Prefetch(reservation, len(batch), selectOuterRow)
	for index := 0; index < len(batch) && err == nil; index++ {
		selectOuterRow(index)
		selectResult(index)
		err = joinRow()
	}
	return err
}
