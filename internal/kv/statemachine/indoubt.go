package statemachine

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// FindRecords returns the outcomes that the State proves for the transactions with ids in isRequested.
func (s *State) FindRecords(isRequested map[string]bool) (records []*protocol.TransactionRecord) {
	for id, record := range s.records {
		if isRequested[id] {
			records = append(records, &protocol.TransactionRecord{
				Transaction: record.Transaction, Committed: record.Committed, CommitTimestamp: record.CommitTimestamp,
			})
		}
	}
	return records
}

// checkDiscardedKeys refuses an abort that a merge has extended beyond step.PreparedSpans, if it has any.
func (s *State) checkDiscardedKeys(step *protocol.TransactionStep) error {
	if len(step.PreparedSpans) == 0 {
		return nil
	}
	if index, found := s.findFragment(step.Transaction.Id); found {
		for _, write := range s.prepared[index].Writes {
			if !slices.ContainsFunc(step.PreparedSpans, func(span *protocol.KeySpan) bool {
				return bytes.Compare(span.Start, write.Key) <= 0 && bytes.Compare(write.Key, span.End) < 0
			}) {
				return newRefusal(protocol.FailureCode_CONFLICT, "prepared key %x is outside the spans of the abort; not applied", write.Key)
			}
		}
	}
	return nil
}

// preparedPlan is a PreparedQuery for the rows of one fragment.
type preparedPlan struct {
	ExportPlan
	fragment *protocol.PreparedFragment
}

// planPreparedQuery returns a plan or a response.
func (s *State) planPreparedQuery(partition *protocol.Descriptor, query *protocol.PreparedQuery) (*preparedPlan, *protocol.ReadResponse) {
	response := &protocol.ReadResponse{ResumeKey: partition.End}
	if len(query.TransactionId) == 0 {
		for _, fragment := range s.prepared {
			response.PreparedTransactions = append(response.PreparedTransactions, fragment.Transaction)
		}
	} else if index, found := s.findFragment(query.TransactionId); found {
		return &preparedPlan{ExportPlan: s.PlanExport(partition), fragment: s.prepared[index]}, nil
	}
	return nil, response
}

// describeWrites omits the entries of local indexes, which follow from the rows.
func (p *preparedPlan) describeWrites(iterator *storage.Iterator) (_ *protocol.ReadResponse, err error) {
	fragment := p.fragment
	if p.abridged[fragment] > 0 {
		prefix, _ := GetMetadataSpan(p.partition.PartitionId)
		cloneIterator := func(span storage.Span) (*storage.Iterator, error) { return iterator.Clone(span) }
		if fragment, err = decodeFragmentParts(cloneIterator, prefix, fragment); err != nil {
			return nil, err
		}
	}
	response := &protocol.ReadResponse{ResumeKey: p.partition.End}
	for _, write := range fragment.Writes {
		id, _ := rowcodec.GetIndexID(p.partition.Layout, write.Key)
		schema := p.tables[id].schema
		if schema == nil {
			continue
		}
		operation, row := "write", write.Value
		if write.Increment != nil {
			operation = "increment"
		} else if write.Deleted {
			operation = "delete"
			if row, err = iterator.SeekValue(write.Key); err != nil {
				return nil, err
			} else if row == nil {
				continue // The transaction has also inserted it.
			}
		}
		object := "row of " + schema.Table.FormatName()
		if schema.Table.HoldsIndexEntries {
			object = "entry of global index " + schema.Table.FormatName()
		}
		response.PreparedWrites = append(response.PreparedWrites, fmt.Sprintf("%s %s (%s)", operation, object, formatPrimaryKey(schema, write.Key, row)))
	}
	return response, nil
}

// formatPrimaryKey returns text such as `id=7, code="a"`, or key in hexadecimal if row is malformed.
func formatPrimaryKey(schema *rowcodec.Schema, key, row []byte) string {
	var parts []string
	for _, columnIndex := range schema.Primary.Columns {
		value, err := schema.DecodeColumn(row, columnIndex)
		if err != nil {
			return fmt.Sprintf("key %x", key)
		}
		format := "%s=%q"
		if value.Kind() == rowcodec.KindBytes {
			format = "%s=0x%x"
		} else if value.Kind().IsNumber() {
			format = "%s=%s"
		}
		parts = append(parts, fmt.Sprintf(format, schema.Columns[columnIndex].Name, value.String()))
	}
	return strings.Join(parts, ", ")
}
