package clients

import (
	"bytes"
	"database/sql"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestGoSQLDriver(t *testing.T) {
	f := startShop(t, cluster.Options{})
	createdAt := time.Date(2024, 2, 29, 12, 34, 56, 789e6, time.UTC)
	receipt := bytes.Repeat([]byte("\x00\xff'\\"), 10_000)
	// The last options make the driver send the receipt as long data.
	for orderID, options := range []string{"", "&interpolateParams=true", "&maxAllowedPacket=4096"} {
		db := testmysql.Open(t, f.FormatDSN(0, "shop")+"?parseTime=true"+options)
		transaction, err := db.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelSerializable})
		requireNoError(t, err)
		_, err = transaction.Exec("INSERT INTO orders (seller_id, order_id, total, note, receipt, created_at) VALUES (?, ?, ?, ?, ?, ?)",
			7, orderID, 19.9, "it's 🎁", receipt, createdAt)
		requireNoError(t, err)
		requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM orders WHERE seller_id = 7 AND order_id = ?", orderID), "0")
		requireNoError(t, transaction.Commit())

		var total, note string
		var details sql.NullString
		var actualReceipt []byte
		var actualCreatedAt time.Time
		requireNoError(t, db.QueryRow("SELECT total, note, details, receipt, created_at FROM orders WHERE seller_id = ? AND order_id = ?", "7", orderID).
			Scan(&total, &note, &details, &actualReceipt, &actualCreatedAt))
		requireEqual(t, total+" "+note, "19.90 it's 🎁")
		requireEqual(t, details.Valid, false)
		requireEqual(t, string(actualReceipt), string(receipt))
		requireEqual(t, actualCreatedAt, createdAt)
		_, err = db.Exec("INSERT INTO orders (seller_id, order_id, total) VALUES (?, ?, 0)", 7, orderID)
		requireErrorCode(t, err, sqlerror.DuplicateKey)
	}

	for options, expected := range map[string]int64{"": 0, "?clientFoundRows=true": 1} {
		result, err := testmysql.Open(t, f.FormatDSN(0, "shop")+options).Exec("UPDATE orders SET status = 'new' WHERE seller_id = 7 AND order_id = 1")
		requireNoError(t, err)
		affectedRowCount, _ := result.RowsAffected()
		requireEqual(t, affectedRowCount, expected)
	}

	readOnly, err := f.db.BeginTx(t.Context(), &sql.TxOptions{ReadOnly: true})
	requireNoError(t, err)
	_, err = readOnly.Exec("DELETE FROM orders WHERE seller_id = 7 AND order_id = 1")
	requireErrorCode(t, err, sqlerror.ReadOnlyTransaction)
	requireNoError(t, readOnly.Rollback())
}
