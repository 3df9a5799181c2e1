package store

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// DefaultMemoryBytes is the default of Config.MemoryBytes.
const DefaultMemoryBytes = 1 << 30

const minCatchUpRetentionBytes = 8 << 30

// ControllerClient delivers heartbeats to the controller.
type ControllerClient interface {
	SendHeartbeat(context.Context, *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error)
	GetMembers() []string
	LearnMembers(ctx context.Context, clusterID uint64, stores []*protocol.NodeAddress)
}

// Config configures a Store. Directory, Network, Server and Identity are
// required; a zero value elsewhere selects the default.
type Config struct {
	FS        vfs.FS
	Directory string
	Network   transport.Network
	// Server receives the store's handlers. The caller serves and closes it.
	Server   *transport.Server
	Identity *protocol.StoreIdentity
	Zone     string
	Machine  string
	// Controller is nil for a store that sends no heartbeats.
	Controller ControllerClient
	// GetWitnesses confirms the membership of restarted sole voters. It is nil only for a store
	// outside a cluster, which then trusts its disk.
	GetWitnesses WitnessFunc
	// MarkerLocation holds the restart marker. Without one, every start may be a rollback.
	MarkerLocation restartmarker.Location
	// MemoryBytes sizes the block cache and the memtables.
	MemoryBytes int64
	Now         func() time.Time
	GetCPUTime  func() time.Duration
	Logger      *slog.Logger
	Metrics     prometheus.Registerer

	// LogSegmentBytes is the size of one file of the Raft log.
	LogSegmentBytes int64
	// InitialLogSegmentBytes is raftlog.Options.InitialSegmentBytes.
	InitialLogSegmentBytes int64
	// LogFlushBytes is the growth of the Raft log that forces a flush, which
	// bounds the log and its replay after a crash.
	LogFlushBytes uint64
	// LogRetentionBytes is the log that a partition keeps for a dead member. The default
	// follows the size of the partition.
	LogRetentionBytes uint64
	// CatchUpRetentionBytes is the log that the store keeps, over all partitions,
	// for live members that are behind or copy a snapshot. The default follows the free disk space.
	// Copies may exceed it; see retentionPolicy.update.
	CatchUpRetentionBytes uint64
	// GetCPUUtilization returns the busy fraction of the store's CPUs since its previous
	// call. If it is nil, requests are batched only while earlier ones are in progress.
	GetCPUUtilization func() float64
	// AllocatesMemTables allocates the memtables at the start, which suits a store that has its process to itself.
	AllocatesMemTables bool
	// CPUCount is how many CPUs the store may use.
	CPUCount int
	// CPULimit is less than CPUCount under a fractional or small quota.
	CPULimit float64
	// Yield returns once the requests that wait for a CPU have had a turn.
	Yield func()
	// YieldToNetwork is like Yield, for work that requests wait for; see osutil.NewNetworkYield.
	YieldToNetwork func()
	// RunPreemptibly runs work that takes milliseconds and cannot yield, such as the apply of a bulk write.
	RunPreemptibly func(work func())
	// LeaseReads is off by default; see multiraft.Config.LeaseReads.
	LeaseReads bool
	// MinLogWriteInterval is multiraft.Config.MinLogWriteInterval. Zero defers no write.
	MinLogWriteInterval time.Duration
	// These are the fields of multiraft.Config. If either is zero, no read is deferred.
	MinConfirmInterval, MaxConfirmRoundTrip time.Duration
	// SnapshotChunkBytes is the size of the first and smallest chunk of a snapshot.
	SnapshotChunkBytes int
	// SnapshotBytesPerSecond limits the routine snapshots that the store receives.
	SnapshotBytesPerSecond int
	// DiskReserveBytes is the free space below which writes are refused.
	DiskReserveBytes uint64
	// WritesBelowReserve lets a full store accept the writes of the partitions that it cannot hand over.
	// A controller's records are small, and freeing space on the stores needs them.
	WritesBelowReserve bool
	// IgnoresPhysicalTime is multiraft.Config.IgnoresPhysicalTime.
	IgnoresPhysicalTime bool
	// OnChanges is statemachine.Applier.OnChanges, for all replicas.
	OnChanges func(*statemachine.ChangeSet)
	// OpenBucket opens the archive for full backups.
	OpenBucket func(location string) (archive.Bucket, error)
	// KeepsBallast allocates the space that the store needs to start and to delete data; see diskSpace.
	KeepsBallast bool
	// KeepsSpareFiles lets a store with a few megabytes of rows keep writing without free space; see spareFileFS.
	KeepsSpareFiles bool
}

func (c Config) withDefaults() Config {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.GetCPUTime == nil {
		c.GetCPUTime = osutil.GetProcessCPUTime
	}
	if c.GetWitnesses == nil {
		c.GetWitnesses = trustDescriptors
	}
	if c.YieldToNetwork == nil {
		c.YieldToNetwork = runtime.Gosched
	}
	if c.RunPreemptibly == nil {
		c.RunPreemptibly = func(work func()) { work() }
	}
	if c.OpenBucket == nil {
		c.OpenBucket = archive.OpenBucket
	}
	if c.Yield == nil {
		c.Yield = runtime.Gosched
	}
	c.CPUCount = cmp.Or(c.CPUCount, min(runtime.NumCPU(), runtime.GOMAXPROCS(0)))
	c.CPULimit = min(cmp.Or(c.CPULimit, float64(c.CPUCount)), float64(c.CPUCount))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	c.LogFlushBytes = cmp.Or(c.LogFlushBytes, 128<<20)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 256<<10)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, 64<<20)
	c.DiskReserveBytes = cmp.Or(c.DiskReserveBytes, 512<<20)
	return c
}

// getDefaultCatchUpRetentionBytes returns the default of CatchUpRetentionBytes, for a log that
// could grow to usableBytes. The log's files take up to twice its entries, so the default
// leaves at least half of that space free. The log's index takes 16 bytes of memory for
// each entry, which is 1/300 of the entries of a busy partition.
func (c *Config) getDefaultCatchUpRetentionBytes(usableBytes uint64) uint64 {
	return max(minCatchUpRetentionBytes, min(usableBytes/4, 32*uint64(c.MemoryBytes)))
}

// clampChunkBytes allows smaller chunks on fewer CPUs, since a chunk is encoded and sent without yielding.
func (c *Config) clampChunkBytes(chunkBytes int) int {
	return min(max(chunkBytes, c.SnapshotChunkBytes), min(maxChunkGrowth, c.CPUCount)*c.SnapshotChunkBytes)
}
