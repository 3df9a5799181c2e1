package chaos

import (
	"database/sql/driver"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// attempt records the statements of one transaction on a versionedTable.
type attempt struct {
	history.Transaction
	table      *versionedTable
	connection *mysqlclient.Connection
}

func (w *transactionWorkloads) newAttempt(table *versionedTable, connection *mysqlclient.Connection) *attempt {
	return &attempt{history.Transaction{ID: w.lastID.Add(1), Start: w.session.getElapsed()}, table, connection}
}

// readRows runs a SELECT that ends in clauses and must return expectedCount distinct rows.
func (t *attempt) readRows(expectedCount int64, clauses string, arguments ...driver.Value) error {
	var rows []history.RowState
	isDistinct := make(map[int64]bool)
	statement := "SELECT id, version, writer, amount FROM " + t.table.name + clauses
	err := t.connection.Query(statement, func(_ []string, values []driver.Value) error {
		d := mysqlclient.RowDecoder{Row: values}
		row := history.RowState{Row: d.DecodeInteger(), Version: d.DecodeInteger(), Writer: d.DecodeInteger(), Value: d.DecodeInteger()}
		rows, isDistinct[row.Row] = append(rows, row), true
		return d.Err
	}, arguments...)
	if err != nil {
		return err
	}
	if int64(len(rows)) != expectedCount || len(isDistinct) != len(rows) {
		return fmt.Errorf("%w: %s %v returned %v, expected %d distinct rows", bench.ErrMalformed, statement, arguments, rows, expectedCount)
	}
	t.Reads = append(t.Reads, rows...)
	return nil
}

// writeRow stores values computed from read, so a lost update is not hidden by
// arithmetic in the database.
func (t *attempt) writeRow(read history.RowState, value int64) error {
	write := history.RowState{Row: read.Row, Version: read.Version + 1, Writer: t.ID, Value: value}
	t.Writes = append(t.Writes, write)
	affected, err := t.connection.Execute("UPDATE "+t.table.name+" SET version = ?, writer = ?, amount = ? WHERE id = ?", write.Version, write.Writer, write.Value, write.Row)
	if err == nil && affected != 1 {
		return fmt.Errorf("%w: the update of row %d of %s affected %d rows", bench.ErrMalformed, write.Row, t.table.name, affected)
	}
	return err
}

func (w *transactionWorkloads) runTransaction(name string, table *versionedTable, connection *mysqlclient.Connection, body func(*attempt) error) {
	t := w.newAttempt(table, connection)
	w.recordAttempt(name, t, connection.RunTransaction(func() error { return body(t) }))
}

// recordAttempt also records each read of a transaction that was not acknowledged
// as a read by itself, since that too must return a committed, current row.
func (w *transactionWorkloads) recordAttempt(name string, t *attempt, err error) {
	t.End, t.Outcome = w.session.getElapsed(), w.countOutcome(name, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	attempts := &t.table.history.Attempts
	*attempts = append(*attempts, t.Transaction)
	for index := 0; index < len(t.Reads) && err != nil; index++ {
		*attempts = append(*attempts, history.Transaction{ID: w.lastID.Add(1), Start: t.Start, End: t.End, Reads: t.Reads[index : index+1]})
	}
}
