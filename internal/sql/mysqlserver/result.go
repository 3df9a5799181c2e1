package mysqlserver

import (
	"fmt"

	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// reservedNullBitCount bits precede those of the columns in a binary row's NULL bitmap.
	reservedNullBitCount = 2
	// maxScalarTextLength is a buffer size that fits common numbers and times.
	maxScalarTextLength = 32
)

// ResultWriter streams the rows of one statement in the text or binary
// protocol, whichever the client used.
type ResultWriter struct {
	connection *connection
	isBinary   bool
	// refusesRows replaces any result set by errCursorUnsupported.
	refusesRows bool
	// continuesQuery is set for each statement of a COM_QUERY after the first.
	continuesQuery bool
	// columns is nil until WriteColumns.
	columns *ColumnSet
	// The stream's position at WriteColumns, for Discard.
	startOffset     int
	startSequence   byte
	startFlushCount uint64
}

func (w *ResultWriter) reset(isBinary bool) {
	w.isBinary, w.refusesRows, w.continuesQuery, w.columns = isBinary, false, false, nil
}

// ContinuesQuery reports whether the session's previous statement belongs to the same query, and so has succeeded.
func (w *ResultWriter) ContinuesQuery() bool { return w.continuesQuery }

// WriteColumns starts a result set.
func (w *ResultWriter) WriteColumns(columns *ColumnSet) {
	c := w.connection
	w.columns, w.startOffset, w.startSequence, w.startFlushCount = columns, len(c.output), c.sequence, c.flushCount
	offset := c.beginPacket()
	c.output = appendLength(c.output, uint64(len(columns.columns)))
	c.endPacket(offset)
	c.writeColumnDefinitions(columns)
}

// WriteRow writes one value for each column. It blocks while the client is slow
// and does not retain values. After an error the statement must stop and return it.
func (w *ResultWriter) WriteRow(values []rowcodec.Value) (err error) {
	if w.refusesRows {
		return errCursorUnsupported
	}
	c, columns := w.connection, w.columns.columns
	if len(values) != len(columns) {
		return fmt.Errorf("write row: %d values for %d columns", len(values), len(columns))
	}
	rowBytes := headerLength + maxScalarTextLength*len(values)
	for index := range values {
		rowBytes += len(values[index].Text())
	}
	c.reserveOutput(rowBytes)
	offset := c.beginPacket()
	output := c.output
	bitmapOffset := len(output) + 1
	if w.isBinary {
		output = append(append(output, markerOK), make([]byte, (len(values)+reservedNullBitCount+7)/8)...)
	}
	for index, value := range values {
		if columns[index].Type == TypeJSON && jsondoc.HasTypeMarks(value.Text()) {
			value = rowcodec.NewString(jsondoc.RemoveTypeMarks(value.Text()))
		}
		if columns[index].Type == TypeBit && value.Kind().IsInteger() {
			value = rowcodec.NewBytes(rowcodec.AppendBitString(nil, value, uint64(columns[index].Length)))
		}
		if c.encoding != 0 {
			value = c.encoding.encodeValue(value)
		}
		switch bit := index + reservedNullBitCount; {
		case value.IsNull() && w.isBinary:
			output[bitmapOffset+bit/8] |= 1 << (bit % 8)
		case value.IsNull():
			output = append(output, markerNull)
		case w.isBinary:
			output, err = appendBinaryValue(output, &columns[index], value)
		default:
			output = appendTextValue(output, value)
		}
		if len(output)-offset > c.maxPacketBytes {
			err = newRowTooLargeError(c.maxPacketBytes)
		} else if cap(output) > max(maxIdleBufferBytes, int(c.outputCharge)) && err == nil {
			err = c.memory.Set(&c.outputCharge, cap(output))
		}
		if err != nil {
			c.output = c.output[:offset]
			return err
		}
	}
	c.output = output
	c.endPacket(offset)
	return c.flushIfFull()
}

// Discard removes the columns and rows written so far, so that the statement
// can start again. It returns false if some have already been sent.
func (w *ResultWriter) Discard() bool {
	c := w.connection
	if w.columns == nil {
		return true
	}
	if c.flushCount != w.startFlushCount {
		return false
	}
	c.output, c.sequence, w.columns = c.output[:w.startOffset], w.startSequence, nil
	return true
}

// appendTextValue appends the text of value as a length-encoded string.
func appendTextValue(buffer []byte, value rowcodec.Value) []byte {
	if value.Kind().IsString() {
		return appendString(buffer, value.Text())
	}
	var text [maxScalarTextLength]byte
	return appendString(buffer, value.AppendText(text[:0]))
}
