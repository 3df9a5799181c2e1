package statemachine

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

// pageBuilder turns the keys of a selection into a ReadResponse.
type pageBuilder struct {
	lookup    *pebble.Iterator // For rows that an index entry refers to.
	schema    *rowcodec.Schema
	scan      *protocol.ScanRequest
	filter    []byte
	isIndex   bool
	evaluator expression.Evaluator
	rowKey    []byte // Reused buffer.
	response  *protocol.ReadResponse
	onKey     func() // May be nil.
}

// scanPage reads one page of selection, which replaces scan.Selection, and
// visits about keyBudget keys at most. It calls onKey, which may be nil, for each.
func scanPage(iterator *pebble.Iterator, schema *rowcodec.Schema, selection *protocol.Selection, scan *protocol.ScanRequest, newest newestPlan, keyBudget int, onKey func()) (*protocol.ReadResponse, error) {
	isOrdered := scan.Order != protocol.ScanOrder_ORDER_STORAGE
	if isOrdered && (schema == nil || scan.CountOnly) {
		return nil, newInvalidRequest("%v requires a table and rows", scan.Order)
	}
	page := &pageBuilder{
		lookup: iterator, schema: schema, scan: scan, filter: selection.Filter, onKey: onKey,
		isIndex: schema != nil && getScannedID(selection) != selection.TableId,
	}
	if newest.keys != nil {
		page.resetResponse()
		if isComplete, err := page.addListedKeys(selection, newest.keys); isComplete || err != nil {
			return page.response, err
		}
	}
	page.resetResponse()
	c, err := newCursor(iterator, selection, keyBudget)
	if err != nil {
		return nil, err
	}
	c.onKey = onKey
	if isOrdered {
		var first []candidate
		first, err = page.addInSuffixOrder(c)
		// A listed key costs about as much as a seek.
		if err == nil && newest.cache != nil && c.resumeKey == nil && len(first) == int(scan.RowLimit) && c.seekCount > len(first) {
			newest.recordScan(selection, first)
		}
	} else {
		err = page.addInStorageOrder(c)
	}
	if closeErr := c.close(); closeErr != nil {
		return nil, closeErr
	}
	page.response.ExaminedCount = uint64(c.visitedCount)
	return page.response, err
}

func (p *pageBuilder) resetResponse() {
	if p.response = (&protocol.ReadResponse{}); p.scan.ComputeDigest {
		p.response.Digest = &protocol.Digest{}
	}
}

func (p *pageBuilder) addInStorageOrder(c *cursor) error {
	isAtMatch := c.moveToFirst()
	for ; isAtMatch; isAtMatch = c.moveToNext() {
		value, err := getValue(c.iterator)
		if err != nil {
			return err
		}
		if err := p.addEntry(c.iterator.Key(), value); err != nil {
			return err
		}
		if p.isIndex {
			c.keyBudget -= 4 // The lookup of the row costs a seek.
		}
		if p.isFull() || c.isBudgetSpent() {
			// A page ends right after its last row, so that a validated read covers no more than it must.
			p.response.ResumeKey = protocol.GetNextKey(bytes.Clone(c.iterator.Key()))
			return nil
		}
	}
	p.response.ResumeKey = c.getResumeKey(false)
	return nil
}

func (p *pageBuilder) isFull() bool {
	return len(p.response.Rows) >= maxPageBytes || p.scan.RowLimit > 0 && p.response.RowCount >= uint64(p.scan.RowLimit)
}

// addEntry adds the row of one key of the selection, if it matches the filter.
func (p *pageBuilder) addEntry(key, value []byte) (err error) {
	if p.isIndex && p.scan.CountOnly && !p.scan.ComputeDigest && len(p.filter) == 0 {
		p.response.RowCount++
		return nil
	}
	row := protocol.PackedRow{Key: key, Value: value}
	if p.isIndex {
		p.rowKey = p.schema.AppendRowKey(p.rowKey[:0], key, value)
		row = protocol.PackedRow{Key: p.rowKey, IndexKey: key}
		if row.Value, err = seekValue(p.lookup, p.rowKey); err != nil {
			return err
		}
		if row.Value == nil {
			return newInvalidRequest("index entry %x refers to the missing row %x", key, p.rowKey)
		}
	}
	if len(p.filter) > 0 && p.schema != nil {
		if matches, err := p.evaluator.Match(p.schema, p.filter, row.Value); err != nil || !matches {
			return err
		}
	}
	p.response.RowCount++
	if p.scan.ComputeDigest {
		p.response.Digest.AddRow(row.Key, row.Value)
	}
	if !p.scan.CountOnly {
		p.response.Rows = protocol.AppendPackedRow(p.response.Rows, row)
	}
	return nil
}

// addKey is addEntry for a key whose value is not at hand.
func (p *pageBuilder) addKey(key []byte) error {
	value, err := seekValue(p.lookup, key)
	if err != nil {
		return err
	}
	if value == nil {
		return fmt.Errorf("key %x disappeared from a consistent view of the database", key)
	}
	return p.addEntry(key, bytes.Clone(value))
}
