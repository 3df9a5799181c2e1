// Package history checks what clients sent and received against the guarantees
// of the database. It knows nothing about how the database works.
//
// The checkers are pure functions of a recorded history. An operation whose
// outcome is unknown may take effect at any time after its start, or never. A
// refused operation must never take effect.
package history

import (
	"fmt"
	"time"
)

// Outcome is what a client learned about an operation.
type Outcome uint8

const (
	// Acknowledged operations took effect once, between Start and End.
	Acknowledged Outcome = iota
	// Refused operations were reported as not applied.
	Refused
	// Unknown operations got no answer, or the answer "outcome unknown".
	Unknown
)

func (o Outcome) String() string {
	return [...]string{"acknowledged", "refused", "unknown"}[o]
}

// Kind is the type of an operation on an order.
type Kind uint8

const (
	// Place inserts an order and its items, with version 0 and token 0.
	Place Kind = iota
	// Update adds 1 to the version and sets the token. Version is Absent if the
	// database reported that there is no such order.
	Update
	// Read observes Version and Token.
	Read
	// ReadItems observes the items: Version is Absent, or the number of updates that changed them.
	ReadItems
	// Lookup is a Read by key that starts after the final scan.
	Lookup
	// scan is the final scan's observation of one order.
	scan
	// Delete removes an order and its items. The key is never used again. Version is
	// Absent if the database reported that there is no such order.
	Delete
)

func (k Kind) String() string {
	return [...]string{"place", "update", "read", "read of items", "lookup", "scan", "delete"}[k]
}

// Absent is the version of an order that does not exist.
const Absent = -1

// Key identifies an order by its seller and its index among that seller's orders.
type Key struct {
	Seller   uint32
	Sequence uint32
}

func (k Key) String() string {
	return fmt.Sprintf("seller %d sequence %d", k.Seller, k.Sequence)
}

// Operation is one request on one order. Start is that of the last attempt,
// since all earlier attempts were refused.
type Operation struct {
	Start, End time.Duration
	Key        Key
	Version    int32
	// Token is unique to an update.
	Token   uint32
	Kind    Kind
	Outcome Outcome
	// ChangesItems marks an Update of both the order and its items.
	ChangesItems bool `json:",omitempty"`
	// IsUnordered marks a Read by a list that may show a write without an earlier one.
	IsUnordered bool `json:",omitempty"`
}

func (o *Operation) String() string {
	interval := fmt.Sprintf("[%.6fs, %.6fs]", o.Start.Seconds(), o.End.Seconds())
	switch {
	case o.Kind == scan && o.Version == Absent:
		return "final scan: no row"
	case o.Kind == scan:
		return fmt.Sprintf("final scan: version %d token %d", o.Version, o.Token)
	case o.Version == Absent:
		return fmt.Sprintf("%s %s: no row", o.Kind, interval)
	case o.Kind == Place || o.Kind == Update || o.Kind == Delete:
		return fmt.Sprintf("%s %s token %d: %s", o.Kind, interval, o.Token, o.Outcome)
	}
	return fmt.Sprintf("%s %s: version %d token %d", o.Kind, interval, o.Version, o.Token)
}

// ScannedOrder is what the final scans of both tables returned for one key.
type ScannedOrder struct {
	Version int32
	Token   uint32
	// The counts saturate at 255.
	RowCount     uint8
	ItemRowCount uint8
	// ItemMask has bit i set if item i was returned.
	ItemMask          uint8
	ExpectedItemCount uint8
	// The number of updates that changed the items, according to the order and to its items.
	AmendCount, ItemAmendCount uint16
}

// InitialState is the state of an order before the first operation.
type InitialState struct {
	Version    int32
	Token      uint32
	AmendCount uint16
}

// Orders is the history of the orders that one load generator owns.
type Orders struct {
	// PreloadCounts[seller] orders existed, at version 0, before the first operation.
	PreloadCounts []uint32
	// Initial overrides PreloadCounts for the orders that an earlier run changed.
	Initial map[Key]InitialState `json:"-"`
	// Counts are the observations of the rows that a list skipped with OFFSET.
	Counts []Count
	// Operations are in any order and grouping. Reads that failed are omitted.
	Operations [][]Operation
	// Contended rows are also checked with Porcupine.
	Contended []Key
	// Scan[seller][sequence] has an element for every key that was preloaded or
	// used. The scan started at ScanStart, after the end of every write.
	Scan      [][]ScannedOrder
	ScanStart time.Duration
	// Findings are the violations that one answer shows by itself.
	Findings Report
}
