package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxSnapshotSessions lets all pieces of a hot split be copied at once.
	maxSnapshotSessions = 256
	// snapshotIdleTimeout is how long a copy can be resumed after its last request.
	snapshotIdleTimeout = protocol.MaxCopyResumeTimeout
	// A copy that asks for its next chunk later than maxChunkRequestGap is limited by its receiver or the network.
	maxChunkRequestGap = 8 * time.Millisecond
	// compressionSegmentBytes take about 0.2 ms.
	compressionSegmentBytes = 128 << 10
	// maxValuePartBytes is the most of one value in a chunk. A prepared fragment can exceed transport.MaxPayloadBytes.
	maxValuePartBytes = 8 << 20
)

// snapshotSources holds the snapshots that other stores are copying from this one.
type snapshotSources struct {
	store *Store

	mu          sync.Mutex
	sessions    map[uint64]*snapshotSession
	openedCount uint64
}

type snapshotSession struct {
	snapshotReader
	// sequence orders the sessions by their start.
	sequence uint64
	// Guarded by snapshotSources.mu.
	lastUse   time.Time
	userCount int
}

// snapshotReader is a viewReader or a relay.
type snapshotReader interface {
	// readChunk fills reply with about request.ChunkBytes of the snapshot.
	readChunk(ctx context.Context, request *protocol.SnapshotRequest, reply *snapshotReply) error
	close()
}

// snapshotReply is a response with the memory of its chunk.
type snapshotReply struct {
	*protocol.SnapshotResponse
	rows, blocks, encoded []byte
}

var snapshotReplies = sync.Pool{New: func() any { return &snapshotReply{} }}

// Recycle implements transport.Recycler.
func (r *snapshotReply) Recycle() { snapshotReplies.Put(r) }

func (s *snapshotSources) serveSnapshot(ctx context.Context, request *protocol.SnapshotRequest) (*snapshotReply, error) {
	if request.ClusterId != s.store.config.Identity.ClusterId {
		return nil, errors.New("the snapshot request is for another cluster")
	}
	reply := snapshotReplies.Get().(*snapshotReply)
	var err error
	if request.SessionId == 0 {
		reply.SnapshotResponse, err = s.openSnapshot(request)
	} else {
		reply.SnapshotResponse = &protocol.SnapshotResponse{}
		err = s.readSnapshot(ctx, request, reply)
	}
	if err != nil {
		reply.SnapshotResponse = &protocol.SnapshotResponse{Failure: newUnavailableFailure(err)}
		if request.SessionId == 0 && s.store.pulls.find(request.PartitionId) != nil {
			reply.Failure.Code = protocol.FailureCode_OVERLOADED
		}
	}
	return reply, nil
}

// openReader prefers the files of a copy in progress to the store's replica. A snapshot without rows has no reader.
func (s *snapshotSources) openReader(request *protocol.SnapshotRequest) (snapshotReader, *protocol.SnapshotResponse, error) {
	if pull := s.store.pulls.find(request.PartitionId); pull != nil && request.AcceptsFiles && !request.OmitsRows {
		if relay := pull.relay.Load(); relay != nil && relay.addReference() {
			return relay, &protocol.SnapshotResponse{State: relay.state, Applied: relay.applied}, nil
		}
	}
	r := s.store.replicas.get(request.PartitionId)
	if r == nil {
		storeID := s.store.config.Identity.StoreId
		return nil, nil, fmt.Errorf("store %d has no replica of partition %d", storeID, request.PartitionId)
	}
	if request.OmitsRows {
		header, err := r.openDescriptorSnapshot()
		return nil, header, err
	}
	opened, err := r.openView()
	return viewReader{s.store, opened}, &protocol.SnapshotResponse{State: opened.state, Applied: opened.applied}, err
}

func (s *snapshotSources) openSnapshot(request *protocol.SnapshotRequest) (*protocol.SnapshotResponse, error) {
	reader, header, err := s.openReader(request)
	if err != nil {
		return nil, err
	}
	header.SessionId = rand.Uint64() | 1
	s.mu.Lock()
	switch {
	case header.Applied.Index < request.MinIndex || header.State.Partition.FindReplica(request.ReplicaId) == nil:
		err = fmt.Errorf("partition %d at index %d is too old for replica %d",
			request.PartitionId, header.Applied.Index, request.ReplicaId)
	case request.OmitsRows:
	case len(s.sessions) >= maxSnapshotSessions:
		err = fmt.Errorf("store %d already serves %d snapshots", s.store.config.Identity.StoreId, maxSnapshotSessions)
	default:
		s.openedCount++
		s.sessions[header.SessionId] = &snapshotSession{snapshotReader: reader, sequence: s.openedCount, lastUse: time.Now()}
	}
	s.mu.Unlock()
	if err != nil && reader != nil {
		reader.close()
	}
	return header, err
}

func (s *snapshotSources) readSnapshot(ctx context.Context, request *protocol.SnapshotRequest, reply *snapshotReply) error {
	s.mu.Lock()
	session := s.sessions[request.SessionId]
	if session == nil {
		s.mu.Unlock()
		return fmt.Errorf("snapshot session %x has expired", request.SessionId)
	}
	if request.Close {
		session.lastUse = time.Time{}
		s.mu.Unlock()
		s.closeIdle(snapshotIdleTimeout)
		return nil
	}
	session.lastUse = time.Now()
	session.userCount++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		if session.userCount--; !session.lastUse.IsZero() {
			session.lastUse = time.Now()
		}
		s.mu.Unlock()
	}()
	if session.readsRows() {
		defer func() { s.store.copyPriority.extend(time.Since(s.store.start)) }()
		s.store.copyPriority.extend(time.Since(s.store.start))
		s.store.waitWhileCopying(ctx, func() bool { return s.countEarlierCopies(session) >= s.store.config.CPUCount })
	}
	request.ChunkBytes = uint32(s.store.config.clampChunkBytes(int(request.ChunkBytes)))
	return session.readChunk(ctx, request, reply)
}

func (s *snapshotSession) readsRows() bool {
	_, isView := s.snapshotReader.(viewReader)
	return isView
}

// countEarlierCopies counts the older sessions that keep a CPU busy. If a hot value's copies shared
// the CPUs evenly, they would all end together, and no piece would relieve the store before that.
func (s *snapshotSources) countEarlierCopies(session *snapshotSession) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.sessions {
		if other.sequence < session.sequence && other.readsRows() && (other.userCount > 0 || time.Since(other.lastUse) < maxChunkRequestGap) {
			count++
		}
	}
	return count
}

// acquireCopySlot waits for a turn to read or write one chunk, and returns the function that ends it.
func (s *Store) acquireCopySlot() func() {
	s.copySlots <- struct{}{}
	return func() { <-s.copySlots }
}

// viewReader serves the rows of a replica.
type viewReader struct {
	store *Store
	view
}

func (v viewReader) close() {
	_ = v.snapshot.Close() // Only releases references.
}

func (v viewReader) readChunk(ctx context.Context, request *protocol.SnapshotRequest, reply *snapshotReply) error {
	defer v.store.acquireCopySlot()()
	reply.rows = reply.rows[:0]
	for _, span := range getReplicatedSpans(v.state.Partition) {
		if bytes.Compare(request.ResumeKey, span.Start) > 0 {
			span.Start = request.ResumeKey
		}
		if reply.ResumeKey != nil || bytes.Compare(span.Start, span.End) >= 0 {
			continue
		}
		err := v.store.scanSpan(ctx, v.snapshot, span, func(key, value []byte) bool {
			isLarge := request.AcceptsValueParts && len(value) > maxValuePartBytes
			if isLarge && len(reply.rows) == 0 {
				rest := value[min(request.ValueOffset, uint64(len(value))):]
				reply.ValuePart = &protocol.ValuePart{
					Data: bytes.Clone(rest[:min(len(rest), maxValuePartBytes)]), IsLast: len(rest) <= maxValuePartBytes,
				}
			}
			if isLarge || len(reply.rows) >= int(request.ChunkBytes) {
				reply.ResumeKey = bytes.Clone(key)
				return false
			}
			reply.rows = protocol.AppendPackedRow(reply.rows, protocol.PackedRow{Key: key, Value: value})
			return true
		})
		if err != nil {
			return err
		}
	}
	if request.AcceptsCompression {
		return v.compressRows(reply)
	}
	return visitPackedRows(reply.rows, func(key, value []byte) error {
		reply.Keys, reply.Values = append(reply.Keys, key), append(reply.Values, value)
		return nil
	})
}

// compressRows sets reply.CompressedRows. It works in segments, because a whole chunk would stop the requests for milliseconds.
func (v viewReader) compressRows(reply *snapshotReply) (err error) {
	task := v.store.cpu.NewTask(cpushare.Interactive)
	var blocks [][]byte
	reply.blocks = reply.blocks[:0]
	for segment := range slices.Chunk(reply.rows, compressionSegmentBytes) {
		task.Checkpoint()
		reply.blocks = slices.Grow(reply.blocks, s2.MaxEncodedLen(len(segment)))
		block := s2.Encode(reply.blocks[len(reply.blocks):cap(reply.blocks)], segment) //nolint:staticcheck // S2 is part of the protocol.
		blocks, reply.blocks = append(blocks, block), reply.blocks[:len(reply.blocks)+len(block)]
	}
	reply.encoded, err = s2.ConcatBlocks(reply.encoded[:0], blocks...)
	reply.CompressedRows = reply.encoded
	return err
}

func visitPackedRows(rows []byte, visit func(key, value []byte) error) (err error) {
	for len(rows) > 0 && err == nil {
		var row protocol.PackedRow
		if row, rows, err = protocol.ReadPackedRow(rows); err == nil {
			err = visit(row.Key, row.Value)
		}
	}
	return err
}

// closeIdle ends the sessions that have had no request for timeout.
func (s *snapshotSources) closeIdle(timeout time.Duration) {
	var idle []*snapshotSession
	s.mu.Lock()
	for sessionID, session := range s.sessions {
		if session.userCount == 0 && time.Since(session.lastUse) >= timeout {
			idle = append(idle, session)
			delete(s.sessions, sessionID)
		}
	}
	s.mu.Unlock()
	for _, session := range idle {
		session.close()
	}
}
