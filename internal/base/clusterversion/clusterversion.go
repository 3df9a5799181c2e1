// Package clusterversion tells which commands and messages every node understands.
//
// The controller keeps the cluster version in the catalog. It raises it once every
// store, controller and router runs a binary that supports it, never lowers it, and
// refuses older binaries from then on.
//
// Nodes learn of a new version at different times. So the version decides only what a
// node sends or proposes. A node accepts everything that its binary supports, and the
// result of applying a log entry never depends on the version.
package clusterversion

import (
	"errors"
	"sync/atomic"
)

// Version numbers the sets of replicated commands, messages and stored formats.
type Version uint32

// Each release that adds a command, or changes the meaning of one, adds a version.
const (
	// V1 is every release that reports no version.
	V1 Version = 1
	// V2 is the first whose replicas halt on a command that they do not know.
	V2 Version = 2
	// V3 bounds the work of an entry, fences tables before their names change, and
	// names the cluster in every connection.
	V3 Version = 3
	// V4 gives each commit a timestamp.
	// Backfills pass prepared writes (IndexStep.is_fenced).
	// A split can name the leaders of its children.
	// Routers mark the reads of costly statements (ReadRequest.is_bulk), and ask slow stores for their load (MethodGetLoad).
	// It keeps AUTO_INCREMENT counters in partitions, and accepts AUTO_ID_CACHE.
	// It can list prepared transactions, and resolves old increments with TransactionStep.SkipsNoIncrement.
	// It replicates table locks.
	// Stores join the tables of a table group (ScanRequest.join).
	// Partitions can have log-only voters (Replica.log_voter_mode).
	// Demoted learners are marked (Replica.was_voter), and can be retired (Reconfigure.retired_learner_id).
	// Routers mark the requests of a transaction that others wait for (WriteRequest.is_urgent).
	// It stores account limits and the values of SET GLOBAL.
	// Bulk loads ingest table files (IngestStep, Table.load_id).
	// Partitions can record changes for the feed (RecordingStep, MethodReadStoreChanges), and stores upload full backups (MethodUpload).
	// Routers enforce foreign keys and CHECK constraints, compute generated columns and expand views.
	// It accepts BIT, FLOAT(M,D), DOUBLE(M,D), prefix indexes, an added primary key or AUTO_INCREMENT, and session tables.
	V4 Version = 4
	// V5 keeps temporary tables out of snapshots, backups and the feed (Catalog.permanent_version, NamedLock.owns_tables).
	// Routers mark deferrable writes and retries (is_deferrable, is_retry), and read lists at a timestamp (ListStep.timestamp) or from views (ListStep.view).
	// Increments with different constants wait for each other.
	// The creation of a replica names its store's earlier starts (CreateReplica.earlier_boot_ids).
	// An ALTER evaluates its rules with the final types and its time zone (Column.pending_type, AlterTable.time_zone),
	// and verifies generated key columns (ColumnCheck.generated_column_id).
	// Changes of views and of imports name the definitions that they expect (ChangeViews.expected, expected_catalog_version).
	// A snapshot can delay schema changes (GetCatalogRequest.pause_nanoseconds).
	// Indexes keep unused prefixes, and a foreign key can act on the input of a virtual column.
	// Feed epochs pass those in the archive, and segments record time zones, collations and counters (SegmentBlock.run_forms).
	// An import can resume its load (IngestStep.deletes_keys, PublishTables.continues_load, DropTables.requires_load).
	V5 Version = 5

	// Oldest is the lowest version beside whose nodes this binary runs.
	Oldest = V4
	// Latest is the newest version that this binary supports. A new cluster starts at it.
	Latest = V5
)

// UpgradeSteps tells how to leave a version below Oldest.
const UpgradeSteps = "stop all nodes, then start them all on the new binary; or, from version 3, first finish a rolling upgrade to release 088bac11"

// ErrUnsupported reports a running node or cluster below Oldest.
var ErrUnsupported = errors.New("this release cannot run beside nodes of cluster version 1, 2 or 3; " + UpgradeSteps)

// Decode converts a protobuf field, which V1 leaves at zero.
func Decode(field uint32) Version { return max(V1, Version(field)) }

// Tracker holds the highest cluster version that a node has learned. The zero value
// holds V1. It is safe for concurrent use, and a read is one atomic load.
type Tracker struct{ field atomic.Uint32 }

// Get returns the version.
func (t *Tracker) Get() Version { return Decode(t.field.Load()) }

// Raise sets the version, unless the Tracker holds a higher one.
func (t *Tracker) Raise(version Version) {
	for {
		if field := t.field.Load(); version <= Version(field) || t.field.CompareAndSwap(field, uint32(version)) {
			return
		}
	}
}
