package store

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const maxBootCount = 64

// bootHistory shows the change feed whether the disk has gone back behind a protocol.DiskMark. Its file exists once a collector has asked.
//
// Invariant: the file has the current boot before a mark names it. So a disk from before that boot lacks
// the boot, and one from during it had a lower record number at a later start.
type bootHistory struct {
	history protocol.BootHistory // Immutable after recordBoot.
	mu      wait.Mutex           // Guards isSaved.
	isSaved bool
}

// recordBoot takes a damaged file for an empty one, which reports a rollback.
func (s *Store) recordBoot() {
	h := &s.changeRecords.boots
	data, err := readFile(s.config.FS, s.getPath(bootHistoryFileName))
	if h.mu = wait.NewMutex(); h.history.UnmarshalVT(data) != nil {
		h.history.Reset()
	}
	current := &protocol.DiskMark{BootId: s.node.GetBootID(), RecordNumber: s.log.GetRecoveredRecordNumber()}
	if h.history.Boots = append(h.history.Boots[max(len(h.history.Boots)+1-maxBootCount, 0):], current); err == nil {
		s.saveBootHistory()
	}
}

// saveBootHistory fails on a full disk, and the next request repeats it.
func (s *Store) saveBootHistory() {
	if h := &s.changeRecords.boots; !h.isSaved {
		data, err := h.history.MarshalVT()
		h.isSaved = err == nil && writeFile(s.config.FS, s.config.Directory, bootHistoryFileName, data) == nil
	}
}

// renewDiskMark returns the mark that replaces previous, which may be nil.
func (s *Store) renewDiskMark(previous *protocol.DiskMark) *protocol.DiskMark {
	h := &s.changeRecords.boots
	h.mu.Lock()
	defer h.mu.Unlock()
	mark := &protocol.DiskMark{StoreId: s.config.Identity.StoreId, RecordNumber: s.log.GetSyncedRecordNumber()}
	if s.saveBootHistory(); h.isSaved {
		mark.BootId = s.node.GetBootID()
	}
	mark.IsRolledBack = h.history.LacksMark(previous)
	mark.IsRecovering = (mark.IsRolledBack || previous.GetIsRolledBack()) && len(s.node.ListIncompleteLogs()) > 0
	return mark
}
