package mysqlclient

import (
	"bytes"
	"database/sql/driver"
	"fmt"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// String keys are a prefix and a number. Order ids are padded to keep their order.
const (
	sellerPrefix = "seller-"
	orderPrefix  = "order-"
)

func (c *client) encodeSeller(sellerID int64) driver.Value {
	if c.driver.StringKeys {
		return sellerPrefix + strconv.FormatInt(sellerID, 10)
	}
	return sellerID
}

func (c *client) encodeOrder(orderID int64) driver.Value {
	if c.driver.StringKeys {
		return fmt.Sprintf("%s%016d", orderPrefix, orderID)
	}
	return orderID
}

func formatDateTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.DateTime)
}

func formatCents(cents int64) string {
	var buffer [24]byte
	return string(append(strconv.AppendInt(buffer[:0], cents/100, 10), '.', byte('0'+cents/10%10), byte('0'+cents%10)))
}

// RowDecoder consumes the columns of Row from left to right. After a column of
// the wrong type or format, Err is set and the results are meaningless.
type RowDecoder struct {
	Row []driver.Value
	Err error
}

func (d *RowDecoder) setError(value any, expected string) {
	if d.Err == nil {
		d.Err = fmt.Errorf("got %T %.80q, expected %s", value, fmt.Sprint(value), expected)
	}
}

func (d *RowDecoder) takeValue() driver.Value {
	if len(d.Row) == 0 {
		return nil
	}
	value := d.Row[0]
	d.Row = d.Row[1:]
	return value
}

// DecodeInteger consumes a signed integer column.
func (d *RowDecoder) DecodeInteger() int64 {
	value := d.takeValue()
	integer, ok := value.(int64)
	if !ok {
		d.setError(value, "an integer")
	}
	return integer
}

func (d *RowDecoder) decodeBytes() []byte {
	value := d.takeValue()
	text, ok := value.([]byte)
	if !ok {
		d.setError(value, "a string")
	}
	return text
}

func (d *RowDecoder) decodeKey(isString bool) bench.OrderKey {
	if isString {
		return bench.OrderKey{SellerID: d.decodePrefixedNumber(sellerPrefix), OrderID: d.decodePrefixedNumber(orderPrefix)}
	}
	return bench.OrderKey{SellerID: d.DecodeInteger(), OrderID: d.DecodeInteger()}
}

func (d *RowDecoder) decodePrefixedNumber(prefix string) int64 {
	text := d.decodeBytes()
	digits, hasPrefix := bytes.CutPrefix(text, []byte(prefix))
	number, err := strconv.ParseUint(string(digits), 10, 63)
	if !hasPrefix || err != nil {
		d.setError(string(text), prefix+"N")
	}
	return int64(number)
}

func (d *RowDecoder) decodeCents() int64 {
	text := d.decodeBytes()
	wholeText, fractionText, _ := bytes.Cut(text, []byte("."))
	whole, wholeErr := strconv.ParseUint(string(wholeText), 10, 40)
	fraction, fractionErr := strconv.ParseUint(string(fractionText), 10, 8)
	if wholeErr != nil || fractionErr != nil || len(fractionText) != 2 {
		d.setError(string(text), "a decimal with scale 2")
	}
	return int64(whole*100 + fraction)
}

func (d *RowDecoder) decodeDateTime() int64 {
	text := d.decodeBytes()
	parsed, err := time.Parse(time.DateTime, string(text))
	if err != nil || len(text) != len(time.DateTime) {
		d.setError(string(text), "a DATETIME")
	}
	return parsed.Unix()
}
