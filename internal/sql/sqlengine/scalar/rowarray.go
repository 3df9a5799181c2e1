package scalar

import (
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxCachedPageCount covers the positions of a window: its row, its peers, an offset, and both ends of its frame.
const maxCachedPageCount = 6

// RowArray is a sequence of rows of one length. Once it must spill, it holds only a few pages in memory,
// so reads should move in small steps from a few positions.
type RowArray struct {
	reservation           *Reservation
	columnCount, rowCount int
	file                  *spill.File
	pages                 []rowPage
	// tail has the rows from tailStart on, which no page has.
	tail                 []Value
	tailStart, tailBytes int
	// cached are decoded pages, the latest used first.
	cached []*rowPage
	err    error
}

type rowPage struct {
	start, end int
	block      spill.Block
	values     []Value // Nil unless the page is cached.
}

// NewRowArray returns an empty array. operation appears in errors. The caller must call Clear.
func (e *Environment) NewRowArray(operation string, columnCount int) *RowArray {
	return &RowArray{reservation: e.NewReservation(operation), columnCount: columnCount}
}

// Len returns the number of rows.
func (a *RowArray) Len() int { return a.rowCount }

// Append copies row, but not the texts of its values. It must precede all calls of Get.
func (a *RowArray) Append(row []Value) error {
	byteCount := getRowBytes(row)
	a.tail, a.rowCount, a.tailBytes = append(a.tail, row...), a.rowCount+1, a.tailBytes+byteCount
	if err := a.reservation.addBytes(byteCount); err != nil {
		return err
	}
	if a.file == nil && a.reservation.ShouldSpill() {
		a.file = &spill.File{Options: a.reservation.environment.getSpillOptions()}
		a.reservation.environment.trackSpillFile(a.file)
	} else if a.file == nil || a.tailBytes < spill.BlockBytes {
		return nil
	}
	return a.writeTail()
}

func (a *RowArray) writeTail() error {
	var encoded []byte
	for rest := a.tail; len(rest) > 0; {
		page, pageBytes := rowPage{start: a.tailStart}, 0
		for encoded = encoded[:0]; len(rest) > 0 && pageBytes < spill.BlockBytes; a.tailStart++ {
			row := rest[:a.columnCount]
			encoded, pageBytes, rest = rowcodec.AppendTransientRow(encoded, row), pageBytes+getRowBytes(row), rest[a.columnCount:]
		}
		block, err := a.file.WriteBlock(encoded)
		if err != nil {
			return err
		}
		page.block, page.end = block, a.tailStart
		a.pages = append(a.pages, page)
	}
	a.tail, a.tailBytes = nil, 0
	return a.reservation.SetBytes(len(a.pages)*2*entryOverheadBytes + min(len(a.pages), maxCachedPageCount)*spill.BlockBytes)
}

// Get returns the row at index, which is valid until Clear. If a read fails, its values are NULL, and Err has the cause.
func (a *RowArray) Get(index int) []Value {
	if index >= a.tailStart {
		return a.tail[(index-a.tailStart)*a.columnCount:][:a.columnCount]
	}
	page := a.findPage(index)
	if a.err != nil {
		return make([]Value, a.columnCount)
	}
	return page.values[(index-page.start)*a.columnCount:][:a.columnCount]
}

func (a *RowArray) findPage(index int) *rowPage {
	for position, page := range a.cached {
		if page.start <= index && index < page.end {
			copy(a.cached[1:], a.cached[:position])
			a.cached[0] = page
			return page
		}
	}
	if a.err != nil {
		return nil
	}
	page := a.pages[sort.Search(len(a.pages), func(position int) bool { return a.pages[position].end > index })]
	var encoded []byte
	encoded, a.err = a.file.ReadBlock(a.reservation.environment.Context, page.block)
	page.values = rowcodec.DecodeTransientRow(make([]Value, 0, (page.end-page.start)*a.columnCount), encoded)
	a.cached = slices.Insert(a.cached[:min(len(a.cached), maxCachedPageCount-1)], 0, &page)
	return &page
}

// Err returns the first error of Get.
func (a *RowArray) Err() error { return a.err }

// Clear removes all rows, and frees their disk space.
func (a *RowArray) Clear() {
	if a.reservation.Release(); a.file != nil {
		a.reservation.environment.closeSpillFile(a.file)
	}
	*a = RowArray{reservation: a.reservation, columnCount: a.columnCount, tail: a.tail[:0]}
}
