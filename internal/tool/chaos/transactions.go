package chaos

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	accountCount   = 48
	initialBalance = 1000
	// Doctors 2n and 2n+1 share a shift, and at least one of them must be on call.
	doctorCount = 8
	// All clients try to book the same room during each interval.
	bookingInterval = 100 * time.Millisecond

	clientsPerWorkload = 4
	maxThinkTime       = 40 * time.Millisecond
	statementTimeout   = 10 * time.Second
)

// transactionWorkloads run transactions across partitions and record them.
type transactionWorkloads struct {
	session  *session
	accounts versionedTable
	doctors  versionedTable
	lastID   atomic.Int64
	catalog  catalogWorkload // Used by one goroutine.

	hasGlobalIndexes bool

	mu       sync.Mutex // Guards the histories.
	bookings history.Bookings

	hasReadOnlyCommit atomic.Bool
}

// versionedTable has rows 0 to rowCount-1, in the form of history.RowState.
type versionedTable struct {
	name     string
	rowCount int64
	history  history.Transactions
}

func (s *session) createWorkloads() (*transactionWorkloads, error) {
	w := &transactionWorkloads{
		session:  s,
		accounts: versionedTable{name: "accounts", rowCount: accountCount, history: history.Transactions{InitialValue: initialBalance}},
		doctors:  versionedTable{name: "doctors", rowCount: doctorCount, history: history.Transactions{InitialValue: 1}},
	}
	statements := []string{createTickets, createSeats, "CREATE TABLE bookings (room BIGINT NOT NULL, id BIGINT NOT NULL, PRIMARY KEY (room, id)) PARTITION BY KEY (id) PARTITIONS 4"}
	for _, table := range []*versionedTable{&w.accounts, &w.doctors} {
		var rows []string
		for row := range table.rowCount {
			rows = append(rows, fmt.Sprintf("(%d, 0, 0, %d)", row, table.history.InitialValue))
		}
		statements = append(statements,
			"CREATE TABLE "+table.name+" (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, writer BIGINT NOT NULL, amount BIGINT NOT NULL) PARTITION BY KEY (id) PARTITIONS 4",
			"INSERT INTO "+table.name+" VALUES "+strings.Join(rows, ", "))
	}
	connection := s.driver.NewConnection(0)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(recoveryTimeout))
	for _, statement := range statements {
		if err := connection.ExecuteText(statement); err != nil {
			return nil, fmt.Errorf("%.60s: %w", statement, err)
		}
	}
	var err error
	w.hasGlobalIndexes, err = createSeatIndexes(connection)
	return w, err
}

// start runs closed-loop clients until ctx ends.
func (w *transactionWorkloads) start(ctx context.Context, group *sync.WaitGroup) {
	group.Go(func() { w.runCatalogClient(ctx) })
	steps := []func(*mysqlclient.Connection, *rand.Rand){w.runBankStep, w.runOnCallStep, w.runBookingStep, w.runSnapshotStep}
	if w.hasGlobalIndexes {
		steps = append(steps, w.runSeatStep)
		group.Go(func() { w.runIndexBuilder(ctx) })
	}
	for index := range len(steps) * clientsPerWorkload {
		group.Go(func() {
			connection := w.session.driver.NewConnection(index)
			defer connection.Close()
			random := rand.New(rand.NewPCG(w.session.config.Seed, uint64(index)))
			for wait.Sleep(ctx, time.Duration(random.Int64N(int64(maxThinkTime)))) == nil {
				connection.SetDeadline(time.Now().Add(statementTimeout))
				steps[index/clientsPerWorkload](connection, random)
			}
		})
	}
}

// runBankStep transfers money, audits all accounts, or reads all or one without a transaction.
func (w *transactionWorkloads) runBankStep(connection *mysqlclient.Connection, random *rand.Rand) {
	from := random.Int64N(accountCount)
	to := (from + 1 + random.Int64N(accountCount-1)) % accountCount
	switch draw := random.IntN(10); {
	case draw == 0:
		w.runTransaction("audit", &w.accounts, connection, func(t *attempt) error { return t.readRows(accountCount, "") })
	case draw == 1:
		t := w.newAttempt(&w.accounts, connection)
		w.recordAttempt("query", t, t.readRows(accountCount, ""))
	case draw < 4:
		t := w.newAttempt(&w.accounts, connection)
		w.recordAttempt("balance", t, t.readRows(1, " WHERE id = ?", from))
	default:
		suffix := []string{"", " FOR UPDATE"}[random.IntN(2)]
		amount := 1 + random.Int64N(100)
		w.runTransaction("transfer", &w.accounts, connection, func(t *attempt) error {
			for _, row := range []int64{from, to} {
				if err := t.readRows(1, " WHERE id = ?"+suffix, row); err != nil {
					return err
				}
			}
			if err := t.writeRow(t.Reads[0], t.Reads[0].Value-amount); err != nil {
				return err
			}
			return t.writeRow(t.Reads[1], t.Reads[1].Value+amount)
		})
	}
}

// runOnCallStep reads both doctors of a shift and writes only one, which snapshot
// isolation would let two transactions do at once.
func (w *transactionWorkloads) runOnCallStep(connection *mysqlclient.Connection, random *rand.Rand) {
	first, choice := 2*random.Int64N(doctorCount/2), random.IntN(2)
	condition := []string{" WHERE id IN (?, ?)", " WHERE id BETWEEN ? AND ?"}[random.IntN(2)]
	pause := time.Duration(random.Int64N(int64(5 * time.Millisecond)))
	w.runTransaction("on-call", &w.doctors, connection, func(t *attempt) error {
		if err := t.readRows(2, condition, first, first+1); err != nil {
			return err
		}
		time.Sleep(pause)
		for _, doctor := range t.Reads {
			if doctor.Value == 0 {
				return t.writeRow(doctor, 1)
			}
		}
		return t.writeRow(t.Reads[choice], 0)
	})
}

// runBookingStep inserts a row if a range read finds none. The rows of competing
// clients have different keys and mostly different partitions.
func (w *transactionWorkloads) runBookingStep(connection *mysqlclient.Connection, _ *rand.Rand) {
	elapsed := w.session.getElapsed()
	time.Sleep(bookingInterval - elapsed%bookingInterval)
	booking := history.Booking{Room: int64(elapsed / bookingInterval), ID: w.lastID.Add(1)}
	isTaken := false
	err := connection.RunTransaction(func() error {
		err := connection.Query("SELECT id FROM bookings WHERE room = ?", func([]string, []driver.Value) error { isTaken = true; return nil }, booking.Room)
		if err == nil && !isTaken {
			_, err = connection.Execute("INSERT INTO bookings VALUES (?, ?)", booking.Room, booking.ID)
		}
		return err
	})
	if !isTaken {
		outcome := w.countOutcome("booking", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.bookings.Attempts = append(w.bookings.Attempts, history.BookingAttempt{Booking: booking, Outcome: outcome})
	}
}

func (w *transactionWorkloads) countOutcome(name string, err error) history.Outcome {
	s := w.session
	if errors.Is(err, bench.ErrMalformed) {
		s.addViolation(history.WrongValue, "%s at %s: %v", name, s.getElapsed(), err)
	} else if err != nil {
		s.mu.Lock()
		s.errors.Add(err)
		s.mu.Unlock()
	}
	return s.countOutcome(s.report.Transactions, name, err)
}

func (w *transactionWorkloads) readFinalState(ctx context.Context) error {
	connection := w.session.driver.NewConnection(0)
	defer connection.Close()
	return retryUntilTimeout(ctx, func() error {
		connection.SetDeadline(time.Now().Add(statementTimeout))
		for _, table := range []*versionedTable{&w.accounts, &w.doctors} {
			t := w.newAttempt(table, connection)
			if err := connection.RunTransaction(func() error { return t.readRows(table.rowCount, "") }); err != nil {
				return fmt.Errorf("final read of %s: %w", table.name, err)
			}
			t.End = w.session.getElapsed()
			table.history.Final = t.Transaction
		}
		var err error
		if w.bookings.Final, err = readBookings(connection, "SELECT room, id FROM bookings"); err != nil {
			return err
		}
		return w.catalog.readFinalState(connection)
	})
}

func (w *transactionWorkloads) check() history.Report {
	report := w.accounts.history.Check(checkTotalBalance)
	report.Merge(w.doctors.history.Check(checkShiftsCovered))
	for name, h := range map[string]*history.Bookings{"bookings": &w.bookings, "tickets": &w.catalog.tickets, "created tables": &w.catalog.tables} {
		report.Merge(h.Check(name))
	}
	return report
}

func checkTotalBalance(reads []history.RowState) error {
	var total int64
	for _, account := range reads {
		total += account.Value
	}
	if len(reads) == accountCount && total != accountCount*initialBalance {
		return fmt.Errorf("the accounts hold %d in total, expected %d", total, accountCount*initialBalance)
	}
	return nil
}

func checkShiftsCovered(reads []history.RowState) error {
	isAbsent := make(map[int64]bool)
	for _, doctor := range reads {
		if doctor.Value == 0 && isAbsent[doctor.Row^1] {
			return fmt.Errorf("neither doctor %d nor doctor %d is on call", doctor.Row, doctor.Row^1)
		}
		isAbsent[doctor.Row] = doctor.Value == 0
	}
	return nil
}
