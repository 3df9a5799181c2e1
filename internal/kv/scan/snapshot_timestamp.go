package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A snapshot takes a barrier instead of rounds above maxRoundPartitions, or above maxGroupRoundPartitions
// if it has a whole table group. Rounds cost a request for each partition, and a barrier pauses every store.
const (
	maxRoundPartitions      = 512
	maxGroupRoundPartitions = 32
)

// timestampSource reads the stores' history. It depends on no particular store, leader or partition.
type timestampSource struct {
	client      *Reader
	timestamp   hlc.Timestamp
	isWallTime  bool    // timestamp is that of AS OF TIMESTAMP.
	spans       spanSet // Those of its lease, or nil if that covers the cluster.
	stopRenewal func()
	// wasCurrent reports whether no partition can have had a later version of table at timestamp. It may block.
	wasCurrent func(ctx context.Context, table *protocol.Table) bool
	// replacedTables has the encoded Table for each tableVersion that was current, and that a store has refused since.
	replacedTables sync.Map
}

type tableVersion struct {
	id      uint32
	version uint64
}

// getTableVersion returns the zero value for a nil schema.
func getTableVersion(schema *rowcodec.Schema) tableVersion {
	if schema == nil {
		return tableVersion{}
	}
	return tableVersion{schema.Table.Id, schema.Table.Version}
}

var errUncoveredGroup = sqlerror.New(sqlerror.Retryable, "no snapshot: a partition has no leader; not applied, retry")

// takeSnapshot returns a source with every write of spans that was acknowledged before freshTime.
// The caller closes it.
//
// Rounds wait for the prepared writes of spans, and a barrier needs every partition of the cluster. So each replaces the other.
func (c *Reader) takeSnapshot(ctx context.Context, spans spanSet) (_ *timestampSource, freshTime time.Time, _ error) {
	first, second := c.takeRoundSource, c.takeBarrierSource
	if c.needsBarrier(spans) {
		first, second = second, first
	}
	source, freshTime, err := first(ctx, spans)
	if errors.Is(err, errKeptPreparing) || errors.Is(err, errUncoveredGroup) {
		return second(ctx, spans)
	}
	return source, freshTime, err
}

func (c *Reader) takeRoundSource(ctx context.Context, spans spanSet) (*timestampSource, time.Time, error) {
	pinned, err := c.takePins(ctx, spans, 0)
	if err != nil {
		return nil, time.Time{}, err
	}
	pinned.close()
	return &timestampSource{
		client: c, timestamp: pinned.timestamp, spans: spans, wasCurrent: pinned.wasCurrent,
		stopRenewal: c.startRenewal(func(ctx context.Context) { c.retainHistory(ctx, pinned.timestamp, spans) }),
	}, pinned.lastRoundTime, nil
}

func (c *Reader) takeBarrierSource(ctx context.Context, spans spanSet) (*timestampSource, time.Time, error) {
	start := time.Now()
	timestamp, err := c.takeBarrier(ctx, spans)
	if err != nil {
		return nil, start, err
	}
	return c.newClusterSource(timestamp), start, nil
}

// needsBarrier also holds for a table group whose routes are not cached.
func (c *Reader) needsBarrier(spans spanSet) bool {
	if !slices.ContainsFunc(spans, func(span kvclient.KeySpan) bool { return len(span.Start) <= hashvector.GroupPrefixLength }) {
		partitionCount, _ := c.countCachedPartitions(spans, maxRoundPartitions)
		return partitionCount > maxRoundPartitions
	}
	partitionCount, hasGap := c.countCachedPartitions(spans, maxGroupRoundPartitions)
	return hasGap || partitionCount > maxGroupRoundPartitions
}

// countCachedPartitions stops above limit, and in each span at the first key without a route.
func (c *Reader) countCachedPartitions(spans spanSet, limit int) (partitionCount int, hasGap bool) {
	var lastEnd string
	for _, span := range spans {
		for key := max(span.Start, lastEnd); key < span.End && partitionCount <= limit; key = lastEnd {
			entry := c.Routes.Find([]byte(key))
			if entry == nil {
				hasGap = true
				break
			}
			partitionCount, lastEnd = partitionCount+1, entry.End
		}
	}
	return partitionCount, hasGap
}

// listBarrierGroups returns the table groups of spans, and then the others. Any permanent group can have the primary of a transaction.
func (c *Reader) listBarrierGroups(spans spanSet) (groupIDs []uint32) {
	for _, span := range spans {
		for id := hashvector.GetGroupID([]byte(span.Start)); kvclient.NewGroupSpan(id).Start < span.End; id++ {
			groupIDs = append(groupIDs, id)
		}
	}
	groupIDs = slices.Compact(groupIDs)
	readCount := len(groupIDs)
	for _, group := range c.listKnownGroups() {
		if _, isRead := slices.BinarySearch(groupIDs[:readCount], group.Id); !isRead {
			groupIDs = append(groupIDs, group.Id)
		}
	}
	return groupIDs
}

func (c *Reader) listKnownGroups() []*protocol.TableGroup {
	if known := c.Catalog.Load(); known != nil {
		return known.Permanent.ListPartitionedGroups()
	}
	return nil
}

// shouldRepeatBarrier reports whether rounds cannot replace a barrier that left groupID uncovered: they would need the same
// partitions, and would hold the writes of too many. Those of a dropped group fail at once, with the proper error.
func (c *Reader) shouldRepeatBarrier(spans spanSet, groupID uint32) bool {
	partitionCount, _ := c.countCachedPartitions(spans, maxRoundPartitions)
	return partitionCount > maxRoundPartitions && spans.hasSpans(kvclient.NewGroupSpan(groupID)) &&
		slices.ContainsFunc(c.listKnownGroups(), func(group *protocol.TableGroup) bool { return group.Id == groupID })
}

func (c *Reader) takeBarrier(ctx context.Context, spans spanSet) (hlc.Timestamp, error) {
	if err := c.discoverStores(ctx, spans[0].Start); err != nil {
		return 0, err
	}
	limited, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	for startTime := time.Now(); ; {
		timestamp, err := c.barriers.TakeTimestamp(limited, c.listBarrierGroups(spans))
		uncovered, isUncovered := errors.AsType[*barrier.UncoveredError](err)
		switch {
		case ctx.Err() != nil:
			return 0, sqlerror.ErrInterrupted
		case err == nil:
			return timestamp, nil
		case isUncovered && !c.shouldRepeatBarrier(spans, uncovered.TableGroupID):
			return 0, errUncoveredGroup
		case !isUncovered || time.Since(startTime)+barrier.RequestTimeout > snapshotTimeout:
			return 0, sqlerror.New(sqlerror.Retryable, "%v; not applied, retry", err)
		}
	}
}

// discoverStores fetches the route of key unless the address of some store is known.
func (c *Reader) discoverStores(ctx context.Context, key string) (err error) {
	if len(c.Routes.ListStores()) == 0 {
		_, err = c.FindRoute(new(c.NewOperation(ctx)), []byte(key))
	}
	return err
}

// TakeGroupSnapshot returns a strict snapshot of whole table groups. The caller releases it.
func (c *Reader) TakeGroupSnapshot(ctx context.Context, groups []*protocol.TableGroup) (*Snapshot, error) {
	var spans []kvclient.KeySpan
	for _, group := range groups {
		spans = append(spans, kvclient.NewGroupSpan(group.Id))
	}
	return c.acquireSnapshot(ctx, kvclient.UniteSpans(spans), 0)
}

// newClusterSource returns a source that retains the history of all keys. A table version that
// a catalog still has after timestamp was current, so it reads one in the background.
func (c *Reader) newClusterSource(timestamp hlc.Timestamp) *timestampSource {
	var later *catalog.Snapshot
	done := make(chan struct{})
	go func() {
		defer close(done)
		if refresh := c.Config.RefreshCatalog; refresh != nil {
			later, _ = refresh(c.Background) // Without it, the reads of a table fail once it changes.
		}
	}()
	return &timestampSource{
		client: c, timestamp: timestamp,
		stopRenewal: c.startRenewal(func(ctx context.Context) { c.retainHistory(ctx, timestamp, nil) }),
		wasCurrent: func(ctx context.Context, table *protocol.Table) bool {
			select {
			case <-done:
				return later != nil && HasTableVersion(later, table)
			case <-ctx.Done():
				return false
			}
		},
	}
}

// HasTableVersion reports whether known has exactly this version of table, which may hold the entries of a global index.
func HasTableVersion(known *catalog.Snapshot, table *protocol.Table) bool {
	return slices.ContainsFunc(known.ListGroupTables(table.GroupId), func(schema *rowcodec.Schema) bool {
		return schema.Table.Id == table.Id && schema.Table.Version == table.Version
	})
}

// wasCurrent implements timestampSource.wasCurrent with the versions that the partitions had at the instant.
func (s *pinSet) wasCurrent(_ context.Context, table *protocol.Table) bool {
	return !slices.ContainsFunc(s.pins, func(pin *partitionPin) bool { return pin.TableVersions[table.Id] > table.Version })
}

func (c *Reader) listStoreTargets() (targets []transport.Target) {
	for _, store := range c.Routes.ListStores() {
		targets = append(targets, store.GetTarget())
	}
	return targets
}

// retainHistory renews the lease on the history of spans, or of all keys if that is nil. A lease outlasts many lost renewals.
func (c *Reader) retainHistory(ctx context.Context, timestamp hlc.Timestamp, spans spanSet) {
	request := &protocol.RetainHistoryRequest{OldestTimestamp: uint64(timestamp)}
	for _, span := range spans {
		request.Spans = append(request.Spans, &protocol.KeySpan{Start: []byte(span.Start), End: []byte(span.End)})
	}
	var targets []transport.Target
	pieces, _ := c.divideAtPartitions(ctx, spans) // Without routes, all stores get the request.
	for _, piece := range pieces {
		if entry := c.Routes.Find([]byte(piece.Start)); entry != nil {
			for _, store := range entry.Stores {
				if target := store.GetTarget(); !slices.Contains(targets, target) {
					targets = append(targets, target)
				}
			}
		}
	}
	if targets == nil {
		targets = c.listStoreTargets()
	}
	for _, target := range targets {
		c.Config.Pool.Send(target, protocol.MethodRetainHistory, request)
	}
}

func (s *timestampSource) read(op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse) error {
	request.ReadTimestamp, request.TracksChanges = uint64(s.timestamp), false
	if encoded, isReplaced := s.replacedTables.Load(getTableVersion(schema)); isReplaced {
		request.ReadTable = encoded.([]byte)
	}
	err := s.client.SendRead(op, schema, request, response)
	if errors.Is(err, kvclient.ErrStaleSchema) && request.ReadTable == nil &&
		(FindSnapshot(op.Ctx).isInLaterCatalog(schema.Table) || s.wasCurrent(op.Ctx, schema.Table)) {
		if request.ReadTable, err = schema.Table.MarshalVT(); err != nil {
			return err
		}
		s.replacedTables.Store(getTableVersion(schema), request.ReadTable)
		err = s.client.SendRead(op, schema, request, response)
	}
	if join := request.Scan.GetJoin(); join != nil && errors.Is(err, kvclient.ErrStaleSchema) && s.wereCurrent(op.Ctx, join) {
		request.Scan.ReplacesJoinedTables = true
		err = s.client.SendRead(op, schema, request, response)
	}
	if response.Failure.GetCode() == protocol.FailureCode_BELOW_HORIZON {
		return errSnapshotLost
	} else if s.isWallTime {
		return cmp.Or(s.client.checkWallTime(s.timestamp, hlc.DecodeClockJumps(response)), err)
	}
	return err
}

// wereCurrent is wasCurrent for the tables of join.
func (s *timestampSource) wereCurrent(ctx context.Context, join *protocol.ScanJoin) bool {
	return !slices.ContainsFunc(join.Steps, func(step *protocol.JoinStep) bool {
		table := &protocol.Table{}
		return table.UnmarshalVT(step.Table) != nil || !FindSnapshot(ctx).isInLaterCatalog(table) && !s.wasCurrent(ctx, table)
	})
}

// CanJoin reports whether the scans under ctx may have a Scan.Join: they read at a timestamp, and no ReadSet records them.
func CanJoin(ctx context.Context) bool {
	snapshot := FindSnapshot(ctx)
	return snapshot != nil && snapshot.source != nil && FindReadSet(ctx) == nil
}

func (s *timestampSource) close() { s.stopRenewal() }
