package history

import (
	"errors"
	"testing"
	"time"
)

// Rows 0 and 1 start at value 5.
var x0, y0 = RowState{Row: 0, Value: 5}, RowState{Row: 1, Value: 5}

func advanceRow(read RowState, writer, value int64) RowState {
	return RowState{Row: read.Row, Version: read.Version + 1, Writer: writer, Value: value}
}

func buildTransactions(finalX, finalY RowState, attempts ...Transaction) *Transactions {
	return &Transactions{InitialValue: 5, Attempts: attempts, Final: Transaction{ID: 99, Start: 100, End: 101, Reads: []RowState{finalX, finalY}}}
}

func TestTransactionHistories(t *testing.T) {
	x1, y1 := advanceRow(x0, 1, 4), advanceRow(y0, 1, 6)
	both := []RowState{x0, y0}
	transfer := func(outcome Outcome) Transaction {
		return Transaction{ID: 1, Start: 1, End: 5, Outcome: outcome, Reads: both, Writes: []RowState{x1, y1}}
	}
	read := func(id int64, start time.Duration, rows ...RowState) Transaction {
		return Transaction{ID: id, Start: start, End: start + 1, Reads: rows}
	}
	otherX1, otherY1 := advanceRow(x0, 2, 0), advanceRow(y0, 2, 0)
	for name, test := range map[string]struct {
		history  *Transactions
		expected []Category
	}{
		"valid":                 {buildTransactions(x1, y1, transfer(Acknowledged), read(2, 2, x0, y0), read(3, 3, x1, y1)), nil},
		"unknown, not applied":  {buildTransactions(x0, y0, transfer(Unknown)), nil},
		"unknown, applied late": {buildTransactions(x1, y1, transfer(Unknown), read(2, 10, x0, y0)), nil},

		"lost":                  {buildTransactions(x0, y0, transfer(Acknowledged)), []Category{Lost, NotSerializable}},
		"unknown, half applied": {buildTransactions(x1, y0, transfer(Unknown)), []Category{Lost, NotSerializable}},
		"refused but applied":   {buildTransactions(x1, y1, transfer(Refused)), []Category{RefusedButPresent}},
		"invented value":        {buildTransactions(x1, advanceRow(y0, 1, 7), transfer(Acknowledged)), []Category{WrongValue}},
		"torn audit":            {buildTransactions(x1, y1, transfer(Acknowledged), read(2, 2, x1, y0)), []Category{NotSerializable}},
		"stale read":            {buildTransactions(x1, y1, transfer(Acknowledged), read(2, 10, x0)), []Category{NotSerializable}},
		"half visible":          {buildTransactions(x1, y1, transfer(Unknown), read(2, 10, x1), read(3, 20, y0)), []Category{NotSerializable}},
		"lost update": {buildTransactions(otherX1, y1, transfer(Acknowledged),
			Transaction{ID: 2, Start: 1, End: 5, Reads: both[:1], Writes: []RowState{otherX1}}), []Category{Lost}},
		"write skew": {buildTransactions(x1, otherY1,
			Transaction{ID: 1, Start: 1, End: 5, Reads: both, Writes: []RowState{x1}},
			Transaction{ID: 2, Start: 1, End: 5, Reads: both, Writes: []RowState{otherY1}}), []Category{NotSerializable}},
	} {
		t.Run(name, func(t *testing.T) {
			expectCategories(t, test.history.Check(func([]RowState) error { return nil }), test.expected...)
		})
	}
}

func TestTransactionInvariant(t *testing.T) {
	report := buildTransactions(x0, y0).Check(func([]RowState) error { return errors.New("wrong total") })
	expectCategories(t, report, NotSerializable)
}

func TestBookingHistories(t *testing.T) {
	first, second := Booking{Room: 1, ID: 1}, Booking{Room: 1, ID: 2}
	for name, test := range map[string]struct {
		history  Bookings
		expected Category
	}{
		"valid":         {Bookings{[]BookingAttempt{{first, Acknowledged}, {second, Unknown}}, []Booking{first}}, ""},
		"write skew":    {Bookings{[]BookingAttempt{{first, Acknowledged}, {second, Unknown}}, []Booking{first, second}}, NotSerializable},
		"lost":          {Bookings{[]BookingAttempt{{first, Acknowledged}}, nil}, Lost},
		"doubled":       {Bookings{[]BookingAttempt{{first, Acknowledged}}, []Booking{first, first}}, Doubled},
		"refused":       {Bookings{[]BookingAttempt{{first, Refused}}, []Booking{first}}, RefusedButPresent},
		"never written": {Bookings{nil, []Booking{first}}, WrongValue},
	} {
		t.Run(name, func(t *testing.T) { expectCategories(t, test.history.Check("bookings"), test.expected) })
	}
}
