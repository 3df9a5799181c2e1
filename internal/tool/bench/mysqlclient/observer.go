package mysqlclient

import (
	"database/sql/driver"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// QueryRecords returns each row as text by column name. NULL is "".
func (c *Connection) QueryRecords(statement string) ([]map[string]string, error) {
	var records []map[string]string
	err := c.Query(statement, func(columns []string, row []driver.Value) error {
		record := make(map[string]string)
		for index, value := range row {
			if text, ok := value.([]byte); ok {
				record[columns[index]] = string(text)
			} else if value != nil {
				record[columns[index]] = fmt.Sprint(value)
			}
		}
		records = append(records, record)
		return nil
	})
	if GetErrorCode(err) == syntaxError {
		err = fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return records, err
}

func (c *client) ListEvents(afterID uint64) ([]bench.Event, error) {
	statement := "SHOW CLUSTER EVENTS"
	if afterID > 0 {
		statement += fmt.Sprintf(" AFTER %d LIMIT 1000", afterID)
	}
	records, err := c.QueryRecords(statement)
	if err != nil {
		return nil, err
	}
	var events []bench.Event
	for _, record := range records {
		id, err := strconv.ParseUint(record["id"], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s: column id: %w", statement, err)
		}
		milliseconds, _ := strconv.ParseFloat(record["duration_ms"], 64) // Zero if absent.
		events = append(events, bench.Event{
			ID: id, Kind: record["kind"], Description: record["description"], Reason: record["reason"],
			Duration: time.Duration(milliseconds * float64(time.Millisecond)), Error: record["error"],
		})
	}
	return events, nil
}

// FormatSeller returns a seller's id as a SQL literal.
func (d *Driver) FormatSeller(sellerID int64) string {
	if d.StringKeys {
		return fmt.Sprintf("'%s%d'", sellerPrefix, sellerID)
	}
	return strconv.FormatInt(sellerID, 10)
}

func (c *client) GetSpread(sellerID int64) (bench.Spread, error) {
	records, err := c.QueryRecords("SHOW TOPOLOGY FROM orders FOR VALUE (" + c.driver.FormatSeller(sellerID) + ")")
	stores := make(map[string]bool)
	for _, record := range records {
		for store := range strings.SplitSeq(record["replicas"], ",") {
			stores[strings.TrimSpace(store)] = true
		}
	}
	return bench.Spread{PartitionCount: len(records), StoreCount: len(stores)}, err
}
