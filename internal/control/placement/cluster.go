// Package placement decides how partitions are split, merged and placed.
//
// A Planner turns a Cluster, the controller's view of stores, partitions and
// running operators, into new Operators. It does no I/O, reads no clock and
// uses no randomness: the same sequence of views gives the same operators.
// Its memory (load averages and change times) may be lost at any time, which
// only delays merges.
//
// The caller runs a round every 100 to 500 ms, starts every returned operator
// and lists it in Cluster.Operators until it ends. A failed operator is simply
// dropped; a later round plans again. A partition has at most one operator.
package placement

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// StoreState is the controller's judgement of a store's liveness.
type StoreState int

const (
	// StoreUp sends heartbeats.
	StoreUp StoreState = iota
	// StoreUnavailable missed heartbeats or is stopping. It keeps its replicas
	// and receives no new ones.
	StoreUnavailable
	// StoreAbsent has been silent for long enough to stop voting. It keeps its
	// replicas as learners, because it or its whole zone is expected to return.
	StoreAbsent
	// StoreDead has been silent for long enough to replace its replicas. It
	// may still return.
	StoreDead
	// StoreLost never returns. A store that is not listed in Cluster.Stores is
	// treated as lost.
	StoreLost
)

// Store describes one storage node.
type Store struct {
	ID      uint64
	Zone    string
	Machine string
	State   StoreState
	// IsDraining asks for all replicas to be moved away.
	IsDraining bool
	// Fault is set for a store that runs but must be drained, for example "cannot reach its peers".
	Fault string
	// HasRouterQueue is set while many of the routers' requests are late. The store cannot measure a queue in the network.
	HasRouterQueue bool
	// Statistics is from the latest heartbeat and may be nil.
	Statistics *protocol.StoreStatistics
}

// Partition is the latest report of one partition.
type Partition struct {
	// Route is immutable: a change makes a new one.
	Route     *protocol.Route
	SizeBytes uint64
	// Load is nil if the partition is idle or has not reported since it was
	// split. It stays set across a change of leader.
	Load *protocol.PartitionLoad
	// LargeValues lists the first-column values above Config.SpreadValueBytes.
	LargeValues []*protocol.LargeValue
}

// Group holds the settings of one table group.
type Group struct {
	// ReplicaCount is the replication factor, normally 3 or 5.
	ReplicaCount int
	// InitialPartitionCount is the argument that was given to PlaceGroup. The
	// initial boundaries are never merged away.
	InitialPartitionCount int
}

// Pin protects the boundaries in the closed range [Start, End] from automatic
// merges. The caller stores one for each manual split. The planner releases it
// after the range has been hot.
type Pin struct {
	Start, End []byte
}

// Cluster is the input of one round. The planner modifies none of it and
// retains no slice of it, so the caller may reuse the slices.
type Cluster struct {
	// LacksCapacity is set while many of the stores that lead have a queue or are saturated.
	LacksCapacity bool
	Now           time.Time
	Stores        []Store
	// Partitions is sorted by start key and has no overlaps. Gaps are allowed.
	// Partitions of groups that are missing from Groups are left alone.
	Partitions []Partition
	Groups     map[uint32]Group
	// Operators lists the running operators, manual ones included.
	Operators []Operator
	Pins      []Pin
}

// Config holds the planner's settings.
type Config struct {
	// MaxPartitionBytes is the size above which a partition splits. Zero means
	// DefaultMaxPartitionBytes.
	MaxPartitionBytes uint64
	// SpreadValueBytes is the size from which a first-column value is cut and spread
	// without being hot. Zero turns that off.
	SpreadValueBytes uint64
	// DisableLoadSplits leaves only size splits. Moves and merges continue.
	DisableLoadSplits bool
	// LogVoterMode is protocol.ClusterSettings.LogVoterMode.
	LogVoterMode protocol.LogVoterMode
}

// DefaultMaxPartitionBytes is the default of Config.MaxPartitionBytes.
const DefaultMaxPartitionBytes = 1 << 30
