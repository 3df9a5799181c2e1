package simulation

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// counterWorkload checks that an increment is applied once and returns its first
// result. A counter has one writer at a time, and is retired after an unknown
// outcome, so its expected value is always exact or one of two.
type counterWorkload struct {
	counters         []*counter
	defersIncrements bool
}

type counter struct {
	id                rowID
	acknowledgedCount int64
	// isPending is set during an increment, and stays set if its outcome is unknown.
	isPending bool
	// connection is nil unless the cluster has defersIncrements.
	connection *sqlConnection
}

func (w *counterWorkload) runStep(r *router) bool {
	idle := slices.DeleteFunc(slices.Clone(w.counters), func(c *counter) bool { return c.isPending })
	if len(idle) < 4 {
		created := &counter{id: rowID{table: "counters", seller: drawSeller(), id: int64(len(w.counters))}}
		if w.defersIncrements {
			created.connection = new(sqlConnection)
		}
		w.counters, idle = append(w.counters, created), append(idle, created)
	}
	switch rand.IntN(6) {
	case 0, 1:
		return chooseOne(w.counters...).read(r)
	case 2:
		return w.listNewestCounters(r)
	}
	return chooseOne(idle...).increment(r) == acknowledged
}

func (w *counterWorkload) listNewestCounters(r *router) bool {
	var minimums []int64
	for _, c := range w.counters {
		minimums = append(minimums, c.acknowledgedCount)
	}
	rows, minID, err := r.listNewestRows("counters", hotSeller)
	for index, minimum := range minimums {
		if c := w.counters[index]; err == nil && c.id.seller == hotSeller && c.id.id >= minID {
			c.requireValue(rows[c.id], minimum)
		}
	}
	return r.classify(err) == acknowledged
}

func (c *counter) increment(r *router) outcome {
	c.isPending = true
	result, err := c.mutate(r, r.newMutation(kvclient.Upsert, c.id, 1))
	switch outcome := r.classify(err); outcome {
	case acknowledged:
		// MySQL counts 1 for an inserted row and 2 for an updated one.
		if c.acknowledgedCount++; int64(result.AffectedRows) != min(c.acknowledgedCount, 2) {
			failf("increment %d of %v affected %d rows", c.acknowledgedCount, c.id, result.AffectedRows)
		}
		fallthrough
	case refused:
		c.isPending = false
		fallthrough
	default:
		return outcome
	}
}

func (c *counter) mutate(r *router, mutation kvclient.Mutation) (kvclient.Result, error) {
	if c.connection != nil {
		return c.connection.mutate(r, mutation)
	}
	return r.client.Mutate(context.Background(), mutation)
}

func (c *counter) read(r *router) bool {
	minimum := c.acknowledgedCount
	value, err := r.readValue(r.client, c.id)
	if err == nil {
		c.requireValue(value, minimum)
	}
	return r.classify(err) == acknowledged
}

func (c *counter) requireValue(value, minimum int64) {
	maximum := c.acknowledgedCount
	if c.isPending {
		maximum++
	}
	if value = max(value, 0); value < minimum || value > maximum {
		failf("counter %v is %d, expected %d to %d", c.id, value, minimum, maximum)
	}
}

func (w *counterWorkload) verify(r *router) {
	rows := r.scanAll("counters")
	for _, c := range w.counters {
		c.requireValue(rows[c.id], c.acknowledgedCount)
	}
}
