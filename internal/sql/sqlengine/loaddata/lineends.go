package loaddata

import "bytes"

// lineEnds tells a file with CRLF line ends from one with LF line ends, in which some values end with CR.
type lineEnds struct {
	latest string // The line terminator of the latest field, if any.
	// lfSurplus is the number of records that end with a bare LF, less those that end with CRLF.
	lfSurplus       int
	isDecided, isLF bool
}

// HasLFLineEnds reports whether at least half of the records end with a bare LF, up to bufferBytes after the
// first CRLF. It is false before that CRLF, and constant after it.
func (r *Reader) HasLFLineEnds() bool { return r.lineEnds.isLF }

// countLineEnd follows the read of record. Editors add a blank line or a final LF to any file, so those do not count.
func (r *Reader) countLineEnd(record []Field) {
	switch {
	case r.lineEnds.latest == "\r\n":
		r.lineEnds.lfSurplus--
	case len(record) == 1 && record[0].IsBlank():
	case r.lineEnds.latest == "\n" && !r.isAtEnd():
		r.lineEnds.lfSurplus++
	}
}

func (r *Reader) decideLineEnds() {
	lookahead := r.newHeaderReader(bytes.NewReader(r.peek(bufferBytes)))
	for lookahead.err == nil && !lookahead.isAtEnd() {
		lookahead.countLineEnd(lookahead.readFields(nil))
	}
	r.lineEnds.isDecided, r.lineEnds.isLF = true, r.lineEnds.lfSurplus+lookahead.lineEnds.lfSurplus >= 0
}
