// Package tablelock takes the locks of LOCK TABLES, which need cluster version 4.
//
// A lock is a replicated record in each partition of its tables. Another session's commit waits for it briefly, and
// then marks the record as broken in the entry that applies the write; see package txn. Nothing restores it, so a
// successful Verify proves that no other session has written the tables since Acquire. See journal/table-locks.md.
package tablelock

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	renewInterval       = 2 * time.Second
	maxParallelRequests = 256
)

// Target is a table to lock.
type Target struct {
	Table       *protocol.Table
	IsExclusive bool
}

// Lock is an acquired lock. Its owner must call Release.
type Lock struct {
	client      *kvclient.Client
	id          uint64
	groupIDs    []uint32 // Sorted.
	isPublished bool
	stopRenewal context.CancelFunc
}

// Options modify Acquire.
type Options struct {
	// IsGlobal says that the targets are all tables of the catalog. The lock also covers the future tables of their groups.
	IsGlobal bool
	// Owner is a client process or protocol.AnyTableLockOwner, for VerifyPublished, which ignores a lock with an exclusive target.
	Owner string
	// WaitTimeout limits the wait for conflicting locks.
	WaitTimeout time.Duration
}

// Acquire locks targets. It waits for conflicting locks, and then for the transactions that are prepared in targets.
func Acquire(ctx context.Context, client *kvclient.Client, targets []Target, options Options) (*Lock, error) {
	l := &Lock{client: client, id: rand.Uint64() | 1}
	records := map[uint32]*protocol.TableLock{}
	var tables []*protocol.Table
	for _, target := range targets {
		table := target.Table
		if tables = append(tables, table); records[table.GroupId] == nil {
			records[table.GroupId] = &protocol.TableLock{Id: l.id}
		}
		if record := records[table.GroupId]; !options.IsGlobal {
			record.Tables = append(record.Tables, &protocol.LockedTable{Database: table.Database, Name: table.Name, IsExclusive: target.IsExclusive})
		}
	}
	l.groupIDs = slices.Sorted(maps.Keys(records))
	var renewal context.Context
	renewal, l.stopRenewal = context.WithCancel(client.Background)
	go l.renewPeriodically(renewal)
	err := l.writeRecords(ctx, records, time.Now().Add(options.WaitTimeout))
	if err == nil {
		err = l.Verify(ctx, tables)
	}
	if err == nil && options.Owner != "" && !slices.ContainsFunc(targets, func(target Target) bool { return target.IsExclusive }) {
		err = l.publish(ctx, tables, options)
	}
	if err != nil {
		l.Release()
		return nil, err
	}
	return l, nil
}

// writeRecords begins with the first partition of each group, where conflicting locks wait. Their order prevents a deadlock.
func (l *Lock) writeRecords(ctx context.Context, records map[uint32]*protocol.TableLock, deadline time.Time) error {
	acquire := func(key []byte) ([]byte, error) {
		for {
			request := newStepRequest(key, protocol.TableLockStep_ACQUIRE, records[hashvector.GetGroupID(key)])
			response, err := l.client.WriteOnce(new(l.client.NewOperation(ctx)), request, &protocol.WriteResponse{}, nil)
			switch {
			case ctx.Err() != nil:
				return nil, sqlerror.ErrInterrupted
			case sqlerror.HasCode(err, sqlerror.OutcomeUnknown):
				return nil, sqlerror.New(sqlerror.Retryable, "a partition did not confirm the table lock; not locked, retry")
			case err != nil:
				return nil, err
			case response.Failure == nil:
				return response.ResumeKey, nil
			case response.Failure.Code != protocol.FailureCode_TABLE_LOCKED:
				return nil, kvclient.ConvertFailure(response.Failure, response.Detail)
			case time.Now().After(deadline):
				return nil, sqlerror.New(sqlerror.LockWaitTimeout, "Lock wait timeout exceeded; another session has locked the table")
			}
			_ = wait.Sleep(ctx, rand.N(kvclient.MaxBackoff))
		}
	}
	var spans []*protocol.KeySpan
	for _, groupID := range l.groupIDs {
		start, end := hashvector.GetGroupSpan(groupID)
		resumeKey, err := acquire(start)
		if err != nil {
			return err
		}
		spans = append(spans, &protocol.KeySpan{Start: resumeKey, End: end})
	}
	return visitPartitions(ctx, l.client, spans, acquire)
}

func newStepRequest(key []byte, action protocol.TableLockStep_Action, record *protocol.TableLock) *protocol.WriteRequest {
	return &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_TableLock{TableLock: &protocol.TableLockStep{Action: action, Lock: record}}}
}

// sendToGroupStarts sends a step to the first partition of each table group. It returns one of the errors.
func (l *Lock) sendToGroupStarts(ctx context.Context, action protocol.TableLockStep_Action, records map[uint32]*protocol.TableLock) error {
	errs := make([]error, len(l.groupIDs))
	_ = kvclient.RunOnWorkers(len(l.groupIDs), maxParallelRequests, func(index int) error {
		groupID := l.groupIDs[index]
		request := newStepRequest(hashvector.AppendGroupPrefix(nil, groupID), action, cmp.Or(records[groupID], &protocol.TableLock{Id: l.id}))
		_, errs[index] = l.client.WriteIdempotent(new(l.client.NewOperation(ctx)), request, nil)
		return nil
	})
	return cmp.Or(errs...)
}

// sendToAllPartitions ignores errors. The next write or lock breaks a record that it misses, like that of a dead router.
func (l *Lock) sendToAllPartitions(action protocol.TableLockStep_Action) {
	ctx := l.client.Background
	_ = visitPartitions(ctx, l.client, listGroupSpans(l.groupIDs), func(key []byte) ([]byte, error) {
		response, err := l.client.WriteIdempotent(new(l.client.NewOperation(ctx)), newStepRequest(key, action, &protocol.TableLock{Id: l.id}), nil)
		return response.GetResumeKey(), err
	})
}

// renewPeriodically keeps conflicting locks waiting. If it fails for long, they break this one.
func (l *Lock) renewPeriodically(ctx context.Context) {
	for len(l.groupIDs) > 0 && wait.Sleep(ctx, renewInterval) == nil {
		_ = l.sendToGroupStarts(ctx, protocol.TableLockStep_RENEW, nil)
	}
}

// GetLockID returns the protocol.WriteRequest.TableLockId for the holder's writes in a table group.
func (l *Lock) GetLockID(groupID uint32) uint64 {
	if _, found := slices.BinarySearch(l.groupIDs, groupID); !found {
		return 0
	}
	return l.id
}

// Verify returns kvclient.ErrTableLockBroken if another session may have written one of tables,
// and kvclient.ErrStaleSchema if a partition has a newer version of one.
func (l *Lock) Verify(ctx context.Context, tables []*protocol.Table) error {
	return runChecks(ctx, l.client, l.buildChecks(tables))
}

// buildChecks returns a check for each table group of tables.
func (l *Lock) buildChecks(tables []*protocol.Table) map[uint32]*protocol.TableLockCheck {
	checks := map[uint32]*protocol.TableLockCheck{}
	for _, table := range tables {
		if checks[table.GroupId] == nil {
			checks[table.GroupId] = &protocol.TableLockCheck{LockId: l.id}
		}
		check := checks[table.GroupId]
		check.TableIds, check.TableVersions = append(check.TableIds, table.Id), append(check.TableVersions, table.Version)
	}
	return checks
}

func runChecks(ctx context.Context, client *kvclient.Client, checks map[uint32]*protocol.TableLockCheck) error {
	return visitPartitions(ctx, client, listGroupSpans(slices.Sorted(maps.Keys(checks))), func(key []byte) ([]byte, error) {
		response, err := sendCheck(ctx, client, key, checks[hashvector.GetGroupID(key)])
		return response.ResumeKey, err
	})
}

func sendCheck(ctx context.Context, client *kvclient.Client, key []byte, check *protocol.TableLockCheck) (*protocol.ReadResponse, error) {
	response := &protocol.ReadResponse{}
	return response, client.SendRead(client.NewOperation(ctx), nil, &protocol.ReadRequest{Key: key, TableLock: check}, response)
}

// Break lets writers and other locks pass. Unlike after Release, VerifyPublished then fails.
func (l *Lock) Break() { l.sendToAllPartitions(protocol.TableLockStep_BREAK) }

// Release deletes the records.
func (l *Lock) Release() {
	if l.stopRenewal(); l.isPublished { // First, or VerifyPublished would report the lock as broken.
		_ = l.sendToGroupStarts(l.client.Background, protocol.TableLockStep_RELEASE, nil)
	}
	l.sendToAllPartitions(protocol.TableLockStep_RELEASE)
}

func listGroupSpans(groupIDs []uint32) (spans []*protocol.KeySpan) {
	for _, groupID := range groupIDs {
		start, end := hashvector.GetGroupSpan(groupID)
		spans = append(spans, &protocol.KeySpan{Start: start, End: end})
	}
	return spans
}

// visitPartitions covers spans by key, so that a split or merge cannot make it miss one. visit returns the end of its partition.
func visitPartitions(ctx context.Context, client *kvclient.Client, spans []*protocol.KeySpan, visit func(key []byte) ([]byte, error)) error {
	var pieces []*protocol.KeySpan
	for _, span := range spans {
		divided, err := client.DivideSpan(ctx, span.Start, span.End)
		if err != nil {
			return err
		}
		pieces = append(pieces, divided...)
	}
	return kvclient.RunOnWorkers(len(pieces), maxParallelRequests, func(index int) (err error) {
		for key := pieces[index].Start; err == nil && bytes.Compare(key, pieces[index].End) < 0; {
			var resumeKey []byte
			if resumeKey, err = visit(key); err == nil {
				key, err = kvclient.GetResumeKey(key, resumeKey)
			}
		}
		return err
	})
}
