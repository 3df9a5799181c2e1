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

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	maxSnapshotSessions = 32
	// maxChunkKeyCount keeps the encoding and decoding of a chunk, which cannot yield, short.
	maxChunkKeyCount = 2048
	// snapshotIdleTimeout is how long a copy can be resumed after its last request.
	snapshotIdleTimeout = time.Minute
)

// snapshotSources holds the snapshots that other stores are copying from this one.
type snapshotSources struct {
	mu       sync.Mutex
	sessions map[uint64]*snapshotSession
}

type snapshotSession struct {
	view
	// Guarded by snapshotSources.mu.
	lastUse   time.Time
	userCount int
}

// snapshotReply is a response with the memory of its keys and values.
type snapshotReply struct {
	*protocol.SnapshotResponse
	keys, values [][]byte
	buffer       []byte
}

var snapshotReplies = sync.Pool{New: func() any { return &snapshotReply{} }}

// Recycle implements transport.Recycler.
func (r *snapshotReply) Recycle() { snapshotReplies.Put(r) }

func (s *Store) serveSnapshot(ctx context.Context, request *protocol.SnapshotRequest) (*snapshotReply, error) {
	if request.ClusterId != s.config.Identity.ClusterId {
		return nil, errors.New("the snapshot request is for another cluster")
	}
	reply := snapshotReplies.Get().(*snapshotReply)
	var response *protocol.SnapshotResponse
	var err error
	if request.SessionId == 0 {
		response, err = s.openSnapshot(request)
	} else {
		response, err = s.readSnapshot(ctx, request, reply)
	}
	if err != nil {
		response = &protocol.SnapshotResponse{Failure: newUnavailableFailure(err)}
		if request.SessionId == 0 && s.pulls.isActive(request.PartitionId) {
			response.Failure.Code = protocol.FailureCode_OVERLOADED
		}
	}
	reply.SnapshotResponse = response
	return reply, nil
}

func (s *Store) openSnapshot(request *protocol.SnapshotRequest) (*protocol.SnapshotResponse, error) {
	r := s.replicas.get(request.PartitionId)
	if r == nil {
		return nil, fmt.Errorf("store %d has no replica of partition %d", s.config.Identity.StoreId, request.PartitionId)
	}
	opened, err := r.openView()
	if err != nil {
		return nil, err
	}
	sources := &s.sources
	sessionID := rand.Uint64() | 1
	sources.mu.Lock()
	switch {
	case opened.applied.Index < request.MinIndex || opened.state.Partition.FindReplica(request.ReplicaId) == nil:
		err = fmt.Errorf("partition %d at index %d is too old for replica %d", r.id, opened.applied.Index, request.ReplicaId)
	case len(sources.sessions) >= maxSnapshotSessions:
		err = fmt.Errorf("store %d already serves %d snapshots", s.config.Identity.StoreId, maxSnapshotSessions)
	default:
		sources.sessions[sessionID] = &snapshotSession{view: opened, lastUse: time.Now()}
	}
	sources.mu.Unlock()
	if err != nil {
		return nil, errors.Join(err, opened.snapshot.Close())
	}
	return &protocol.SnapshotResponse{SessionId: sessionID, State: opened.state, Applied: opened.applied}, nil
}

func (s *Store) readSnapshot(ctx context.Context, request *protocol.SnapshotRequest, reply *snapshotReply) (*protocol.SnapshotResponse, error) {
	sources := &s.sources
	sources.mu.Lock()
	session := sources.sessions[request.SessionId]
	if session == nil {
		sources.mu.Unlock()
		return nil, fmt.Errorf("snapshot session %x has expired", request.SessionId)
	}
	if request.Close {
		session.lastUse = time.Time{}
		sources.mu.Unlock()
		sources.closeIdle(snapshotIdleTimeout)
		return &protocol.SnapshotResponse{}, nil
	}
	session.lastUse = time.Now()
	session.userCount++
	sources.mu.Unlock()
	defer func() {
		sources.mu.Lock()
		session.userCount--
		sources.mu.Unlock()
	}()
	defer s.acquireCopySlot()()
	return s.readChunk(ctx, session.view, request.ResumeKey, s.config.clampChunkBytes(int(request.ChunkBytes)), reply)
}

// acquireCopySlot waits for a turn to read or write one chunk, and returns the function that ends it.
func (s *Store) acquireCopySlot() func() {
	s.copySlots <- struct{}{}
	return func() { <-s.copySlots }
}

// readChunk returns about chunkBytes of the view's keys from resumeKey on, in the memory of reply.
func (s *Store) readChunk(ctx context.Context, v view, resumeKey []byte, chunkBytes int, reply *snapshotReply) (*protocol.SnapshotResponse, error) {
	chunk, buffer := &protocol.SnapshotResponse{Keys: reply.keys[:0], Values: reply.values[:0]}, reply.buffer[:0]
	for _, span := range getReplicatedSpans(v.state.Partition) {
		if bytes.Compare(resumeKey, span.Start) > 0 {
			span.Start = resumeKey
		}
		if chunk.ResumeKey != nil || bytes.Compare(span.Start, span.End) >= 0 {
			continue
		}
		err := s.scanSpan(ctx, v.snapshot, span, func(key, value []byte) bool {
			if len(buffer) >= chunkBytes || len(chunk.Keys) == maxChunkKeyCount {
				chunk.ResumeKey = bytes.Clone(key)
				return false
			}
			if byteCount := len(key) + len(value); byteCount > cap(buffer)-len(buffer) {
				buffer = slices.Grow(buffer, len(buffer)+byteCount) // Earlier keys stay in the old array.
			}
			start := len(buffer)
			buffer = append(append(buffer, key...), value...)
			chunk.Keys, chunk.Values = append(chunk.Keys, buffer[start:start+len(key)]), append(chunk.Values, buffer[start+len(key):])
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	reply.keys, reply.values, reply.buffer = chunk.Keys, chunk.Values, buffer
	return chunk, nil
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
		_ = session.snapshot.Close() // Only releases references.
	}
}
