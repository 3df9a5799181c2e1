package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// maxJoinBytes limits the combinations of rows that one scanned row leads to, each with its encoded rows and joinedRowBytes.
	// A page cannot end within them, so the router joins a row that exceeds it.
	maxJoinBytes   = 1 << 20
	joinedRowBytes = 256
)

var errJoinTooLarge = errors.New("a row exceeds maxJoinBytes")

// pageJoiner runs a protocol.ScanJoin for one page.
type pageJoiner struct {
	*protocol.ScanJoin
	// schema describes row, which is the current joined row.
	schema *rowcodec.Schema
	row    []rowcodec.Value
	tables []joinedTable
	ranker *pageRanker // Nil without RankLimit.
	// vector is the hash vector of the scanned row.
	vector []byte
	// page is nil while remainingBytes is only measured.
	page           *pageBuilder
	remainingBytes int
	// visitedCount counts keys and combinations of rows.
	visitedCount int
	onKey        func()
	evaluator    expression.Evaluator
	// Reused buffers.
	key, encoded []byte
}

// joinedTable is the state of a JoinStep.
type joinedTable struct {
	*protocol.JoinStep
	schema *rowcodec.Schema
	// firstColumn is the index of the table's first column in a joined row.
	firstColumn int
	// iterator, if isValid, is at the first key after those with prefix.
	iterator *storage.Iterator
	isValid  bool
	// values has the decoded rows with prefix, which alias data. Each row has an entry in rowBytes.
	prefix, data []byte
	values       []rowcodec.Value
	rowBytes     []int
}

// planJoin checks the other tables of a scan at a timestamp, as PlanRead has checked scanned.
func (s *State) planJoin(partition *protocol.Descriptor, request *protocol.ReadRequest, scanned *rowcodec.Schema) (*pageJoiner, error) {
	scan := request.Scan
	if scanned == nil || scan.Order != protocol.ScanOrder_ORDER_STORAGE || scan.ComputeDigest || scan.CountsKeys || len(scan.Join.Steps) > protocol.MaxJoinSteps {
		return nil, newInvalidRequest("a join requires an unordered scan of a table without a digest, and at most %d steps", protocol.MaxJoinSteps)
	}
	joiner, schemas, columnCount := &pageJoiner{ScanJoin: scan.Join}, []*rowcodec.Schema{scanned}, len(scanned.Columns)
	for _, step := range scan.Join.Steps {
		schema, err := s.getJoinedSchema(step, scan.ReplacesJoinedTables)
		if err != nil {
			return nil, err
		} else if schema.Table.GroupId != scanned.Table.GroupId || len(step.KeyColumns) == 0 || len(step.KeyColumns) > len(schema.Primary.Columns) ||
			int(slices.Max(step.KeyColumns)) >= columnCount {
			return nil, newInvalidRequest("table %d cannot be joined to table %d by the columns %v", step.TableId, scanned.Table.Id, step.KeyColumns)
		}
		lower := binary.BigEndian.AppendUint32(nil, step.TableId)
		rows := &protocol.Selection{
			TableId: step.TableId, VectorLength: scan.Selection.VectorLength,
			Start: getFirstVector(scan.Selection), End: scan.Selection.End, Lower: lower, Upper: hashvector.GetPrefixEnd(lower),
		}
		if err := s.checkReadLocks(partition, &protocol.ReadRequest{ReadTimestamp: request.ReadTimestamp, Scan: &protocol.ScanRequest{Selection: rows}}); err != nil {
			return nil, err
		}
		joiner.tables = append(joiner.tables, joinedTable{JoinStep: step, schema: schema, firstColumn: columnCount})
		schemas, columnCount = append(schemas, schema), columnCount+len(schema.Columns)
	}
	if columns := scan.Join.Columns; len(columns) > columnCount || len(columns) > 0 && int(slices.Max(columns)) >= columnCount {
		return nil, newInvalidRequest("a joined row of %d columns lacks some of the columns %v", columnCount, columns)
	}
	joiner.schema, joiner.row = rowcodec.NewJoinedSchema(schemas...), make([]rowcodec.Value, columnCount)
	if limit := scan.Join.RankLimit; limit != nil {
		var err error
		joiner.ranker, err = newPageRanker(joiner.schema, limit)
		return joiner, err
	}
	return joiner, nil
}

// getJoinedSchema refuses a version that the partition has replaced, unless wasCurrent.
func (s *State) getJoinedSchema(step *protocol.JoinStep, wasCurrent bool) (*rowcodec.Schema, error) {
	schema, err := s.getSchema(step.TableId, step.TableVersion)
	if err == nil || !wasCurrent && toRefusal(err).failure.Code == protocol.FailureCode_SCHEMA_STALE {
		return schema, err
	}
	decoded, err := decodeTable(step.Table)
	if err != nil || decoded.schema == nil || decoded.definition.Id != step.TableId {
		return nil, newInvalidRequest("the join has no valid definition of table %d: %v", step.TableId, err)
	}
	return decoded.schema, nil
}

// readPage is scanPage for the plan of a join.
func (j *pageJoiner) readPage(iterator *storage.Iterator, plan *ReadPlan) (response *protocol.ReadResponse, err error) {
	for index := 0; index < len(j.tables) && err == nil; index++ {
		joined := &j.tables[index]
		if joined.iterator, err = iterator.Clone(storage.Span{Start: getFirstVector(plan.selection), End: plan.selection.End}); err == nil {
			defer func() {
				if closeErr := joined.iterator.Close(); closeErr != nil {
					response, err = nil, closeErr
				}
			}()
		}
	}
	if err != nil {
		return nil, err
	}
	page := newPageBuilder(plan.schema, plan.selection, plan.request.Scan)
	page.joiner, j.onKey = j, plan.OnScannedKey
	if response, err = page.readSelection(iterator, plan.selection, maxPageVisitedKeys, plan.OnScannedKey); err == nil && j.ranker != nil {
		response.Rows = j.ranker.appendRows(response.Rows)
	}
	return response, err
}

// isFull reports whether the page must end for what j holds or has visited.
func (j *pageJoiner) isFull(keyBudget int) bool {
	return j.visitedCount > keyBudget || j.ranker != nil && j.ranker.byteCount >= maxPageBytes
}

func (j *pageJoiner) countStep() {
	if j.visitedCount++; j.onKey != nil {
		j.onKey()
	}
}

// addRow adds the results of a matching row of the scan to page: all of them, or else the row itself.
func (j *pageJoiner) addRow(page *pageBuilder, row protocol.PackedRow) error {
	if _, err := page.schema.DecodeRow(j.row[:0], row.Value); err != nil {
		return err
	}
	j.vector, j.page, j.remainingBytes = row.Key[:page.scan.Selection.VectorLength], nil, maxJoinBytes
	if err := j.joinTables(0, joinedRowBytes+len(row.Value)); errors.Is(err, errJoinTooLarge) {
		page.response.Rows = protocol.AppendPackedRow(page.response.Rows, row)
		page.response.RowCount++
		return nil
	} else if err != nil {
		return err
	}
	j.page = page
	return j.joinTables(0, 0)
}

// joinTables runs the steps from stepIndex on for the current row, whose tables so far have rowBytes.
func (j *pageJoiner) joinTables(stepIndex, rowBytes int) error {
	if stepIndex > 0 {
		if isKept, err := j.matchFilters(j.tables[stepIndex-1].ResultFilters); !isKept {
			return err
		}
	}
	if stepIndex == len(j.tables) {
		return j.addResult()
	}
	joined, hasMatch := &j.tables[stepIndex], false
	rowCount, err := j.loadRows(joined)
	if err != nil {
		return err
	}
	columns := j.row[joined.firstColumn:][:len(joined.schema.Columns)]
	hasColumns := joined.Kind == protocol.JoinKind_JOIN_INNER || joined.Kind == protocol.JoinKind_JOIN_LEFT
	for index := 0; index < rowCount && (hasColumns || !hasMatch); index++ {
		if j.page == nil {
			j.countStep()
			if j.remainingBytes -= rowBytes + joined.rowBytes[index]; j.remainingBytes < 0 {
				return errJoinTooLarge
			}
		}
		copy(columns, joined.values[index*len(columns):])
		isMatch, err := j.matchFilters(joined.MatchFilters)
		if hasMatch = hasMatch || isMatch; isMatch && hasColumns {
			err = j.joinTables(stepIndex+1, rowBytes+joined.rowBytes[index])
		}
		if err != nil {
			return err
		}
	}
	if joined.Kind == protocol.JoinKind_JOIN_INNER || hasMatch != (joined.Kind == protocol.JoinKind_JOIN_SEMI) {
		return nil
	}
	clear(columns)
	return j.joinTables(stepIndex+1, rowBytes)
}

func (j *pageJoiner) matchFilters(filters [][]byte) (bool, error) {
	for _, filter := range filters {
		if value, err := j.evaluator.Evaluate(j.schema, filter, j.row); err != nil || !value.IsTrue() {
			return false, err
		}
	}
	return true, nil
}

func (j *pageJoiner) addResult() error {
	if j.page == nil {
		return nil
	}
	response := j.page.response
	if response.RowCount++; j.page.aggregator != nil {
		return j.page.aggregator.addDecodedRow(j.row, func() []byte { return rowcodec.AppendColumns(nil, j.row, j.Columns) })
	} else if j.ranker != nil {
		j.ranker.addRow(j.row, j.Columns)
		return nil
	}
	j.encoded = rowcodec.AppendColumns(j.encoded[:0], j.row, j.Columns)
	response.Rows = protocol.AppendPackedRow(response.Rows, protocol.PackedRow{Value: j.encoded})
	return nil
}

// loadRows reads the rows of joined whose key matches the current row, unless it still has them.
func (j *pageJoiner) loadRows(joined *joinedTable) (rowCount int, err error) {
	var hasKey bool
	if j.key, hasKey = joined.schema.AppendKeyPrefix(append(j.key[:0], j.vector...), j.row, joined.KeyColumns); !hasKey {
		return 0, nil
	}
	order := bytes.Compare(j.key, joined.prefix)
	if order == 0 {
		return len(joined.rowBytes), nil
	}
	j.moveToKey(joined, order > 0 && len(joined.prefix) > 0)
	joined.prefix, joined.data, joined.values, joined.rowBytes = joined.prefix[:0], joined.data[:0], joined.values[:0], joined.rowBytes[:0]
	for ; joined.isValid && bytes.HasPrefix(joined.iterator.Key(), j.key); joined.isValid = joined.iterator.Next() {
		if j.countStep(); joined.iterator.IsAbsent() {
			continue
		}
		value, err := joined.iterator.GetValue()
		if err != nil {
			return 0, err
		} else if len(joined.data)+len(value)+joinedRowBytes*len(joined.rowBytes) > maxJoinBytes {
			return 0, errJoinTooLarge
		}
		joined.data, joined.rowBytes = append(joined.data, value...), append(joined.rowBytes, len(value))
		if joined.values, err = joined.schema.DecodeRow(joined.values, joined.data[len(joined.data)-len(value):]); err != nil {
			return 0, err
		}
	}
	joined.prefix = append(joined.prefix, j.key...)
	return len(joined.rowBytes), joined.iterator.Error()
}

// moveToKey moves to the first key at or above j.key. isAhead says that j.key is above joined.prefix, so that key is usually near.
func (j *pageJoiner) moveToKey(joined *joinedTable, isAhead bool) {
	for stepCount := 0; isAhead && stepCount < maxStepsBeforeSeek; stepCount++ {
		if !joined.isValid || bytes.Compare(joined.iterator.Key(), j.key) >= 0 {
			return
		}
		joined.isValid = joined.iterator.Next()
	}
	j.countStep()
	joined.isValid = joined.iterator.SeekGE(j.key)
}
