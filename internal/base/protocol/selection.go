package protocol

import "bytes"

// Clip returns the part of s inside [start, end), or nil if there is none.
func (s *Selection) Clip(start, end []byte) *Selection {
	if bytes.Compare(start, s.Start) < 0 {
		start = s.Start
	}
	if bytes.Compare(s.End, end) < 0 {
		end = s.End
	}
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	return s.WithSpan(start, end)
}

// WithSpan returns a shallow copy of s that has the span [start, end).
func (s *Selection) WithSpan(start, end []byte) *Selection {
	return &Selection{
		TableId: s.TableId, TableVersion: s.TableVersion, Start: start, End: end,
		Lower: s.Lower, Upper: s.Upper, Filter: s.Filter, VectorLength: s.VectorLength,
	}
}

// ContainsKey reports whether key is inside the span and the suffix bounds.
func (s *Selection) ContainsKey(key []byte) bool {
	if len(key) < int(s.VectorLength) || bytes.Compare(key, s.Start) < 0 || bytes.Compare(key, s.End) >= 0 {
		return false
	}
	suffix := key[s.VectorLength:]
	return bytes.Compare(s.Lower, suffix) <= 0 && bytes.Compare(suffix, s.Upper) < 0
}

// EndAtSuffix narrows s to the suffixes up to lastSuffix inclusive, in order.
func (s *Selection) EndAtSuffix(order ScanOrder, lastSuffix []byte) {
	if order == ScanOrder_ORDER_DESCENDING {
		s.Lower = lastSuffix
	} else {
		s.Upper = GetNextKey(lastSuffix)
	}
}

// StartAfterSuffix narrows s to the suffixes after lastSuffix, in order.
func (s *Selection) StartAfterSuffix(order ScanOrder, lastSuffix []byte) {
	if order == ScanOrder_ORDER_DESCENDING {
		s.Upper = lastSuffix
	} else {
		s.Lower = GetNextKey(lastSuffix)
	}
}

// CompareSuffixes is negative if left comes before right in this order.
func (o ScanOrder) CompareSuffixes(left, right []byte) int {
	if o == ScanOrder_ORDER_DESCENDING {
		return bytes.Compare(right, left)
	}
	return bytes.Compare(left, right)
}

// GetNextKey returns a copy of the smallest key above key.
func GetNextKey(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}
