package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	firstRetryDelay = time.Millisecond
	maxRetryDelay   = 100 * time.Millisecond
	chunkLength     = 1024
)

var errNotSent = fmt.Errorf("%w: the request waited too long for a connection", ErrRetryable)

// worker runs requests on one connection and records them.
type worker struct {
	run      *Run
	client   Client
	chunks   [][]history.Operation
	counts   []history.Count
	findings history.Report

	// The rows of the current request.
	orders     []Order
	items      []Item
	visitOrder func(*Order)
	visitItem  func(*Item)
}

func newWorker(run *Run, client Client) *worker {
	w := &worker{run: run, client: client}
	w.visitOrder = func(order *Order) { w.orders = append(w.orders, *order) }
	w.visitItem = func(item *Item) { w.items = append(w.items, *item) }
	return w
}

// serveRequest retries r until it has a final answer or its timeout passes.
func (w *worker) serveRequest(r *request) {
	operation := history.Operation{Key: r.key, Token: r.token, Start: w.run.getElapsed()}
	r.sent = operation.Start
	deadline := r.scheduled + w.run.config.RequestTimeout
	if operation.Start >= deadline || w.run.isAborted.Load() {
		w.run.finishRequest(r, operation.Start, false, 0, errNotSent)
		return
	}
	// The socket gets a whole timeout of its own. If a request that waited long got
	// only the remainder, a backlog would break every connection, and reconnecting
	// would keep the server overloaded.
	w.client.SetDeadline(w.run.start.Add(operation.Start + w.run.config.RequestTimeout))
	err := w.attemptRequest(r, &operation)
	retryCount := 0
	for delay := firstRetryDelay; errors.Is(err, ErrRetryable) && !w.run.config.SkipsRetries && operation.End+maxRetryDelay < deadline; delay = min(2*delay, maxRetryDelay) {
		time.Sleep(delay/2 + rand.N(delay/2))
		retryCount++
		operation.Start = w.run.getElapsed()
		err = w.attemptRequest(r, &operation)
	}
	w.recordOutcome(r, operation, err)
	w.run.finishRequest(r, operation.End, operation.Version != history.Absent, retryCount, err)
}

// attemptRequest sets operation.End, and records the observations of a read.
func (w *worker) attemptRequest(r *request, operation *history.Operation) (err error) {
	key := w.run.dataset.toOrderKey(r.key)
	w.orders, w.items = w.orders[:0], w.items[:0]
	var counts RowCounts
	switch r.kind {
	case amendRequest:
		counts, err = w.client.AmendOrder(key, int64(r.token))
	case deleteRequest:
		counts, err = w.client.DeleteOrder(key)
	case placeRequest:
		w.orders, w.items = append(w.orders, w.run.dataset.buildOrder(key)), w.run.dataset.appendItems(w.items, key)
		err = w.client.InsertOrders(w.orders, w.items)
	case updateRequest:
		var found bool
		if found, err = w.client.UpdateOrder(key, int64(r.token)); err == nil && !found {
			operation.Version = history.Absent
		}
	case readRequest:
		err = w.client.ReadOrder(key, w.visitOrder)
	case itemsRequest:
		err = w.client.ReadItems(key, w.visitItem)
	case listRequest:
		return w.attemptList(r, operation)
	}
	operation.End = w.run.getElapsed()
	switch {
	case err != nil:
	case r.kind == readRequest:
		w.recordRead(*operation, history.Read)
	case r.kind == itemsRequest && !w.run.dataset.WithoutItems:
		w.recordItems(*operation)
	case r.kind == amendRequest || r.kind == deleteRequest:
		w.recordRowCounts(operation, counts)
	}
	return err
}

func (w *worker) attemptList(r *request, operation *history.Operation) error {
	end := w.run.generator.sellers[r.key.Seller].acknowledgedEnd.Load()
	if r.list.endSequence > 0 {
		end = min(end, r.list.endSequence)
	}
	query := w.run.dataset.buildListQuery(r.key.Seller, r.list)
	err := w.client.ListOrders(query, w.visitOrder)
	operation.End = w.run.getElapsed()
	if err == nil {
		client, hasMethod := w.client.(interface{ HasUnorderedLists() bool })
		operation.IsUnordered = hasMethod && client.HasUnorderedLists()
		w.recordList(*operation, &query, int64(end))
	}
	return err
}

func (w *worker) recordOutcome(r *request, operation history.Operation, err error) {
	switch {
	case errors.Is(err, ErrMalformed):
		w.findings.Addf(history.WrongValue, "%s: %s: %v", r.key, requestKindNames[r.kind], err)
		operation.Outcome = history.Unknown
	case errors.Is(err, ErrDuplicate):
		w.findings.Addf(history.RefusedButPresent, "%s: place at %s got a duplicate key error, but no earlier attempt can have been applied: %v", r.key, operation.Start, err)
		operation.Outcome = history.Unknown
	case errors.Is(err, ErrUnknown):
		operation.Outcome = history.Unknown
	case err != nil:
		operation.Outcome = history.Refused
	}
	switch r.kind {
	case updateRequest, amendRequest:
		operation.Kind, operation.ChangesItems = history.Update, r.kind == amendRequest
	case deleteRequest:
		operation.Kind = history.Delete
	}
	if r.kind.isWrite() {
		w.appendOperation(operation)
	}
}

func (w *worker) appendOperation(operation history.Operation) {
	if len(w.chunks) == 0 || len(w.chunks[len(w.chunks)-1]) == chunkLength {
		w.chunks = append(w.chunks, make([]history.Operation, 0, chunkLength))
	}
	chunk := &w.chunks[len(w.chunks)-1]
	*chunk = append(*chunk, operation)
}
