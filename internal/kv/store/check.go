package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// maxChecksumTasks is how many results a replica keeps.
	maxChecksumTasks    = 4
	checksumWaitTimeout = time.Second
	checksumPollPeriod  = 10 * time.Millisecond
)

type checksumTask struct {
	id, entryIndex  uint64
	scannedKeyCount atomic.Uint64
	// One of result and err is set when the scan ends. Both are guarded by replica.mu.
	result *protocol.ReplicaChecksum
	err    error
}

// proposeChecksum replicates a checksum's entry, and returns a progress that has its index.
func (r *replica) proposeChecksum(ctx context.Context, generation, checksumID uint64) (*protocol.ChecksumProgress, *protocol.Failure) {
	command := &protocol.ControlCommand_ChecksumId{ChecksumId: checksumID}
	if failure := r.proposeControl(ctx, &protocol.ControlCommand{ExpectedGeneration: generation, Command: command}); failure != nil {
		return nil, failure
	}
	_, progress := r.getChecksum(&protocol.GetChecksum{ChecksumId: checksumID})
	if progress.EntryIndex == 0 {
		return nil, protocol.NewFailure(protocol.FailureCode_UNAVAILABLE, "partition %d has more than %d concurrent checksums", r.id, maxChecksumTasks)
	}
	return progress, nil
}

// applyChecksum applies entry and computes the checksum of the resulting state in the background.
func (r *replica) applyChecksum(entry *multiraft.Entry, checksumID uint64) error {
	var task *checksumTask
	// The task and the applied index change under one lock, or getChecksum would report MISSED between them.
	err := r.commitEntry(entry, func() error {
		if r.findChecksumLocked(checksumID) == nil { // If the request was repeated, every replica answers for its first entry.
			task = &checksumTask{id: checksumID, entryIndex: entry.Index}
			r.checksums = append(r.checksums[max(0, len(r.checksums)+1-maxChecksumTasks):], task)
		}
		return nil
	})
	if err == nil && task != nil {
		r.startChecksum(task)
	}
	return err
}

func (r *replica) startChecksum(task *checksumTask) {
	opened := r.openViewLocked()
	finishTask := func(result *protocol.ReplicaChecksum, err error) {
		err = errors.Join(err, opened.snapshot.Close())
		r.mu.Lock()
		defer r.mu.Unlock()
		if task.err = err; err == nil {
			task.result = result
		}
	}
	if !r.store.spawn(func() { finishTask(r.store.computeChecksum(r.store.ctx, opened, &task.scannedKeyCount)) }) {
		finishTask(nil, errors.New("the store is stopping"))
	}
}

func (s *Store) computeChecksum(ctx context.Context, v view, scannedKeyCount *atomic.Uint64) (*protocol.ReplicaChecksum, error) {
	result, hasher, portableHasher := &protocol.ReplicaChecksum{}, xxh3.New(), xxh3.New()
	var record []byte
	hashPair := func(hasher *xxh3.Hasher, key, value []byte) {
		record = append(binary.AppendUvarint(record[:0], uint64(len(key))), key...)
		record = append(binary.AppendUvarint(record, uint64(len(value))), value...)
		_, _ = hasher.Write(record) // Never fails.
	}
	historyKey := statemachine.GetHistoryKey(v.state.Partition.PartitionId)
	for _, span := range []storage.Span{getMetadataSpan(v.state.Partition), getRowSpan(v.state.Partition)} {
		result.KeyCount, result.SizeBytes = 0, 0 // Only the last span, the rows, is counted.
		err := s.scanSpan(ctx, v.snapshot, span, func(key, value []byte) bool {
			if bytes.Equal(key, historyKey) {
				return true
			}
			hashPair(hasher, key, value)
			hashPair(portableHasher, key, statemachine.GetPortableValue(key, value))
			scannedKeyCount.Add(1)
			result.KeyCount++
			result.SizeBytes += uint64(len(key) + len(value))
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	digest, portableDigest := hasher.Sum128().Bytes(), portableHasher.Sum128().Bytes()
	result.Digest, result.PortableDigest = digest[:], portableDigest[:]
	return result, nil
}

// findChecksumLocked returns the task with checksumID, or nil. The caller holds mu.
func (r *replica) findChecksumLocked(checksumID uint64) *checksumTask {
	if index := slices.IndexFunc(r.checksums, func(task *checksumTask) bool { return task.id == checksumID }); index >= 0 {
		return r.checksums[index]
	}
	return nil
}

// getChecksum returns a checksum only in the state DONE.
func (r *replica) getChecksum(request *protocol.GetChecksum) (*protocol.ReplicaChecksum, *protocol.ChecksumProgress) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	switch task, appliedIndex := r.findChecksumLocked(request.ChecksumId), r.appliedIndex.Load(); {
	case task == nil && r.group.GetStatus().IsDiverged:
		return nil, &protocol.ChecksumProgress{State: protocol.ChecksumProgress_HALTED}
	case task == nil && request.EntryIndex != 0 && appliedIndex >= request.EntryIndex:
		return nil, &protocol.ChecksumProgress{State: protocol.ChecksumProgress_MISSED}
	case task == nil:
		return nil, &protocol.ChecksumProgress{State: protocol.ChecksumProgress_NOT_APPLIED, AppliedIndex: appliedIndex}
	case task.err != nil:
		return nil, &protocol.ChecksumProgress{State: protocol.ChecksumProgress_FAILED, EntryIndex: task.entryIndex, Error: task.err.Error()}
	case task.result == nil:
		return nil, &protocol.ChecksumProgress{
			State: protocol.ChecksumProgress_COMPUTING, EntryIndex: task.entryIndex, ScannedKeyCount: task.scannedKeyCount.Load(),
		}
	default:
		return task.result, &protocol.ChecksumProgress{State: protocol.ChecksumProgress_DONE, EntryIndex: task.entryIndex}
	}
}

// waitForChecksum returns the result of getChecksum once its state is DONE or MISSED, or after checksumWaitTimeout.
func (r *replica) waitForChecksum(ctx context.Context, request *protocol.GetChecksum) (*protocol.ReplicaChecksum, *protocol.ChecksumProgress) {
	for start := time.Now(); ; {
		checksum, progress := r.getChecksum(request)
		// FAILED also waits, because the check of an earlier release repeats its request without a delay.
		if checksum != nil || progress.State == protocol.ChecksumProgress_MISSED ||
			time.Since(start) > checksumWaitTimeout || wait.Sleep(ctx, checksumPollPeriod) != nil {
			return checksum, progress
		}
	}
}

// inspect lists the replicas and counts the keys outside all of them, or verifies table files.
func (s *Store) inspect(ctx context.Context, request *protocol.InspectRequest) (*protocol.InspectResponse, error) {
	if request.GetEndFileNumber() != 0 {
		return s.verifyTableFiles(ctx, request.EndFileNumber, maxVerifyDuration)
	}
	response := &protocol.InspectResponse{StoreId: s.config.Identity.StoreId}
	var owned []*protocol.Descriptor
	var iterator *pebble.Iterator
	err := s.node.RunOnApplier(func() (err error) {
		owned = s.replicas.listReserved()
		for _, r := range s.replicas.list() {
			if !r.isDestroyed {
				if !r.isLogOnly {
					owned = append(owned, r.getPartition())
				}
				response.Routes = append(response.Routes, r.getRoute())
			}
		}
		iterator, err = s.db.NewIter(&pebble.IterOptions{LowerBound: hashvector.AppendGroupPrefix(nil, hashvector.LocalGroupID+1)})
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(owned, func(a, b *protocol.Descriptor) int { return bytes.Compare(a.Start, b.Start) })
	for valid := iterator.First(); valid && ctx.Err() == nil; {
		switch {
		case len(owned) > 0 && owned[0].ContainsKey(iterator.Key()):
			valid = iterator.SeekGE(owned[0].End)
		case len(owned) > 0 && bytes.Compare(iterator.Key(), owned[0].End) >= 0:
			owned = owned[1:]
		default:
			response.UnownedKeyCount++
			valid = iterator.Next()
		}
	}
	return response, errors.Join(ctx.Err(), iterator.Close())
}
