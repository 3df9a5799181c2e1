package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// RowState is the content of one row. A transaction that writes a row first reads
// it, adds 1 to its version and stores its own id as the writer. The initial
// state has version 0 and writer 0.
type RowState struct {
	Row     int64
	Version int64
	Writer  int64
	Value   int64
}

// Transaction is one attempt at a transaction.
type Transaction struct {
	// ID is positive and unique.
	ID         int64
	Start, End time.Duration
	Outcome    Outcome
	Reads      []RowState
	Writes     []RowState
}

func (t *Transaction) String() string {
	return fmt.Sprintf("transaction %d [%.6fs, %.6fs] (%s)", t.ID, t.Start.Seconds(), t.End.Seconds(), t.Outcome)
}

// Transactions is the history of one table.
type Transactions struct {
	InitialValue int64
	// Attempts are in any order.
	Attempts []Transaction
	// Final read all rows after every attempt had ended.
	Final Transaction
}

// versionKey identifies one version of one row.
type versionKey struct{ row, version int64 }

// Check returns the violations of strict serializability. checkInvariant is
// applied to the reads of each committed transaction.
//
// Versions give the order of all writes to a row, so every dependency is known,
// and the history is valid exactly if their graph has no cycle.
func (h *Transactions) Check(checkInvariant func(reads []RowState) error) Report {
	var report Report
	committed := h.listCommitted(&report)
	writers := make(map[versionKey]int)
	finalVersions := make(map[int64]int64)
	for _, read := range h.Final.Reads {
		finalVersions[read.Row] = read.Version
	}
	for index, transaction := range committed {
		if err := checkInvariant(transaction.Reads); err != nil {
			report.Addf(NotSerializable, "%s: %v", transaction, err)
		}
		for _, write := range transaction.Writes {
			key := versionKey{write.Row, write.Version}
			if other, ok := writers[key]; ok {
				report.Addf(Lost, "%s and %s both committed version %d of row %d", committed[other], transaction, write.Version, write.Row)
			} else if write.Version > finalVersions[write.Row] {
				report.Addf(Lost, "%s committed version %d of row %d, whose final version is %d", transaction, write.Version, write.Row, finalVersions[write.Row])
			}
			writers[key] = index
		}
	}
	if cycle := buildDependencyGraph(committed, writers).findCycle(); cycle != nil {
		report.Addf(NotSerializable, "each of these must precede the next, and the last the first: %s", formatCycle(committed, cycle))
	}
	return report
}

// listCommitted returns the acknowledged transactions and, transitively, those
// whose writes they read.
func (h *Transactions) listCommitted(report *Report) []*Transaction {
	byID := make(map[int64]*Transaction)
	committed := []*Transaction{&h.Final}
	isListed := make(map[int64]bool)
	for index := range h.Attempts {
		transaction := &h.Attempts[index]
		byID[transaction.ID] = transaction
		if transaction.Outcome == Acknowledged {
			committed, isListed[transaction.ID] = append(committed, transaction), true
		}
	}
	for index := 0; index < len(committed); index++ {
		reader := committed[index]
		for _, read := range reader.Reads {
			writer := byID[read.Writer]
			switch {
			case read == RowState{Row: read.Row, Value: h.InitialValue}:
			case writer == nil || !slices.Contains(writer.Writes, read):
				report.Addf(WrongValue, "%s read %+v, which no transaction wrote", reader, read)
			case !isListed[writer.ID]:
				if writer.Outcome == Refused {
					report.Addf(RefusedButPresent, "%s read %+v from %s", reader, read, writer)
				}
				committed, isListed[writer.ID] = append(committed, writer), true
			}
		}
	}
	return committed
}

func formatCycle(committed []*Transaction, cycle []int) string {
	const maxLength = 6
	var parts []string
	for _, node := range cycle {
		if node < len(committed) && len(parts) < maxLength {
			transaction := committed[node]
			parts = append(parts, fmt.Sprintf("%s reads %v writes %v", transaction, transaction.Reads[:min(len(transaction.Reads), 4)], transaction.Writes))
		}
	}
	return strings.Join(parts, "; ")
}
