package bench

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// dataState describes the rows that one shard has in the database between two runs.
type dataState struct {
	Format   rowFormat
	Shard    Shard
	HasIndex bool
	// IssuedCounts[seller] orders exist as they were placed, except those in Changed.
	IssuedCounts []uint32
	Changed      map[history.Key]history.InitialState
	LastToken    uint32
}

// loadState adopts the data that Config.StatePath describes, if that file exists.
func (r *Run) loadState() error {
	encoded, err := os.ReadFile(r.config.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	state, w := &dataState{}, &r.config.Workload
	switch err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(state); {
	case err != nil:
		return fmt.Errorf("not a state file: %w", err)
	case state.Shard != r.config.Shard || len(state.IssuedCounts) != w.SellerCount+1:
		return fmt.Errorf("its data needs --shard %s and --sellers %d", &state.Shard, len(state.IssuedCounts)-1)
	}
	w.NoteBytes, w.MaxNoteBytes = state.Format.NoteBytes, state.Format.MaxNoteBytes
	w.WithoutItems, w.RandomIDs = state.Format.WithoutItems, state.Format.RandomIDs
	if w.NeedsIndex() && !state.HasIndex {
		return errors.New("its data has no secondary index; load it again with --list-index-share above 0")
	}
	r.loaded, r.dataset = state, newDataset(state.Format, state.Shard)
	r.generator.setPreloadCounts(state.IssuedCounts)
	r.generator.lastToken = state.LastToken
	return nil
}

// removeState keeps an interrupted run from leaving a file that no longer describes the data.
func (r *Run) removeState() error {
	if r.config.StatePath == "" {
		return nil
	}
	return os.Remove(r.config.StatePath)
}

// saveState describes the data after the preload, or as the final scan found it.
func (r *Run) saveState() error {
	if r.config.StatePath == "" {
		return nil
	}
	state := dataState{
		Format: r.dataset.rowFormat, Shard: r.config.Shard, LastToken: r.generator.lastToken,
		HasIndex: r.config.Workload.NeedsIndex() || r.loaded != nil && r.loaded.HasIndex,
		Changed:  make(map[history.Key]history.InitialState),
	}
	for seller := range r.generator.sellers {
		state.IssuedCounts = append(state.IssuedCounts, r.generator.sellers[seller].issuedCount.Load())
	}
	for seller, orders := range r.scanned.Scan {
		for sequence, order := range orders[:state.IssuedCounts[seller]] {
			key := history.Key{Seller: uint32(seller), Sequence: uint32(sequence)}
			if order.RowCount == 0 {
				state.Changed[key] = history.InitialState{Version: history.Absent}
			} else if order.Version > 0 {
				state.Changed[key] = history.InitialState{Version: order.Version, Token: order.Token, AmendCount: order.AmendCount}
			}
		}
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(state); err != nil {
		return err
	}
	return os.WriteFile(r.config.StatePath, encoded.Bytes(), 0o644)
}
