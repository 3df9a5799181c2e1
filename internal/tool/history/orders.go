package history

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// Check returns the violations in the history.
func (h *Orders) Check() Report {
	var report Report
	report.Merge(h.Findings)
	h.checkCounts(&report)
	index := h.groupByKey()
	workerReports := make([]Report, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for worker := range workerReports {
		group.Go(func() {
			checker := rowChecker{report: &workerReports[worker]}
			for seller, orders := range h.Scan {
				for sequence := (worker + seller) % len(workerReports); sequence < len(orders); sequence += len(workerReports) {
					key := Key{uint32(seller), uint32(sequence)}
					h.checkOrder(&checker, key, index.listOperations(key))
				}
			}
		})
	}
	h.checkLists(&report, index)
	group.Wait()
	for _, workerReport := range workerReports {
		report.Merge(workerReport)
	}
	return report
}

func (h *Orders) checkOrder(checker *rowChecker, key Key, operations []*Operation) {
	scanned := h.Scan[key.Seller][key.Sequence]
	checkScannedOrder(checker.report, key, scanned)
	checker.final = Operation{Start: h.ScanStart, End: math.MaxInt64, Key: key, Kind: scan, Version: Absent}
	if scanned.RowCount > 0 {
		checker.final.Version, checker.final.Token = scanned.Version, scanned.Token
	}
	checker.operations = append(append(checker.operations[:0], operations...), &checker.final)
	initial := h.GetInitialState(key)
	checker.scanned = scanned
	checker.checkRow(initial)
	if slices.Contains(h.Contended, key) {
		checkRegister(checker.report, key, initial.Token, checker.operations)
	}
}

// GetInitialState returns the state of an order before the first operation.
func (h *Orders) GetInitialState(key Key) InitialState {
	if key.Sequence >= h.PreloadCounts[key.Seller] {
		return InitialState{Version: Absent}
	}
	return h.Initial[key]
}

// checkScannedOrder checks that an order was returned once and with exactly its items.
func checkScannedOrder(report *Report, key Key, scanned ScannedOrder) {
	switch {
	case scanned.RowCount > 1:
		report.Addf(Doubled, "%s: the final scan returned the order %d times", key, scanned.RowCount)
	case int(scanned.ItemRowCount) > bits.OnesCount8(scanned.ItemMask):
		report.Addf(Doubled, "%s: the final scan returned %d item rows for items %04b", key, scanned.ItemRowCount, scanned.ItemMask)
	case scanned.RowCount == 0 && scanned.ItemMask != 0:
		report.Addf(IncompleteOrder, "%s: the final scan returned items %04b without their order", key, scanned.ItemMask)
	case scanned.RowCount == 1 && scanned.ItemMask != 1<<scanned.ExpectedItemCount-1:
		report.Addf(IncompleteOrder, "%s: the final scan returned items %04b of %d", key, scanned.ItemMask, scanned.ExpectedItemCount)
	}
}

// keyIndex holds a history's operations grouped by key.
type keyIndex struct {
	firstRows  []int // The row number of each seller's sequence 0.
	offsets    []int // The operations of row r are operations[offsets[r]:offsets[r+1]].
	operations []*Operation
}

// groupByKey is a counting sort.
func (h *Orders) groupByKey() *keyIndex {
	index := &keyIndex{}
	rowCount := 0
	for _, orders := range h.Scan {
		index.firstRows = append(index.firstRows, rowCount)
		rowCount += len(orders)
	}
	index.offsets = make([]int, rowCount+1)
	for _, chunk := range h.Operations {
		for i := range chunk {
			index.offsets[index.getRow(chunk[i].Key)]++
		}
	}
	for row := range rowCount {
		index.offsets[row+1] += index.offsets[row]
	}
	index.operations = make([]*Operation, index.offsets[rowCount])
	for _, chunk := range h.Operations {
		for i := range chunk {
			offset := &index.offsets[index.getRow(chunk[i].Key)]
			*offset--
			index.operations[*offset] = &chunk[i]
		}
	}
	return index
}

func (x *keyIndex) getRow(key Key) int {
	return x.firstRows[key.Seller] + int(key.Sequence)
}

func (x *keyIndex) listOperations(key Key) []*Operation {
	row := x.getRow(key)
	return x.operations[x.offsets[row]:x.offsets[row+1]]
}
