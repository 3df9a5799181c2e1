package scan

import (
	"bytes"
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// NewSelection returns the keys and the filter of scan. It shares their memory.
func NewSelection(scan Scan) *protocol.Selection {
	table := scan.Schema.Table
	selection := &protocol.Selection{
		TableId: table.Id, TableVersion: table.Version, VectorLength: uint32(hashvector.GetVectorLength(table.Layout)),
		Start: scan.Range.Prefix, End: hashvector.GetPrefixEnd(scan.Range.Prefix),
		Lower: scan.Range.Lower, Upper: scan.Range.Upper, Filter: scan.Filter,
	}
	if scan.Span != nil {
		selection.Start, selection.End = scan.Span.Start, scan.Span.End
	}
	return selection
}

// maySelectRow reports whether selection can contain the row at key, for some values of its other columns.
func maySelectRow(schema *rowcodec.Schema, selection *protocol.Selection, key []byte) bool {
	if index := schema.FindIndex(binary.BigEndian.Uint32(selection.Lower)); index != nil && index != schema.Primary {
		return bytes.HasPrefix(key, selection.Start)
	}
	return selection.ContainsKey(key)
}

// GetScannedKey returns the key that row has in the index that selection scans.
func GetScannedKey(schema *rowcodec.Schema, selection *protocol.Selection, row Row) ([]byte, error) {
	index := schema.FindIndex(binary.BigEndian.Uint32(selection.Lower))
	if index == nil || index == schema.Primary {
		return row.Key, nil
	}
	values, err := schema.DecodeRow(nil, row.Value)
	if err != nil {
		return nil, err
	}
	key, _ := schema.AppendIndexKey(nil, index, values)
	return key, nil
}
