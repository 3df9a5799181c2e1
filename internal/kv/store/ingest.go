package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// A replica links the table files of an entry into Pebble if it can. After any failure it
// writes their keys instead, so a full disk or a stalled flush affects an ingest like any other write.
//
// Invariant: a linked file is durable at once, so every earlier entry of the replica that is not an
// ingest is flushed first. Otherwise its replay would see later keys, and the page of a backfill or a
// purge would end elsewhere than on the other replicas. Replaying an ingest rewrites the same keys,
// and no later write of them can be durable without it.

// stagingTimeout bounds the wait for that flush and for the compaction of level 0.
const stagingTimeout = 10 * time.Second

// maxLinkSublevels keeps overlapping files from stopping the store's writes.
const maxLinkSublevels = 12

// proposeIngest reads the whole file, so it follows the admission, on a goroutine of its own.
func (w *write) proposeIngest() {
	release, task := w.store.acquireCopySlot(), w.store.cpu.NewTask(cpushare.Interactive)
	err := statemachine.ValidateIngest(w.replica.getPartition().Layout, &w.request, func() { task.CountSteps(1) })
	if release(); err != nil {
		w.finish(&protocol.WriteResponse{Failure: newInvalidFailure(err)})
	} else {
		w.propose()
	}
}

// allowsLinking reports whether the requests of an entry are all ingests that put keys, of which one allows it.
func allowsLinking(requests []*protocol.WriteRequest) bool {
	return !slices.ContainsFunc(requests, func(request *protocol.WriteRequest) bool {
		return request.GetIngest() == nil || request.GetIngest().DeletesKeys
	}) &&
		slices.ContainsFunc(requests, func(request *protocol.WriteRequest) bool { return request.GetIngest().AllowsLinking })
}

// stageFiles writes the file of each request of the next entry, and returns their paths, or
// nil if the replica will write their keys. It holds no lock while it waits for the disk.
func (r *replica) stageFiles(requests []*protocol.WriteRequest) (paths []string) {
	s := r.store
	if !allowsLinking(requests) || s.diskFull.Load() || r.stopped.Load() {
		return nil
	}
	r.mu.RLock()
	isRecording := r.machine.GetRecording().GetIsRecording()
	r.mu.RUnlock()
	if isRecording {
		return nil
	}
	s.workers.BeginDiskRead() // Other partitions get another worker.
	defer s.workers.EndDiskRead()
	ctx, cancel := context.WithTimeout(s.ctx, stagingTimeout)
	defer cancel()
	err := s.waitForSublevelsBelow(ctx, maxLinkSublevels)
	if err == nil && !r.isLinkSafe {
		err = s.flush(ctx)
		r.isLinkSafe = err == nil
	}
	for index := 0; index < len(requests) && err == nil; index++ {
		paths = append(paths, s.config.newSpoolPath())
		err = writeSyncedFile(s.config.FS, paths[index], requests[index].GetIngest().File)
	}
	if err != nil {
		s.logger.Warn("cannot stage a table file; writing its keys instead", "partition", r.id, "error", err)
		s.removeFiles(paths)
		return nil
	}
	return paths
}

func writeSyncedFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	const pieceBytes = 256 << 10
	for piece := []byte(nil); len(data) > 0 && err == nil; data = data[len(piece):] {
		piece = append(piece[:0], data[:min(len(data), pieceBytes)]...) // A vfs.File may modify its argument.
		_, err = file.Write(piece)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// linkFiles adds the staged files to Pebble if Apply will accept all of their requests, and reports
// whether it has added them all. The caller holds applyMu, so the replica's state is stable.
func (r *replica) linkFiles(requests []*protocol.WriteRequest, paths []string) bool {
	// The leader may propose a request before it applies a split or a drop, which is rare.
	if len(paths) == 0 || slices.ContainsFunc(requests[:len(paths)], func(request *protocol.WriteRequest) bool {
		return r.checkServing(request.Key) != nil || !r.machine.MayLinkFile(r.getPartition(), request)
	}) {
		return false
	}
	r.store.workers.BeginDiskRead()
	defer r.store.workers.EndDiskRead()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.machine.DiscardCaches()
	}()
	for _, path := range paths {
		// The files of one entry may overlap, which one call of Ingest refuses.
		if err := r.store.db.Ingest(r.store.ctx, []string{path}); err != nil {
			r.store.logger.Warn("cannot link a table file; writing its keys instead", "partition", r.id, "error", err)
			return false
		}
	}
	r.store.metrics.linkedFileCount.Add(uint64(len(paths)))
	return true
}
