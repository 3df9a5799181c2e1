package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// soleVoterFile is the state of soleVoterFileName, which exists while a replica can commit without any peer.
// It shows at a later start whether peers can replace a damaged log or damaged tables.
//
// A MANIFEST that has lost its last records is a valid earlier state, which the log normally continues. Where
// it cannot, a checkpoint follows the change: a number that is flushed to the tables and then saved in the file.
//
// Invariant: undamaged tables hold at least the file's number.
type soleVoterFile struct {
	numberMu   wait.Mutex // Held during a write to Pebble, which a full disk can stall.
	lastNumber uint64     // The number in the tables, flushed or not. Guarded by numberMu.

	mu            wait.Mutex // Guards the fields below and the file.
	flushedNumber uint64
	savedNumber   uint64
	// isSaved is false without a file, and for the empty one that an upgrade creates.
	isSaved bool
}

// checkpointNumber is the record of kindCheckpoint, and the content of soleVoterFileName.
type checkpointNumber uint64

func (n checkpointNumber) encode() []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(n))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// UnmarshalVT decodes the result of encode.
func (n *checkpointNumber) UnmarshalVT(data []byte) error {
	var number checkpointNumber
	if _, err := binary.Decode(data, binary.BigEndian, &number); err != nil || !bytes.Equal(data, number.encode()) {
		return fmt.Errorf("invalid checkpoint number %x", data)
	}
	*n = number
	return nil
}

// loadSoleVoterFile precedes the checks of a start. It takes a damaged file for an empty one.
func (e *engine) loadSoleVoterFile() error {
	data, err := readFile(e.config.FS, e.getPath(soleVoterFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var number checkpointNumber
	f := &e.soleVoter
	f.isSaved = number.UnmarshalVT(data) == nil
	f.flushedNumber, f.savedNumber = uint64(number), uint64(number)
	return err
}

// checkCheckpoint fails if the tables lack the last checkpoint.
func (e *engine) checkCheckpoint() error {
	var number checkpointNumber
	var err error
	if e.db != nil {
		_, err = getRecord(e.db, storeRecordID, kindCheckpoint, &number)
	}
	f := &e.soleVoter
	f.lastNumber = uint64(number)
	if err != nil && !isDamage(err) {
		return err
	} else if f.lastNumber < f.savedNumber {
		return errors.Join(err, fmt.Errorf("the tables end before checkpoint %d, which %s names: %w", f.savedNumber, soleVoterFileName, ErrSoleCopyDamaged))
	}
	return nil
}

// flushWithCheckpoint is flush for a change of partition whose loss the log cannot repair.
func (s *Store) flushWithCheckpoint(ctx context.Context, partition *protocol.Descriptor) error {
	if !s.isSoleVoter(partition) {
		return s.flush(ctx)
	}
	f := &s.soleVoter
	f.numberMu.Lock()
	f.lastNumber++
	number := f.lastNumber
	err := s.db.Set(getRecordKey(storeRecordID, kindCheckpoint), checkpointNumber(number).encode(), pebble.NoSync)
	f.numberMu.Unlock()
	// The second flush adds another record to the MANIFEST, so that damage to the last one loses nothing.
	for count := 0; count < 2 && err == nil; count++ {
		err = s.flush(ctx)
	}
	for err == nil {
		f.mu.Lock()
		f.flushedNumber = max(f.flushedNumber, number)
		err = s.saveSoleVoterFile(nil)
		f.mu.Unlock()
		if !isDiskFullError(err) {
			break
		}
		s.diskSpace.recordFailedWrite()
		err = wait.Sleep(ctx, diskFullRetryInterval)
	}
	return err
}

// recordSoleVoter creates or removes the file.
func (s *Store) recordSoleVoter() { s.ForgetStores(nil) }

// ForgetStores makes replicas stop waiting for the given stores. One that they leave as the only
// voter then commits alone, so the file comes first.
func (s *Store) ForgetStores(storeIDs []uint64) {
	s.soleVoter.mu.Lock()
	defer s.soleVoter.mu.Unlock()
	if err := s.saveSoleVoterFile(storeIDs); err != nil && s.ctx.Err() == nil {
		s.logger.Warn("cannot record whether a partition has no other voter", "error", err)
	}
	s.node.ForgetStores(storeIDs)
}

// saveSoleVoterFile counts forgottenIDs as forgotten stores. The caller holds soleVoter.mu.
func (s *Store) saveSoleVoterFile(forgottenIDs []uint64) error {
	forgottenIDs = append(s.node.ListForgottenStores(), forgottenIDs...)
	isForgotten := func(storeID uint64) bool { return slices.Contains(forgottenIDs, storeID) }
	// A reservation ends after its replica is listed, so it is read first.
	isSoleVoter := slices.ContainsFunc(s.replicas.listReserved(), s.isSoleVoter) || slices.ContainsFunc(s.replicas.list(), func(r *replica) bool {
		return !r.stopped.Load() && r.getPartition().FindSoleVoter(isForgotten).GetStoreId() == s.config.Identity.StoreId
	})
	f, fileSystem := &s.soleVoter, s.config.FS
	switch {
	case s.ctx.Err() != nil:
		return s.ctx.Err() // A store that closes stops its replicas.
	case isSoleVoter && (!f.isSaved || f.savedNumber != f.flushedNumber):
		if err := writeFile(fileSystem, s.config.Directory, soleVoterFileName, checkpointNumber(f.flushedNumber).encode()); err != nil {
			return err
		}
		f.isSaved, f.savedNumber = true, f.flushedNumber
	case isSoleVoter, !s.hasFile(soleVoterFileName):
	case f.isSaved && slices.ContainsFunc(s.replicas.list(), func(r *replica) bool { return r.group.GetStatus().Recovering }):
		// After a start, the store has yet to learn which stores are forgotten.
	default:
		f.isSaved = false
		return errors.Join(fileSystem.Remove(s.getPath(soleVoterFileName)), osutil.SyncDirectory(fileSystem, s.config.Directory))
	}
	return nil
}
