package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxComparedRowCount is the size from which a sort without a limit is faster on encoded keys.
const maxComparedRowCount = 2048

// sortKey is one item of ORDER BY.
type sortKey struct {
	*scalar.Expression
	// position is the key's index in a projected row.
	position     int
	isDescending bool
}

func compareRows(keys []sortKey, left, right []rowcodec.Value) int {
	for _, key := range keys {
		if order := key.Compare(left[key.position], right[key.position]); order != 0 {
			if key.isDescending {
				return -order
			}
			return order
		}
	}
	return 0
}

// reserveSortKeys precedes the comparisons of row by keys.
func reserveSortKeys(environment *scalar.Environment, keys []sortKey, row []rowcodec.Value) error {
	for _, key := range keys {
		if err := environment.ReserveKeyTrees(&key.Type, row[key.position]); err != nil {
			return err
		}
	}
	return nil
}

// sorter keeps at least the first maxRowCount rows in the order of keys. It is stable.
type sorter struct {
	environment *scalar.Environment
	keys        []sortKey
	maxRowCount int
	reservation *scalar.Reservation
	rows        [][]rowcodec.Value
	// isTruncated says that rows[maxRowCount-1] bounds the result.
	isTruncated bool
	// encoded, once set, replaces rows.
	encoded *scalar.SpillSorter
	// hasJSONKey says that its keys are encoded values, because no bytes have the order of JSON.
	hasJSONKey bool
	key        []byte
}

// newSorter returns an empty sorter. The caller must call close.
func newSorter(environment *scalar.Environment, keys []sortKey, maxRowCount int) *sorter {
	return &sorter{environment: environment, keys: keys, maxRowCount: maxRowCount, reservation: environment.NewReservation("sort")}
}

func (s *sorter) close() {
	s.reservation.Release()
	s.encoded.Close()
	s.rows, s.encoded = nil, nil
}

func (s *sorter) addRow(row []rowcodec.Value) error {
	if err := reserveSortKeys(s.environment, s.keys, row); err != nil {
		return err
	}
	if s.encoded != nil {
		return s.addEncodedRow(row)
	} else if s.isTruncated && compareRows(s.keys, row, s.rows[s.maxRowCount-1]) >= 0 {
		return nil
	}
	retained, err := s.reservation.RetainRow(row, 0)
	switch s.rows = append(s.rows, retained); {
	case err != nil:
	case len(s.rows) > 2*s.maxRowCount:
		err = sortRows(s.environment, s.keys, s.rows)
		for _, dropped := range s.rows[s.maxRowCount:] {
			s.reservation.ReleaseRow(dropped)
		}
		s.rows, s.isTruncated = slices.Delete(s.rows, s.maxRowCount, len(s.rows)), true
	case s.reservation.ShouldSpill() || len(s.rows) > maxComparedRowCount && s.maxRowCount >= noLimit:
		err = s.encodeRows()
	}
	return err
}

func (s *sorter) encodeRows() error {
	var compare func(left, right []byte) int
	if s.hasJSONKey = slices.ContainsFunc(s.keys, func(key sortKey) bool { return key.IsJSON }); s.hasJSONKey {
		keys := slices.Clone(s.keys)
		for index := range keys {
			keys[index].position = index
		}
		var leftRow, rightRow []rowcodec.Value
		compare = func(left, right []byte) int {
			leftRow, rightRow = rowcodec.DecodeTransientRow(leftRow[:0], left), rowcodec.DecodeTransientRow(rightRow[:0], right)
			return compareRows(keys, leftRow, rightRow)
		}
	}
	s.encoded = s.environment.NewSpillSorter("sort", compare)
	for index, row := range s.rows {
		s.reservation.ReleaseRow(row)
		s.rows[index] = nil
		if err := s.addEncodedRow(row); err != nil {
			return err
		}
	}
	s.rows = nil
	return nil
}

func (s *sorter) addEncodedRow(row []rowcodec.Value) error {
	s.key = s.key[:0]
	for _, key := range s.keys {
		if s.hasJSONKey {
			s.key = rowcodec.AppendTransientRow(s.key, row[key.position:key.position+1])
			continue
		}
		start := len(s.key)
		if s.key = key.AppendSortKey(s.key, row[key.position]); key.isDescending {
			for index := start; index < len(s.key); index++ {
				s.key[index] = ^s.key[index]
			}
		}
	}
	return s.encoded.Add(s.key, row)
}

func sortRows(environment *scalar.Environment, keys []sortKey, rows [][]rowcodec.Value) error {
	return scalar.SortInterruptibly(environment, rows, func(left, right []rowcodec.Value) int {
		return compareRows(keys, left, right)
	})
}

// emitRows may reuse the slice of a row, but the texts of its values stay valid.
func (s *sorter) emitRows(emit func([]rowcodec.Value) error) error {
	if s.encoded != nil {
		return s.encoded.Visit(func(_ []byte, row []rowcodec.Value) error { return emit(row) })
	} else if err := sortRows(s.environment, s.keys, s.rows); err != nil {
		return err
	}
	return scalar.EmitRows(s.rows, emit)
}
