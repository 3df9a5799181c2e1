package statemachine

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// stepsPerLookup is what the lookup of an index entry's row counts against a page's key budget.
const stepsPerLookup = 4

// pageBuilder turns the keys of a selection into a ReadResponse.
type pageBuilder struct {
	rowReader   storage.KeyReader // For rows that an index entry or a cached key refers to.
	schema      *rowcodec.Schema
	scan        *protocol.ScanRequest
	filter      []byte
	isIndex     bool
	omitsValues bool
	evaluator   expression.Evaluator
	aggregator  *pageAggregator // Nil without scan.Aggregation.
	joiner      *pageJoiner     // Nil without scan.Join.
	rowKey      []byte          // Reused buffer.
	response    *protocol.ReadResponse
}

func newPageBuilder(schema *rowcodec.Schema, selection *protocol.Selection, scan *protocol.ScanRequest) pageBuilder {
	page := pageBuilder{schema: schema, scan: scan, response: &protocol.ReadResponse{}}
	if schema != nil {
		page.filter, page.isIndex = selection.Filter, getScannedID(selection) != selection.TableId
	}
	if scan.ComputeDigest {
		page.response.Digest = &protocol.Digest{HashKey: scan.DigestHashKey}
	}
	return page
}

// scanPage reads one page of selection, which replaces scan.Selection, in storage order.
// It visits about keyBudget keys at most, and calls onKey, which may be nil, for each.
func scanPage(
	iterator *storage.Iterator, schema *rowcodec.Schema, selection *protocol.Selection, scan *protocol.ScanRequest,
	keyBudget int, onKey func(),
) (*protocol.ReadResponse, error) {
	page := newPageBuilder(schema, selection, scan)
	return page.readSelection(iterator, selection, keyBudget, onKey)
}

// readSelection is scanPage for a new pageBuilder.
func (p *pageBuilder) readSelection(
	iterator *storage.Iterator, selection *protocol.Selection, keyBudget int, onKey func(),
) (*protocol.ReadResponse, error) {
	c, err := newCursor(iterator, selection, keyBudget)
	if err != nil {
		return nil, err
	}
	p.rowReader.Source, c.onKey = iterator, onKey
	c.visitsFirstKeys = p.scan.ComputeDigest && p.scan.Selection != nil // A commit's validation has none.
	err = p.addInStorageOrder(c)
	if closeErr := errors.Join(c.close(), p.rowReader.Close()); closeErr != nil {
		return nil, closeErr
	}
	p.response.ExaminedCount = uint64(c.visitedCount)
	p.response.ValidationCost += uint64(protocol.SkippedVectorCost * c.skippedVectorCount)
	return p.response, err
}

func (p *pageBuilder) addInStorageOrder(c *cursor) (err error) {
	if p.scan.Aggregation != nil {
		schema := p.schema
		if p.joiner != nil {
			schema = p.joiner.schema
		}
		if p.aggregator, err = newPageAggregator(schema, p.scan.Aggregation); err != nil {
			return err
		}
		defer func() { p.response.Groups = p.aggregator.groups }()
	}
	for isAtMatch := c.moveToFirst(); isAtMatch; isAtMatch = c.moveToNext() {
		p.response.ValidationCost++
		row, err := p.readCurrentRow(c)
		if meter := p.evaluator.Meter; err == nil && meter != nil { // It also counts the rows.
			err = meter(len(row.Value))
		}
		if err == nil {
			err = p.addRow(row)
		}
		if err != nil {
			return err
		}
		if p.isFull() || c.isBudgetSpent() || p.joiner != nil && p.joiner.isFull(c.keyBudget) {
			// A page ends right after its last row, so that a validated read covers no more than it must.
			p.response.ResumeKey = protocol.GetNextKey(c.iterator.Key())
			return nil
		}
	}
	p.response.ResumeKey = c.getResumeKey(false)
	return nil
}

func (p *pageBuilder) isFull() bool {
	if p.aggregator != nil {
		return p.aggregator.byteCount+len(p.response.Rows) >= maxPageBytes
	}
	return len(p.response.Rows) >= maxPageBytes || p.scan.RowLimit > 0 && p.response.RowCount >= uint64(p.scan.RowLimit)
}

// needsValues reports whether the page depends on more than the scanned keys.
func (p *pageBuilder) needsValues() bool {
	return len(p.filter) > 0 || p.aggregator != nil || p.joiner != nil || p.scan.ComputeDigest || !p.scan.CountOnly && !p.omitsValues
}

// readCurrentRow is readRow for the key of c.
func (p *pageBuilder) readCurrentRow(c *cursor) (protocol.PackedRow, error) {
	value, err := c.iterator.GetValue()
	if err != nil {
		return protocol.PackedRow{}, err
	}
	if p.isIndex {
		c.keyBudget -= stepsPerLookup
	}
	return p.readRow(c.iterator.Key(), value)
}

// locateRow returns the keys of the row of a scanned key. value is read only for an index
// entry. The result is valid until the next call.
func (p *pageBuilder) locateRow(key, value []byte) protocol.PackedRow {
	if !p.isIndex {
		return protocol.PackedRow{Key: key}
	}
	p.rowKey = p.schema.AppendRowKey(p.rowKey[:0], key, value)
	return protocol.PackedRow{Key: p.rowKey, IndexKey: key}
}

// readRow is locateRow with the row's value, if the page needs it. value may be nil for a primary key.
func (p *pageBuilder) readRow(key, value []byte) (row protocol.PackedRow, err error) {
	if row = p.locateRow(key, value); !p.isIndex {
		row.Value = value
	}
	if row.Value == nil && p.needsValues() {
		row.Value, err = p.seekRow(row.Key)
	}
	return row, err
}

func (p *pageBuilder) seekRow(key []byte) ([]byte, error) {
	value, err := p.rowReader.GetValue(key)
	if value == nil && err == nil {
		err = newInvalidRequest("an index refers to the missing row %x", key)
	}
	return value, err
}

func (p *pageBuilder) matchRow(value []byte) (bool, error) {
	return p.evaluator.Match(p.schema, p.filter, value)
}

// addRow adds row if it matches the filter.
func (p *pageBuilder) addRow(row protocol.PackedRow) error {
	isMatch, err := p.matchRow(row.Value)
	if isMatch && p.joiner != nil {
		return p.joiner.addRow(p, row)
	} else if isMatch {
		p.addMatchingRow(row)
		if p.aggregator != nil && err == nil {
			return p.aggregator.addRow(row.Value)
		}
	}
	return err
}

func (p *pageBuilder) addMatchingRow(row protocol.PackedRow) {
	p.response.RowCount++
	if p.scan.ComputeDigest {
		p.response.Digest.AddRow(row.Key, row.Value)
	}
	if p.scan.CountOnly {
		return
	}
	if p.omitsValues {
		row.Value = nil
	}
	p.response.Rows = protocol.AppendPackedRow(p.response.Rows, row)
}
