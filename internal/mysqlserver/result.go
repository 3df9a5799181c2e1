package mysqlserver

import "fmt"

// ResultWriter streams the rows of one statement in the text or binary
// protocol, whichever the client used.
type ResultWriter struct {
	connection *connection
	isBinary   bool
	// columns is nil until WriteColumns.
	columns *ColumnSet
	// The stream's position at WriteColumns, for Discard.
	startOffset     int
	startSequence   byte
	startFlushCount uint64
}

func (w *ResultWriter) reset(isBinary bool) {
	w.isBinary, w.columns = isBinary, nil
}

// WriteColumns starts a result set.
func (w *ResultWriter) WriteColumns(columns *ColumnSet) {
	c := w.connection
	w.columns, w.startOffset, w.startSequence, w.startFlushCount = columns, len(c.output), c.sequence, c.flushCount
	offset := c.beginPacket()
	c.output = appendLength(c.output, uint64(len(columns.columns)))
	c.endPacket(offset)
	c.writeColumnDefinitions(columns)
}

// WriteRow writes one value for each column, in MySQL's text format; nil is
// NULL. It blocks while the client is slow and does not retain values. After an
// error the statement must stop and return it.
func (w *ResultWriter) WriteRow(values [][]byte) error {
	c := w.connection
	if len(values) != len(w.columns.columns) {
		return fmt.Errorf("write row: %d values for %d columns", len(values), len(w.columns.columns))
	}
	offset := c.beginPacket()
	if w.isBinary {
		output, err := appendBinaryRow(c.output, w.columns.columns, values)
		if err != nil {
			c.output = c.output[:offset]
			return err
		}
		c.output = output
	} else {
		c.output = appendTextRow(c.output, values)
	}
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

func appendTextRow(buffer []byte, values [][]byte) []byte {
	for _, value := range values {
		if value == nil {
			buffer = append(buffer, markerNull)
		} else {
			buffer = appendString(buffer, value)
		}
	}
	return buffer
}
