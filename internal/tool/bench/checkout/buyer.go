package checkout

import (
	"context"
	"database/sql/driver"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
)

const whereItem = " WHERE seller_id = ? AND item_id = ?"

var errSoldOut = errors.New("sold out")

// buyer runs checkouts on one connection.
type buyer struct {
	*mysqlclient.Connection
	config      *Config
	random      *rand.Rand
	nextOrderID int64
	attempts    []attempt
}

// attempt is one transaction. otherItemID is zero unless it is a cart.
type attempt struct {
	orderID, itemID, otherItemID int64
	soldOutItemID                int64
	latency                      time.Duration
	err                          error
}

func (b *buyer) buyRepeatedly(ctx context.Context) {
	for ; ctx.Err() == nil; b.nextOrderID += int64(b.config.ClientCount) {
		a := attempt{orderID: b.nextOrderID, itemID: 1 + b.random.Int64N(int64(b.config.HotItemCount))}
		if b.config.Form == Cart {
			a.otherItemID = int64(b.config.HotItemCount + 1 + b.random.IntN(b.config.OtherItemCount))
		}
		start := time.Now()
		b.SetDeadline(start.Add(statementTimeout))
		a.err = b.RunTransaction(func() error { return b.runStatements(&a) })
		a.latency = time.Since(start)
		b.attempts = append(b.attempts, a)
	}
}

func (b *buyer) runStatements(a *attempt) error {
	takeItem := b.decrementItem
	if b.config.Form == ForUpdate {
		takeItem = b.lockAndWriteItem
	}
	for _, itemID := range []int64{a.itemID, a.otherItemID} {
		if itemID == 0 {
			continue
		}
		if isTaken, err := takeItem(itemID); err != nil {
			return err
		} else if !isTaken {
			a.soldOutItemID = itemID
			return errSoldOut
		}
	}
	_, err := b.Execute("INSERT INTO orders VALUES (?, ?, ?, ?)", int64(hotSeller), a.orderID, a.itemID, a.otherItemID)
	return err
}

func (b *buyer) decrementItem(itemID int64) (isTaken bool, err error) {
	const statement = "UPDATE stock SET quantity = quantity - 1" + whereItem + " AND quantity > 0"
	affectedCount, err := b.Execute(statement, b.config.getSeller(itemID), itemID)
	return affectedCount == 1, err
}

func (b *buyer) lockAndWriteItem(itemID int64) (isTaken bool, err error) {
	var quantity int64
	seller := b.config.getSeller(itemID)
	err = b.queryIntegers("SELECT quantity FROM stock"+whereItem+" FOR UPDATE",
		func(row *mysqlclient.RowDecoder) { quantity = row.DecodeInteger() }, seller, itemID)
	if err == nil && quantity > 0 {
		_, err = b.Execute("UPDATE stock SET quantity = ?"+whereItem, quantity-1, seller, itemID)
	}
	return quantity > 0, err
}

func (b *buyer) queryIntegers(query string, visit func(*mysqlclient.RowDecoder), arguments ...driver.Value) error {
	return b.Query(query, func(_ []string, row []driver.Value) error {
		decoder := mysqlclient.RowDecoder{Row: row}
		visit(&decoder)
		return decoder.Err
	}, arguments...)
}
