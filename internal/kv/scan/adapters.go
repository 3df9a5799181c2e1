package scan

// NewFailedScanner returns a Scanner whose Err is err.
func NewFailedScanner(err error) *Scanner { return &Scanner{err: err} }

// NewSliceScanner returns a Scanner of rows.
func NewSliceScanner(rows []Row) *Scanner {
	stored := make([]scannedRow, len(rows))
	for index, row := range rows {
		stored[index].Row = row
	}
	return &Scanner{stored: stored}
}

// Intercept returns a Scanner that gets each row from next, which must call s.Next. It closes s.
func (s *Scanner) Intercept(next func() (Row, bool)) *Scanner {
	return &Scanner{source: &interceptedSource{scanner: s, next: next}}
}

// GrowLimit doubles the limit and adds increment, if the scan has reached it. The limit sizes the next read.
func (s *Scanner) GrowLimit(increment int) {
	if s.returnedCount == s.limit {
		s.limit = 2*s.limit + increment
	}
}

// NextBatch returns the next row and those that have arrived with it, or none where Next returns false.
func (s *Scanner) NextBatch() (rows []Row) {
	for row, hasRow := s.Next(); hasRow; row, hasRow = s.Next() {
		if rows = append(rows, row); len(s.stored) == 0 {
			break
		}
	}
	return rows
}

type interceptedSource struct {
	scanner *Scanner
	next    func() (Row, bool)
	row     [1]scannedRow
}

func (s *interceptedSource) fetchRows(int) (rows []scannedRow, isLast bool, err error) {
	row, hasRow := s.next()
	if !hasRow {
		return nil, true, s.scanner.Err()
	}
	s.row[0].Row = row
	return s.row[:], false, nil
}

func (s *interceptedSource) close() { s.scanner.Close() }
