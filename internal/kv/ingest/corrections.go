package ingest

import (
	"bytes"
	"context"

	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// The first byte of a sorted value.
const (
	deleteTag byte = iota
	putTag
)

// Corrections bring tables that are being loaded from one state of their input to a later one. Each key gets its
// last change, without a read. So it does not matter which keys of the earlier state were saved, and Apply can be
// repeated with the same or with further changes. See journal/import-copy.md. It is not safe for concurrent use.
type Corrections struct {
	loader  *Loader
	sorter  *spill.Sorter
	encoder *rowEncoder
	buffer  []byte
}

// NewCorrections returns an empty set. The caller must call Close.
func (l *Loader) NewCorrections() *Corrections {
	sorter := spill.NewSorter(spill.Options{Directory: l.config.SpillDirectory}, l.config.MemoryBytes)
	return &Corrections{loader: l, sorter: sorter, encoder: l.newRowEncoder()}
}

// AddChange records the next change of a row. before is nil for an insert, and after for a delete.
func (c *Corrections) AddChange(schema *rowcodec.Schema, before, after []byte) (err error) {
	if before != nil {
		err = c.encoder.encodeRow(schema, before, func(_ *rowcodec.Schema, key, _ []byte) error {
			return c.sorter.Add(key, []byte{deleteTag})
		})
	}
	if err != nil || after == nil {
		return err
	}
	return c.encoder.encodeRow(schema, after, func(_ *rowcodec.Schema, key, value []byte) error {
		c.buffer = append(append(c.buffer[:0], putTag), value...)
		return c.sorter.Add(key, c.buffer)
	})
}

// Apply returns once the changes are saved. Only Close may follow.
func (c *Corrections) Apply(ctx context.Context) error {
	s := c.loader.newSender(ctx)
	builders := [...]*fileBuilder{
		deleteTag: {sender: s, send: s.startRequest, deletesKeys: true},
		putTag:    {sender: s, send: s.startRequest},
	}
	var lastKey, lastValue []byte
	addLastChange := func() error {
		if lastKey == nil {
			return nil
		}
		return builders[lastValue[0]].add(lastKey, lastValue[1:])
	}
	err := c.sorter.Visit(ctx, func(key, value []byte) (err error) {
		if !bytes.Equal(key, lastKey) {
			err = addLastChange()
		}
		lastKey, lastValue = append(lastKey[:0], key...), append(lastValue[:0], value...)
		return err
	})
	if err == nil {
		err = addLastChange()
	}
	return s.finish(builders[putTag].finish(builders[deleteTag].finish(err)))
}

// Close deletes the temporary files.
func (c *Corrections) Close() error { return c.sorter.Close() }
