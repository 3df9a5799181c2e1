package placement

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// Kind selects the admin request that executes an Operator.
type Kind int

const (
	// Split cuts at SplitKeys or, if there are none, at the keys that
	// protocol.ComputeSplitKeys returns for PieceBytes.
	Split Kind = iota + 1
	// Move is a protocol.Reconfigure to Voters, Learners and LeaderStoreID.
	Move
	// TransferLeader is a Move that keeps the membership.
	TransferLeader
	// Merge absorbs Right, which is on the same stores.
	Merge
)

// String returns the name used in events and metrics.
func (k Kind) String() string {
	return [...]string{"unknown", "split", "move", "transfer-leader", "merge"}[k]
}

// Operator is one change to one partition.
type Operator struct {
	Kind Kind
	// Partition is the descriptor on which the decision was based.
	Partition *protocol.Descriptor
	// Reason explains the decision to a person.
	Reason string
	// IsUrgent asks for the operator to run ahead of routine ones.
	IsUrgent bool

	// SplitKeys are ascending and strictly inside the partition.
	SplitKeys  [][]byte
	PieceBytes uint64
	// HotKey is a row key of the hot value that caused a split, or nil. The voters share the
	// leaderships of its pieces, which relieves the leader long before a copy can.
	// HotColumnCount is the number of partition columns in that value.
	HotKey         []byte
	HotColumnCount int

	// These store ids are the whole target membership. Voters and Learners have rows.
	Voters, Learners, LogVoters []uint64
	LogVoterMode                protocol.LogVoterMode
	// LeaderStoreID is the target leader; zero means any.
	LeaderStoreID uint64

	// Right is the right neighbour of a Merge.
	Right *protocol.Descriptor
}

// HotValue is a partition key prefix that receives a large share of the load.
type HotValue struct {
	// Prefix is the group id and ColumnCount hashes.
	Prefix      []byte
	ColumnCount int
	// SampleKey is a row key with the prefix, to decode the column values from.
	SampleKey []byte
	// Load is in load units per second; see hotspot.GetLoad.
	Load            float64
	WritesPerSecond float64
	ReadsPerSecond  float64
	// Share is the fraction of the cluster's load.
	Share float64
	// PartitionCount is the number of partitions that hold the value's rows,
	// and StoreCount the number of stores with a replica of one of them.
	PartitionCount, StoreCount int
	// IsHot is set if the load is high enough for a split. The other values are
	// the largest ordinary ones.
	IsHot bool
	// IsUnsplittable is set if Prefix is a whole hash vector.
	IsUnsplittable bool
}

// Plan is the output of one round.
type Plan struct {
	// Operators are to be started now, all in parallel.
	Operators []Operator
	// Cancellations lists the partition ids whose running Move or size split is to be
	// abandoned. The planner removes any learner that it leaves behind.
	Cancellations []uint64
	// ReleasedPins are to be removed from Cluster.Pins.
	ReleasedPins []Pin
	// NeedsNextRound is set while an urgent split waits for its confirmation or its moves.
	// The caller should not rest before the next round.
	NeedsNextRound bool
	// OverloadedStoreIDs lists the stores whose load can explain a queue in the network, and would then be cut. It may repeat ids.
	OverloadedStoreIDs []uint64
	// HotValues is sorted by descending load.
	HotValues []HotValue
}

// InitialPartition is one partition of a new table group.
type InitialPartition struct {
	Start, End []byte
	// StoreIDs lists the voters, the leader first.
	StoreIDs []uint64
	// AbsentStoreID, unless zero, is to be a learner. It is in a zone that is down.
	AbsentStoreID uint64
}

// isSlow reports whether the operator may copy or scan the partition's rows.
func (o *Operator) isSlow() bool { return o.Kind == Move || o.Kind == Split && len(o.SplitKeys) == 0 }
