package scan

import "slices"

// mayOmitRows reports whether l may lack rows that were in its range at its instant.
func (l *list) mayOmitRows() bool { return len(l.rows) == l.limit && !l.isOneResponse }

// MayOmitEntries reports whether d may lack entries of a global index. An update of such an entry's row
// need not write the entry, so d could show that update in another row without learning of the omitted one.
func (d *descendingList) MayOmitEntries() bool {
	return d.schema.Table.HoldsIndexEntries && d.result.mayOmitRows()
}

// NeedsListedRange reports whether the rows that the first list may omit could hide part of a transaction
// that the query shows. A list completes transactions only within its own table, and nothing is
// known of the keys that the query would have read after an omitted row. One without a timestamp can also show a later transaction.
func (s *ReadSet) NeedsListedRange() bool {
	d := s.Anchor.List
	return d != nil && (d.MayOmitEntries() || d.result.mayOmitRows() && (!d.result.usesTimestamp ||
		slices.ContainsFunc(s.Reads[s.Anchor.readCount:], func(read RecordedRead) bool { return read.list != d })))
}

// listTruncatedLists returns the lists of s that may lack rows which have entered their ranges.
func (s *ReadSet) listTruncatedLists() (lists []*descendingList) {
	isListed := map[*descendingList]bool{}
	for index := range s.Reads {
		if d := s.Reads[index].list; d.isTruncated() && d.result != nil && !isListed[d] {
			lists, isListed[d] = append(lists, d), true
		}
	}
	return lists
}

// listRangeReads returns all reads of s, with each truncated list as a read of its whole listed range.
func (s *ReadSet) listRangeReads() (reads []*RecordedRead) {
	for index := range s.Reads {
		if read := &s.Reads[index]; !read.list.isTruncated() || read.list.result == nil {
			reads = append(reads, read)
		}
	}
	for _, d := range s.listTruncatedLists() {
		for _, page := range d.newPages(d.result.firstPieces, true) {
			reads = append(reads, &page)
		}
	}
	return reads
}

// getNextOpenListRows returns minOpenListRows for the next attempt, so that a scan
// whose caller has read past the rows of its list stays within them.
func (s *ReadSet) getNextOpenListRows() int {
	rowCount := s.minOpenListRows
	for _, d := range s.listTruncatedLists() {
		if len(d.rows) > d.result.limit {
			rowCount = max(rowCount, min(2*len(d.rows), (len(d.rows)+MaxQueryKeys)/2))
		}
	}
	return rowCount
}
