package checkout

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// Result is the outcome of a run. The latencies include transactions that failed.
type Result struct {
	Config          Config           `json:"config"`
	OrdersPerSecond float64          `json:"orders_per_second"`
	CommittedCount  int              `json:"committed"`
	SoldOutCount    int              `json:"sold_out"`
	FailedCount     int              `json:"failed"`
	MedianLatency   time.Duration    `json:"p50_ns"`
	P99Latency      time.Duration    `json:"p99_ns"`
	MaxLatency      time.Duration    `json:"max_ns"`
	Errors          bench.ErrorTally `json:"errors,omitempty"`
	Violations      history.Report   `json:"violations"`
}

func summarizeAttempts(config Config, buyers []*buyer, elapsed time.Duration) *Result {
	r := &Result{Config: config}
	var latencies []time.Duration
	for _, b := range buyers {
		for _, a := range b.attempts {
			switch latencies = append(latencies, a.latency); {
			case a.err == nil:
				r.CommittedCount++
			case errors.Is(a.err, errSoldOut):
				r.SoldOutCount++
			default:
				r.FailedCount++
				r.Errors.Add(a.err)
			}
		}
	}
	r.OrdersPerSecond = float64(r.CommittedCount) / elapsed.Seconds()
	if count := len(latencies); count > 0 {
		slices.Sort(latencies)
		r.MedianLatency, r.P99Latency, r.MaxLatency = latencies[count/2], latencies[count*99/100], latencies[count-1]
	}
	return r
}

// checkRows compares the orders with the clients' outcomes, and the stock with the orders.
func (r *Result) checkRows(buyers []*buyer) error {
	orders, quantities := map[int64][2]int64{}, map[int64]int64{}
	reader := buyers[0]
	reader.SetDeadline(time.Now().Add(statementTimeout))
	err := errors.Join(
		reader.queryIntegers("SELECT order_id, item_id, other_item_id FROM orders", func(row *mysqlclient.RowDecoder) {
			orderID := row.DecodeInteger()
			orders[orderID] = [2]int64{row.DecodeInteger(), row.DecodeInteger()}
		}),
		reader.queryIntegers("SELECT item_id, quantity FROM stock", func(row *mysqlclient.RowDecoder) {
			itemID := row.DecodeInteger()
			quantities[itemID] = row.DecodeInteger()
		}))
	if err != nil {
		return fmt.Errorf("final scan: %w", err)
	}
	for _, b := range buyers {
		for _, a := range b.attempts {
			r.checkAttempt(a, orders, quantities)
		}
	}
	soldCounts := map[int64]int64{}
	for _, itemIDs := range orders {
		soldCounts[itemIDs[0]]++
		soldCounts[itemIDs[1]]++
	}
	for itemID := int64(1); itemID <= int64(r.Config.HotItemCount+r.Config.OtherItemCount); itemID++ {
		if quantity, found := quantities[itemID]; !found || quantity < 0 ||
			quantity+soldCounts[itemID] != r.Config.Stock {
			r.Violations.Addf(history.WrongValue, "item %d has quantity %d after %d orders, from %d",
				itemID, quantity, soldCounts[itemID], r.Config.Stock)
		}
	}
	return nil
}

func (r *Result) checkAttempt(a attempt, orders map[int64][2]int64, quantities map[int64]int64) {
	switch itemIDs, isPresent := orders[a.orderID]; {
	case a.err == nil && !isPresent:
		r.Violations.Addf(history.Lost, "order %d was acknowledged and is absent", a.orderID)
	case isPresent && a.err != nil && !errors.Is(a.err, bench.ErrUnknown):
		r.Violations.Addf(history.RefusedButPresent, "order %d is present after: %v", a.orderID, a.err)
	case isPresent && itemIDs != [2]int64{a.itemID, a.otherItemID}:
		r.Violations.Addf(history.WrongValue, "order %d has items %v, expected %d and %d",
			a.orderID, itemIDs, a.itemID, a.otherItemID)
	case quantities[a.soldOutItemID] > 0:
		r.Violations.Addf(history.WrongValue, "item %d was reported as sold out, and has quantity %d",
			a.soldOutItemID, quantities[a.soldOutItemID])
	}
}

// PrintSummary prints the throughput, the errors and the verdict.
func (r *Result) PrintSummary(output io.Writer) {
	fmt.Fprintf(output, "throughput   %.0f orders/s from %d clients; %d committed, %d sold out, %d failed\n",
		r.OrdersPerSecond, r.Config.ClientCount, r.CommittedCount, r.SoldOutCount, r.FailedCount)
	fmt.Fprintf(output, "latency ms   p50 %.1f, p99 %.1f, max %.1f\n",
		1000*r.MedianLatency.Seconds(), 1000*r.P99Latency.Seconds(), 1000*r.MaxLatency.Seconds())
	for _, group := range r.Errors.ListGroups() {
		fmt.Fprintf(output, "error        %d x %s\n", group.Count, group.Example)
	}
	for _, line := range r.Violations.FormatLines() {
		fmt.Fprintln(output, "VIOLATION "+line)
	}
	if r.Violations.CountViolations() == 0 {
		fmt.Fprintln(output, "verdict      the stock and the orders agree with every answer")
	}
}
