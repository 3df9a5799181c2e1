package chaos

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	tableInterval     = 2 * time.Second
	ticketsPerTable   = 10
	emptyTableName    = "no_rows"
	createdNamePrefix = "created_"
	createTableFormat = "CREATE TABLE %[1]s (seller_id %[2]s, order_id %[2]s, PRIMARY KEY (seller_id, order_id)) PARTITION BY KEY (seller_id, order_id) TABLEGROUP = `%[3]s`"
	createTickets     = "CREATE TABLE tickets (id BIGINT AUTO_INCREMENT PRIMARY KEY, attempt BIGINT NOT NULL) PARTITION BY KEY (id) PARTITIONS 2"
)

// createEmptyTable adds a table to the sale's group. Its scan is a cheap read of every partition.
func (s *session) createEmptyTable() error {
	connection := s.driver.NewConnection(0)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(recoveryTimeout))
	return connection.ExecuteText(fmt.Sprintf(createTableFormat, emptyTableName, s.driver.GetKeyType(), s.driver.Database))
}

// catalogWorkload tests what the controllers store. It creates tables in the
// sale's table group and reads each through another router, and it inserts rows
// whose AUTO_INCREMENT values must not repeat. Each table and each row is
// recorded as the booking of a room of its own.
type catalogWorkload struct {
	tables, tickets history.Bookings
}

func (w *transactionWorkloads) runCatalogClient(ctx context.Context) {
	s := w.session
	connections := []*mysqlclient.Connection{s.driver.NewConnection(0), s.driver.NewConnection(1)}
	defer connections[0].Close()
	defer connections[1].Close()
	for id := int64(1); wait.Sleep(ctx, tableInterval/ticketsPerTable) == nil; id++ {
		slices.Reverse(connections)
		record := func(name string, h *history.Bookings, err error) {
			h.Attempts = append(h.Attempts, history.BookingAttempt{Booking: history.Booking{Room: id, ID: id}, Outcome: w.countOutcome(name, err)})
		}
		connections[0].SetDeadline(time.Now().Add(statementTimeout))
		_, err := connections[0].Execute("INSERT INTO tickets (attempt) VALUES (?)", id)
		record("ticket", &w.catalog.tickets, err)
		if id%ticketsPerTable != 1 {
			continue
		}
		name := fmt.Sprint(createdNamePrefix, id)
		err = connections[0].ExecuteText(fmt.Sprintf(createTableFormat, name, s.driver.GetKeyType(), s.driver.Database))
		record("create table", &w.catalog.tables, err)
		if err == nil {
			connections[1].SetDeadline(time.Now().Add(statementTimeout))
			_, err := connections[1].QueryRecords("SELECT * FROM " + name)
			w.countOutcome("new table", err)
		}
	}
}

func (c *catalogWorkload) readFinalState(connection *mysqlclient.Connection) error {
	c.tables.Final, c.tickets.Final = nil, nil
	err := connection.Query("SHOW TABLES", func(_ []string, row []driver.Value) error {
		if digits, ok := strings.CutPrefix(fmt.Sprintf("%s", row[0]), createdNamePrefix); ok {
			id, err := strconv.ParseInt(digits, 10, 64)
			c.tables.Final = append(c.tables.Final, history.Booking{Room: id, ID: id})
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.tickets.Final, err = readBookings(connection, "SELECT attempt, attempt FROM tickets")
	return err
}

func readBookings(connection *mysqlclient.Connection, statement string) (bookings []history.Booking, err error) {
	err = connection.Query(statement, func(_ []string, row []driver.Value) error {
		decoder := mysqlclient.RowDecoder{Row: row}
		bookings = append(bookings, history.Booking{Room: decoder.DecodeInteger(), ID: decoder.DecodeInteger()})
		return decoder.Err
	})
	return bookings, err
}
