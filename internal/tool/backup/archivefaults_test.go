package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

type bucketFault string

const (
	faultError     bucketFault = "error"
	faultStall     bucketFault = "stall"
	faultNotFound  bucketFault = "not found"
	faultReversal  bucketFault = "reversed listing"
	faultBreak     bucketFault = "error after a part"
	faultOmitFirst bucketFault = "listing without its first half"
	faultOmitLast  bucketFault = "listing without its second half"
)

var errInjected = errors.New("injected fault")

// faultPlan gives one request a fault.
type faultPlan struct {
	fault        bucketFault
	requestIndex int
	isPersistent bool // The fault also hits each later request for the same name.
}

// faultyBucket keeps its objects in memory. All were created in the first nanosecond of 1970.
type faultyBucket struct {
	faultPlan
	mu           sync.Mutex // Guards the rest.
	objects      map[string][]byte
	requestCount int
	faultyName   string
}

func (b *faultyBucket) clone(plan faultPlan) *faultyBucket {
	return &faultyBucket{faultPlan: plan, objects: maps.Clone(b.objects)}
}

// runRequest calls apply under mu, unless the request fails as a whole.
func (b *faultyBucket) runRequest(ctx context.Context, name string, apply func()) (fault bucketFault, _ error) {
	b.mu.Lock()
	if b.requestCount == b.requestIndex || b.isPersistent && name == b.faultyName {
		fault, b.faultyName = b.fault, name
	}
	if b.requestCount++; fault != faultError && fault != faultStall {
		apply()
	}
	b.mu.Unlock()
	switch fault {
	case faultError:
		return fault, errInjected
	case faultStall:
		<-ctx.Done() // Without a timeout, synctest reports a deadlock.
		return fault, ctx.Err()
	}
	return fault, nil
}

func (b *faultyBucket) Create(ctx context.Context, name string, content *io.SectionReader) error {
	data, _ := io.ReadAll(content) // The content is in memory.
	exists := false
	_, err := b.runRequest(ctx, name, func() {
		if _, exists = b.objects[name]; !exists {
			b.objects[name] = data
		}
	})
	if exists {
		return fs.ErrExist
	}
	return err
}

func (b *faultyBucket) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	var data []byte
	switch fault, err := b.runRequest(ctx, name, func() { data = b.objects[name] }); {
	case err != nil:
		return nil, err
	case data == nil || fault == faultNotFound:
		return nil, fs.ErrNotExist
	case fault == faultBreak:
		return io.NopCloser(io.MultiReader(bytes.NewReader(data[offset:(int(offset)+len(data))/2]), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
	}
	return io.NopCloser(bytes.NewReader(data[offset:])), nil
}

func (b *faultyBucket) List(ctx context.Context, directory string) iter.Seq2[archive.Entry, error] {
	var names []string
	fault, err := b.runRequest(ctx, directory, func() {
		for name := range b.objects {
			if rest, isInside := strings.CutPrefix(name, directory+"/"); isInside {
				first, _, _ := strings.Cut(rest, "/")
				names = append(names, first)
			}
		}
	})
	slices.Sort(names)
	switch names = slices.Compact(names); fault {
	case faultNotFound:
		names = nil
	case faultReversal:
		slices.Reverse(names)
	case faultBreak:
		names, err = names[:len(names)/2], errInjected
	case faultOmitFirst:
		names = names[(len(names)+1)/2:]
	case faultOmitLast:
		names = names[:len(names)/2]
	}
	return func(yield func(archive.Entry, error) bool) {
		for _, name := range names {
			if !yield(archive.Entry{Name: name, CreationTime: time.Unix(0, 1)}, nil) {
				return
			}
		}
		if err != nil {
			yield(archive.Entry{}, err)
		}
	}
}

func (b *faultyBucket) Delete(ctx context.Context, name string) error {
	_, err := b.runRequest(ctx, name, func() { delete(b.objects, name) })
	return err
}

// visitFaults calls run with a copy of source for each fault at each request in turn.
func visitFaults(source *faultyBucket, run func(*faultyBucket)) {
	for _, fault := range []bucketFault{faultError, faultStall, faultNotFound, faultReversal, faultBreak, faultOmitFirst, faultOmitLast} {
		for _, isPersistent := range []bool{false, true} {
			for requestIndex, isReached := 0, true; isReached; requestIndex++ {
				bucket := source.clone(faultPlan{fault, requestIndex, isPersistent})
				run(bucket)
				synctest.Wait() // For the reads ahead of a failed restore.
				isReached = bucket.faultyName != ""
			}
		}
	}
}

// restoredState is what a restore would load.
type restoredState struct {
	catalogVersion uint64
	rows           map[string][]byte
}

// faultModel is an archive of two epochs, with backups between commits and catalog changes.
type faultModel struct {
	*archiveModel
	source *faultyBucket
	// expected has the state at the end of each segment after its epoch's first backup. The key zero selects the newest.
	expected map[hlc.Timestamp]restoredState
}

func newFaultModel(t *testing.T) *faultModel {
	source := &faultyBucket{objects: map[string][]byte{}}
	m := &faultModel{archiveModel: newArchiveModelIn(t, 1, source), source: source, expected: map[hlc.Timestamp]restoredState{}}
	m.addRounds(1)
	require.NoError(t, m.feed.MarkEnded(t.Context()))
	m.feed.Epoch, m.backupCount, m.position = 2, 0, &protocol.FeedPosition{Timestamp: m.position.Timestamp, CatalogVersion: m.position.CatalogVersion}
	m.setCatalog(m.catalog.Catalog)
	m.addRounds(3)
	return m
}

// addRounds adds count backups. The last segment has no checkpoint.
func (m *faultModel) addRounds(count int) {
	recordState := func() {
		state := restoredState{m.position.CatalogVersion, m.states[m.position.Timestamp]}
		m.expected[0], m.expected[hlc.Timestamp(m.position.Timestamp)] = state, state
	}
	for range count {
		start := m.position
		m.addSegment(2, 2, 0)
		m.addBackup(start)
		recordState()
		m.addCatalogChange(func(table *protocol.Table) { table.Comment += "." })
		recordState()
		require.NoError(m.t, m.feed.CreateCheckpoint(m.t.Context(), nil, &protocol.FeedCheckpoint{Position: m.position}))
		m.addSegment(2, 2, 0)
		recordState()
	}
}

func (m *faultModel) restore(bucket archive.Bucket, timestamp hlc.Timestamp) (restoredState, error) {
	ctx, s := m.t.Context(), &session{Config: Config{Parallelism: 1}}
	request := ArchiveRequest{Bucket: bucket, Target: archive.Target{Timestamp: timestamp}, SortBytes: 16 << 10}
	source, err := s.openRows(ctx, request, 0, func(*pointRows) error { return nil })
	if err != nil {
		return restoredState{}, err
	}
	defer source.changes.Close()
	state := restoredState{source.point.Catalog.Version, map[string][]byte{}}
	units, err := source.listUnits()
	for _, unit := range units {
		err = errors.Join(err, unit.read(ctx, func(tableID uint32, row []byte) error {
			schema := source.source.GetTableByID(tableID)
			values, err := schema.DecodeRow(nil, row)
			state.rows[string(schema.AppendKey(nil, values))] = slices.Clone(row)
			return err
		}))
	}
	return state, err
}

func TestRestoreIsExactOrFailsAtEachFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newFaultModel(t)
		for timestamp, expected := range m.expected {
			visitFaults(m.source, func(bucket *faultyBucket) {
				state, err := m.restore(bucket, timestamp)
				synctest.Wait()
				description := fmt.Sprintf("timestamp %d, %+v at %s", timestamp, bucket.faultPlan, bucket.faultyName)
				isResumable := bucket.fault == faultBreak && !bucket.isPersistent && bucket.objects[bucket.faultyName] != nil
				if err == nil || bucket.faultyName == "" || bucket.fault == faultReversal || isResumable {
					require.NoError(t, err, description)
					require.Equal(t, expected, state, description)
				}
			})
		}
	})
}

func TestRetentionKeepsItsPeriodAtEachFault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newFaultModel(t)
		timestamps := slices.Sorted(maps.Keys(m.expected))
		// The limits follow the first backup of the first epoch, and the first and the second backup of the second.
		for _, limit := range []hlc.Timestamp{timestamps[2], timestamps[5], timestamps[8]} {
			isVerified := map[string]bool{} // By the remaining names.
			visitFaults(m.source, func(bucket *faultyBucket) {
				feed := archive.Feed{Bucket: bucket, ClusterID: m.feed.ClusterID, Epoch: m.feed.Epoch}
				err := feed.DeleteExpired(t.Context(), limit.ToTime(), m.position.Sequence)
				description := fmt.Sprintf("limit %d, %+v at %s", limit, bucket.faultPlan, bucket.faultyName)
				if bucket.faultyName == "" {
					require.NoError(t, err, description)
					require.Equal(t, limit > timestamps[2], len(bucket.objects) < len(m.source.objects), description)
				}
				names := strings.Join(slices.Sorted(maps.Keys(bucket.objects)), " ")
				for timestamp, expected := range m.expected {
					if !isVerified[names] && (timestamp == 0 || timestamp >= limit) {
						state, err := m.restore(bucket.clone(faultPlan{}), timestamp)
						require.NoError(t, err, description)
						require.Equal(t, expected, state, description)
					}
				}
				isVerified[names] = true
			})
		}
	})
}
