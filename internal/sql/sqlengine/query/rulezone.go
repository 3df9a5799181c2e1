package query

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MySQL's range of time zone offsets, in minutes.
const minZoneOffset, maxZoneOffset = -(13*60 + 59), 14 * 60

// zoneFinder finds the time zones in which rows satisfy their rules. See journal/replica-time-zones.md.
type zoneFinder struct {
	tables map[*rowcodec.Schema]*zoneSearch // Nil for a table whose rules do not depend on the zone.
}

// zoneSearch is the state of one table.
type zoneSearch struct {
	schema *rowcodec.Schema
	// rules has those of each offset that has matched a row, and of the quarter hours that were tried.
	rules        map[int]*rowRules
	knownOffsets []int
	// hasFailed limits later searches to the offsets of real zones.
	hasFailed bool
	stored    []rowcodec.Value
}

// NewZoneFinder returns a function for one goroutine. Its result is a UTC offset, in minutes, at which the rules of schema yield
// the generated columns of row and accept it. That is preferredOffset if it does so. If no offset does, it is preferredOffset and false.
func NewZoneFinder() func(schema *rowcodec.Schema, row []byte, preferredOffset int) (offset int, isFound bool) {
	return zoneFinder{map[*rowcodec.Schema]*zoneSearch{}}.findOffset
}

func (f zoneFinder) findOffset(schema *rowcodec.Schema, row []byte, preferredOffset int) (offset int, isFound bool) {
	search, isKnown := f.tables[schema]
	if !isKnown {
		if catalog.HasZoneRule(schema.Table) {
			search = &zoneSearch{schema: schema, rules: map[int]*rowRules{}, knownOffsets: []int{0}}
		}
		f.tables[schema] = search
	}
	if search == nil {
		return preferredOffset, true
	}
	var err error
	if search.stored, err = schema.DecodeRow(search.stored[:0], row); err != nil || search.matches(preferredOffset) {
		return preferredOffset, true // The router that sends the row reports err.
	} else if index := slices.IndexFunc(search.knownOffsets, search.matches); index >= 0 {
		return search.knownOffsets[index], true
	}
	for _, step := range [...]int{60, 15, 1} {
		for offset := maxZoneOffset; offset >= minZoneOffset && (step > 1 || !search.hasFailed); offset -= step {
			if search.matches(offset) {
				search.knownOffsets = append(search.knownOffsets, offset)
				return offset, true
			}
		}
	}
	search.hasFailed = true
	return preferredOffset, false
}

// matches reports whether a replica that applies z.stored at offset stores the same row.
func (z *zoneSearch) matches(offset int) bool {
	const memoryBytes = 256 << 20
	rules := z.rules[offset]
	if rules == nil {
		location := time.UTC
		if offset != 0 {
			location = time.FixedZone("", 60*offset)
		}
		s := newRuleStatement(context.Background(), location, time.Now(), memoryBytes)
		if rules = s.compileRules(z.schema); s.Err() != nil {
			return false
		}
	}
	row := slices.Clone(z.stored)
	isMatch := rules.apply(row, 1) == nil && !slices.ContainsFunc(rules.generations, func(generation assignment) bool {
		index := generation.columnIndex
		isIndexed := slices.ContainsFunc(z.schema.AllIndexes, func(key *rowcodec.Index) bool { return slices.Contains(key.Columns, index) })
		return (isIndexed || !isComputedOnRead(z.schema, index)) && !isSameValue(row[index], z.stored[index])
	})
	if isMatch || offset%15 == 0 {
		z.rules[offset] = rules
	}
	return isMatch
}
