package protocol

// Bits of one element of ListResult.KeyStates.
const (
	// KeyIsChanged marks a row that may have been written after the cursor.
	KeyIsChanged byte = 1 << iota
	// KeyIsLocked marks a row with a prepared write, whose transaction may have committed.
	KeyIsLocked
	// KeyHasValue marks a row whose value is in ListResult.Rows. A response that is
	// full leaves it unset also for new and changed rows.
	KeyHasValue
)

// WithRange returns a shallow copy of s that has the bounds and the filter of listRange.
func (s *Selection) WithRange(listRange *ListRange) *Selection {
	selection := s.WithSpan(s.Start, s.End)
	selection.Lower, selection.Upper, selection.Filter = listRange.Lower, listRange.Upper, listRange.Filter
	return selection
}
