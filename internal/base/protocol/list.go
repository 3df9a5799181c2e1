package protocol

import "time"

// MethodRelayList is served by stores: RelayListRequest, RelayListResponse.
const MethodRelayList Method = 18

// Bits of one element of ListResult.KeyStates.
const (
	// KeyIsChanged marks a row that may have been written after the cursor.
	KeyIsChanged byte = 1 << iota
	// KeyIsLocked marks a row with a prepared write, whose transaction may have committed.
	KeyIsLocked
	// KeyHasValue marks a row whose value is in ListResult.Rows. A response that is
	// full leaves it unset also for new and changed rows.
	KeyHasValue
	// KeyIsAmbiguous marks a row whose value at ListStep.Timestamp is unknown, or may lack an acknowledged write.
	KeyIsAmbiguous
)

// SkippedVectorCost is what a hash vector with keys outside a scan's bounds adds to its ValidationCost.
const SkippedVectorCost = 2

// WithRange returns a shallow copy of s that has the bounds and the filter of listRange.
func (s *Selection) WithRange(listRange *ListRange) *Selection {
	selection := s.WithSpan(s.Start, s.End)
	selection.Lower, selection.Upper, selection.Filter = listRange.Lower, listRange.Upper, listRange.Filter
	return selection
}

// GetScannedKey returns the key that gives row its position in a scan.
func (r *PackedRow) GetScannedKey() []byte {
	if r.IndexKey != nil {
		return r.IndexKey
	}
	return r.Key
}

// VisitPackedRows calls visit for each row of rows, which they alias.
func VisitPackedRows(rows []byte, visit func(PackedRow)) (err error) {
	for len(rows) > 0 {
		var row PackedRow
		if row, rows, err = ReadPackedRow(rows); err != nil {
			return err
		}
		visit(row)
	}
	return nil
}

const (
	// MaxHoldDuration is the time after which a leader ends a write hold by itself.
	MaxHoldDuration = 250 * time.Millisecond
	// holdDelay is about the time in which a hold reaches all of its leaders.
	holdDelay = 5 * time.Millisecond
)

// NewHoldID returns the id of a hold that starts at now. It is also a timestamp: two-phase commits
// that started earlier pass the hold in all partitions, since they may have locked a held row.
func NewHoldID(now time.Time) uint64 { return uint64(now.Add(holdDelay).UnixNano()) }
