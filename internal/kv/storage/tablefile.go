package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// TableBlockBytes is a trade-off: a cold point read decompresses one whole block, while copies, compactions and the indexes
	// pay for each block. See journal/table-layout.md.
	TableBlockBytes = 16 << 10
	// bloomBitsPerKey gives about 1% false positives.
	bloomBitsPerKey = 10
)

// SetTableFormat sets the options that decide the contents of a table file. Log entries hold such
// files, so a format that the previous release cannot read needs a new cluster version.
func SetTableFormat(options *pebble.Options) {
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	for index := range options.Levels {
		options.Levels[index].BlockSize = TableBlockBytes
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	}
}

var getTableOptions = sync.OnceValue(func() *pebble.Options {
	options := &pebble.Options{}
	SetTableFormat(options)
	options.EnsureDefaults()
	return options
})

// TableWriter builds a table file in memory.
type TableWriter struct {
	writer *sstable.Writer
	output objstorage.MemObj
}

// NewTableWriter returns a TableWriter whose blocks collector summarizes. The caller must call Finish.
func NewTableWriter(collector pebble.BlockPropertyCollector) *TableWriter {
	options, w := getTableOptions(), &TableWriter{}
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
	writerOptions.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector { return collector }}
	w.writer = sstable.NewWriter(&w.output, writerOptions)
	return w
}

// Add copies a key, which must be above the previous one, and its value.
func (w *TableWriter) Add(key, value []byte) error { return w.writer.Set(key, value) }

// Finish returns the file.
func (w *TableWriter) Finish() ([]byte, error) {
	err := w.writer.Close()
	return w.output.Data(), err
}

// VisitTableFile calls visit, which must not retain its arguments, for each key of file. It returns
// an error for a damaged file, and for one with anything that a TableWriter does not write.
func VisitTableFile(file []byte, visit func(key, value []byte) error) error {
	options := getTableOptions()
	reader, err := sstable.NewMemReader(file, options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer reader.Close()
	format, err := reader.TableFormat()
	if err != nil {
		return err
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return err
	}
	if format != options.FormatMajorVersion.MaxTableFormat() || properties.NumRangeDeletions+properties.NumRangeKeys() > 0 {
		return fmt.Errorf("the table file has format %v and %d ranges, expected %v and none",
			format, properties.NumRangeDeletions+properties.NumRangeKeys(), options.FormatMajorVersion.MaxTableFormat())
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	var previous, value []byte
	for pair := iterator.First(); pair != nil && err == nil; pair = iterator.Next() {
		key := pair.K.UserKey
		if pair.Kind() != pebble.InternalKeyKindSet || pair.SeqNum() != 0 || bytes.Compare(key, previous) <= 0 {
			err = fmt.Errorf("key %v of the table file is not an ascending SET without a sequence number", pair.K)
		} else if value, _, err = pair.Value(nil); err == nil {
			previous, err = append(previous[:0], key...), visit(key, value)
		}
	}
	return errors.Join(err, iterator.Close())
}
