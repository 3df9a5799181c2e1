package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// errTablesMissing reports a directory without a database, which is normal at the first start.
var errTablesMissing = errors.New("the tables are missing")

// openFiles opens the restart marker, the Raft log and the tables.
//
// Invariant: the tables are opened for writing only after they have been compared with the log. Pebble
// then deletes the files that its MANIFEST does not name, which may be the only copy of a partition.
func (s *Store) openFiles() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	if err := errors.Join(s.finishSalvage(), s.loadSoleVoterFile()); err != nil {
		return err
	}
	if err := osutil.MakePrivateDirectory(fileSystem, s.getPath(tablesDirectoryName)); err != nil {
		return err
	}
	// Pebble goes first because it locks the directory.
	damage := s.openTablesReadOnly()
	if damage != nil && !isDamage(damage) {
		if !s.isBadSector(damage) {
			return damage
		}
		damage = newDamage("%v", damage)
	}
	spool := s.getPath(spoolDirectoryName)
	if err := errors.Join(s.diskSpace.releaseBallasts(), fileSystem.RemoveAll(spool)); err != nil {
		return errors.Join(err, s.closeTables())
	}
	s.openMarker()
	if err := s.openLog(); err != nil {
		return errors.Join(err, s.marker.Close(), s.closeTables())
	}
	err := s.openTables(damage)
	if err == nil {
		err = errors.Join(s.beginIncarnation(), fileSystem.MkdirAll(spool, 0o700), osutil.SyncDirectory(fileSystem, directory))
	}
	if err != nil {
		return errors.Join(err, s.closeFiles())
	}
	return nil
}

func (s *Store) closeFiles() error {
	return errors.Join(s.log.Close(), s.marker.Close(), s.closeTables())
}

// closeTables leaves s.db set, for the handlers that outlive the store.
func (s *Store) closeTables() error {
	if s.db == nil {
		return nil
	}
	// The Raft log holds whatever the tables could not save.
	if err := s.db.Close(); !isDiskFullError(err) {
		return err
	}
	return nil
}

// openTablesReadOnly returns the damage that it finds. It sets s.db if any of the tables may be readable.
func (s *Store) openTablesReadOnly() error {
	fileSystem, directory := s.config.FS, s.getPath(tablesDirectoryName)
	options := &pebble.Options{
		FS: fileSystem, ReadOnly: true, Logger: pebbleLogger{s},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read fails.
	}
	db, openErr := pebble.Open(directory, options)
	hasUnreadableOptions := isOptionsFile(fileSystem.PathBase(findUnreadableFile(openErr)))
	if _, isSystemError := errors.AsType[syscall.Errno](openErr); isSystemError && !isDamage(openErr) && !hasUnreadableOptions {
		return openErr
	}
	if openErr != nil {
		options.FS, options.DisableConsistencyCheck = withoutOptionsFS{fileSystem}, true
		var err error
		if hasForeignMerger(fileSystem, directory) {
			return newIncompatibleTablesError(directory, openErr)
		} else if db, err = pebble.Open(directory, options); err != nil {
			return explainOpenError(fileSystem, directory, err)
		}
		// The MANIFEST has checksums and is accepted, so an OPTIONS file or the size of a table file contradicts it.
		openErr = newDamage("%v", openErr)
	}
	if err := checkManifest(db, fileSystem, directory); err != nil {
		return errors.Join(err, db.Close())
	}
	s.db = db
	return openErr
}

// withoutOptionsFS hides Pebble's OPTIONS files, which reading the tables does not need.
type withoutOptionsFS struct{ vfs.FS }

func (f withoutOptionsFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, isOptionsFile), err
}

func isOptionsFile(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// openTables replaces the read-only s.db with a writable one. It first salvages damaged tables.
func (s *Store) openTables(damage error) (err error) {
	if errors.Is(damage, errTablesMissing) && !s.hasFile(soleVoterFileName) {
		damage = nil // The replicas of the remaining logs, if any, are copied from their peers.
	} else if damage == nil {
		damage = s.findDamage()
	}
	if err = cmp.Or(s.checkCheckpoint(), s.checkLogsOfEmptyTables(), damage); isDamage(err) && !errors.Is(err, ErrSoleCopyDamaged) {
		err = s.salvageTables(damage)
	}
	err, s.db = errors.Join(err, s.closeTables()), nil
	if err != nil {
		return err
	}
	if err := s.finishSalvage(); err != nil {
		return err
	}
	options := s.buildPebbleOptions()
	if s.config.KeepsSpareFiles {
		limitFileSizes(options)
	}
	if s.db, err = openPebble(s.getPath(tablesDirectoryName), options); err != nil {
		s.markIfCorrupt(err)
		return err
	}
	s.isOpen.Store(true)
	s.writerOptions = options.MakeWriterOptions(len(options.Levels)-1, s.db.TableFormat())
	s.writerOptions.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{s.newCollector} // A copy paces itself.
	if s.config.AllocatesMemTables {
		return allocateMemTables(s.db, options.MemTableSize)
	}
	return nil
}

// openPebble is pebble.Open that also returns the errors that Pebble treats as fatal, such as a full disk
// for its MANIFEST. After such an error the directory stays locked until the process ends.
func openPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	logger := openingLogger{options.Logger, make(chan error), make(chan struct{})}
	defer close(logger.hasReturned)
	options.Logger = logger
	var db *pebble.DB
	openErrors := make(chan error, 1)
	go func() {
		var err error
		db, err = pebble.Open(directory, options)
		openErrors <- err
	}()
	select {
	case err := <-openErrors:
		return db, err
	case err := <-logger.fatalErrors:
		return nil, err
	}
}

// openingLogger passes a fatal error to openPebble until that has returned.
type openingLogger struct {
	pebble.Logger
	fatalErrors chan error
	hasReturned chan struct{}
}

func (l openingLogger) Fatalf(format string, arguments ...any) {
	select {
	case l.fatalErrors <- fmt.Errorf(format, arguments...):
		select {} // Like pebbleLogger.Fatalf, it must not return.
	case <-l.hasReturned:
		l.Logger.Fatalf(format, arguments...)
	}
}

// findDamage fails if an earlier process has found a corrupt or unreadable file, or the tables have lost a flush.
func (s *Store) findDamage() error {
	if _, err := s.config.FS.Stat(s.getPath(corruptionFileName)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, newDamage("an earlier process has found a corrupt table file"))
	}
	if err := s.rereadMarkedTables(); err != nil {
		return err
	}
	isRebuilding := s.hasQuarantinedFiles() && !s.mayHaveLostSoleVoter()
	for _, partitionID := range s.log.ListGroups() {
		var applied protocol.AppliedState
		hasReplica, err := getRecord(s.db, partitionID, kindApplied, &applied)
		if err == nil && hasReplica {
			err = s.checkLogStart(partitionID, applied.Index)
		} else if err == nil && !isRebuilding {
			err = s.checkOrphanLog(partitionID)
		}
		if err != nil {
			return err
		}
	}
	return s.visitSoleVoters(func(partition *protocol.Descriptor) error {
		var applied protocol.AppliedState
		if _, err := getRecord(s.db, partition.PartitionId, kindApplied, &applied); err != nil {
			return err
		}
		return s.checkSoleCopy(partition, &applied)
	})
}

// checkLogsOfEmptyTables fails if the tables of a sole voter show no replica although a log has writes.
// No split can then explain that log. An earlier release served before its first checkpoint: the
// controller repeats that creation, and the replica then replays the whole log.
func (s *Store) checkLogsOfEmptyTables() error {
	if s.db == nil || !s.mayHaveLostSoleVoter() {
		return nil
	}
	for _, partitionID := range s.log.ListGroups() {
		stored, _ := s.log.GetState(partitionID)
		isDestroyed, err := getRecord(s.db, partitionID, kindTombstone, &protocol.Descriptor{})
		isFirstCreation := s.soleVoter.isSaved && s.soleVoter.savedNumber == 0 && stored.BaseIndex == initialIndex
		if err == nil && !isDestroyed && !isFirstCreation && stored.LastIndex > initialIndex+1 {
			return fmt.Errorf("the tables show no replica, and the log of partition %d ends at entry %d: %w", partitionID, stored.LastIndex, ErrSoleCopyDamaged)
		}
	}
	return nil
}

// checkLogStart fails if the log of partitionID starts after appliedIndex. A log is truncated only up to a flushed entry.
func (s *Store) checkLogStart(partitionID, appliedIndex uint64) error {
	if stored, _ := s.log.GetState(partitionID); stored.BaseIndex > appliedIndex {
		return newDamage("the tables of partition %d end at entry %d and its log starts after entry %d", partitionID, appliedIndex, stored.BaseIndex)
	}
	return nil
}

// checkOrphanLog fails if a log without a replica belongs to neither a destroyed nor a new one.
func (s *Store) checkOrphanLog(partitionID uint64) error {
	if isDestroyed, err := getRecord(s.db, partitionID, kindTombstone, &protocol.Descriptor{}); err != nil || isDestroyed {
		return err
	}
	return s.checkLogStart(partitionID, initialIndex)
}
