package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// maxChecksumTasks is how many results a replica keeps.
	maxChecksumTasks    = 4
	checksumWaitTimeout = time.Second
	checksumPollPeriod  = 10 * time.Millisecond
)

// checksumTask is guarded by replica.mu.
type checksumTask struct {
	id     uint64
	result *protocol.ReplicaChecksum // Nil until it is computed.
}

// startChecksum computes the checksum of the state just applied, in the background.
func (r *replica) startChecksum(checksumID uint64) {
	if r.findChecksum(checksumID) != nil {
		return // The request was repeated; every replica answers for its first entry.
	}
	opened, task := r.openViewLocked(), &checksumTask{id: checksumID}
	r.mu.Lock()
	r.checksums = append(r.checksums[max(0, len(r.checksums)+1-maxChecksumTasks):], task)
	r.mu.Unlock()
	isStarted := r.store.spawn(func() {
		result, err := r.store.computeChecksum(r.store.ctx, opened)
		if errors.Join(err, opened.snapshot.Close()) == nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			task.result = result
		}
	})
	if !isStarted {
		_ = opened.snapshot.Close() // Only releases references.
	}
}

func (s *Store) computeChecksum(ctx context.Context, v view) (*protocol.ReplicaChecksum, error) {
	result, hasher, portableHasher := &protocol.ReplicaChecksum{}, xxh3.New(), xxh3.New()
	var record []byte
	hashPair := func(hasher *xxh3.Hasher, key, value []byte) {
		record = append(binary.AppendUvarint(record[:0], uint64(len(key))), key...)
		record = append(binary.AppendUvarint(record, uint64(len(value))), value...)
		_, _ = hasher.Write(record) // Never fails.
	}
	for _, span := range getReplicatedSpans(v.state.Partition) {
		result.KeyCount, result.SizeBytes = 0, 0 // Only the last span, the rows, is counted.
		err := s.scanSpan(ctx, v.snapshot, span, func(key, value []byte) bool {
			hashPair(hasher, key, value)
			hashPair(portableHasher, key, statemachine.GetPortableValue(key, value))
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

// findChecksum returns a copy of the task with checksumID, or nil.
func (r *replica) findChecksum(checksumID uint64) *checksumTask {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if index := slices.IndexFunc(r.checksums, func(task *checksumTask) bool { return task.id == checksumID }); index >= 0 {
		return new(*r.checksums[index])
	}
	return nil
}

func (r *replica) waitForChecksum(ctx context.Context, checksumID uint64) *protocol.ReplicaChecksum {
	for start := time.Now(); ; {
		if task := r.findChecksum(checksumID); task != nil && task.result != nil {
			return task.result
		}
		if time.Since(start) > checksumWaitTimeout || wait.Sleep(ctx, checksumPollPeriod) != nil {
			return nil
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
				owned = append(owned, r.getPartition())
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
