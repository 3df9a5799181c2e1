package chaos

import (
	"context"
	"database/sql/driver"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
)

// Every column of the table seats has values below seatCount, so writers collide in the unique index.
const (
	seatCount           = 16
	indexChangeInterval = 2 * time.Second

	createSeats = "CREATE TABLE seats (id INT PRIMARY KEY, seat INT NOT NULL, team INT NOT NULL, meal INT NOT NULL)"
	indexSeats  = "ALTER TABLE seats ADD UNIQUE GLOBAL INDEX by_seat (seat), " +
		"ADD GLOBAL INDEX by_team (team) COVERING (seat, meal)"
)

// seatChanges cannot fail with a duplicate key.
var seatChanges = []string{
	"INSERT IGNORE INTO seats VALUES (?, ?, ?, ?)",
	"REPLACE INTO seats VALUES (?, ?, ?, ?)",
	"INSERT INTO seats VALUES (?, ?, ?, ?) ON DUPLICATE KEY UPDATE meal = ?",
	"UPDATE seats SET team = ? WHERE seat = ?",
	"UPDATE seats SET meal = ? WHERE id = ?",
	"DELETE FROM seats WHERE team = ?",
}

// createSeatIndexes returns false for a cluster of version 1, which has no global indexes.
func createSeatIndexes(connection *mysqlclient.Connection) (isSupported bool, err error) {
	err = connection.ExecuteText(indexSeats)
	if code := sqlerror.Code(mysqlclient.GetErrorCode(err)); code == sqlerror.Syntax || code == sqlerror.NotSupported {
		return false, nil
	}
	return true, err
}

func (w *transactionWorkloads) runSeatStep(connection *mysqlclient.Connection, random *rand.Rand) {
	if columns := []string{"seat", "team", "meal"}; random.IntN(4) == 0 {
		w.countOutcome("index audit", compareSeatsWithIndex(connection, columns[random.IntN(len(columns))]))
		return
	}
	statement := seatChanges[random.IntN(len(seatChanges))]
	arguments := make([]driver.Value, strings.Count(statement, "?"))
	for index := range arguments {
		arguments[index] = random.Int64N(seatCount)
	}
	_, err := connection.Execute(statement, arguments...)
	w.countOutcome("index write", err)
}

// runIndexBuilder creates and drops a third global index, so that faults also hit its backfill.
func (w *transactionWorkloads) runIndexBuilder(ctx context.Context) {
	connection := w.session.driver.NewConnection(0)
	defer connection.Close()
	statements := []string{"CREATE GLOBAL INDEX by_meal ON seats (meal)", "DROP INDEX by_meal ON seats"}
	for ; wait.Sleep(ctx, indexChangeInterval) == nil; slices.Reverse(statements) {
		connection.SetDeadline(time.Now().Add(statementTimeout))
		err := connection.ExecuteText(statements[0])
		// These codes follow a failure of the previous statement.
		if code := sqlerror.Code(mysqlclient.GetErrorCode(err)); code != sqlerror.DuplicateIndexName &&
			code != sqlerror.CannotDropColumnOrIndex {
			w.countOutcome("index change", err)
		}
	}
}

// compareSeatsWithIndex reads all rows from the table and through the index on column, in one snapshot.
func compareSeatsWithIndex(connection *mysqlclient.Connection, column string) error {
	var values []string
	for value := range seatCount {
		values = append(values, fmt.Sprint(value))
	}
	const projection = "seat, id, team, meal FROM seats"
	query := fmt.Sprintf("SELECT 0, %s UNION ALL SELECT 1, %[1]s WHERE %s IN (%s) ORDER BY seat, id",
		projection, column, strings.Join(values, ", "))
	type seatRow struct{ seat, id, team, meal int64 }
	var rows [2][]seatRow
	err := connection.Query(query, func(_ []string, row []driver.Value) error {
		d := mysqlclient.RowDecoder{Row: row}
		source := d.DecodeInteger()
		decoded := seatRow{d.DecodeInteger(), d.DecodeInteger(), d.DecodeInteger(), d.DecodeInteger()}
		rows[source] = append(rows[source], decoded)
		return d.Err
	})
	if err != nil {
		return err
	}
	if !slices.Equal(rows[0], rows[1]) {
		return fmt.Errorf("%w: seats holds %v, but its index on %s gives %v", bench.ErrMalformed, rows[0], column, rows[1])
	}
	for index := 1; index < len(rows[0]); index++ {
		if pair := rows[0][index-1 : index+1]; pair[0].seat == pair[1].seat {
			return fmt.Errorf("%w: the rows %v violate the unique index on seat", bench.ErrMalformed, pair)
		}
	}
	return nil
}
