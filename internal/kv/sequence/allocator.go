package sequence

import (
	"cmp"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The values between the counter and the ceiling are lost when the leader changes. So the reserve
// is proportional to the values that the term has used, and small in a narrow column.
const (
	// The first exactValueCount values of a term have no reserve, so that a small table has no gap.
	exactValueCount = 64
	reserveDivisor  = 8
	maxReserve      = 1 << 16
	// A reserve takes at most this fraction of a column's range.
	minReservesPerRange = 1024
)

// Partition is a replica of the first partition of a table group. Its methods may block.
type Partition interface {
	// GetTerm returns the replica's current Raft term.
	GetTerm() uint64
	// ConfirmTerm succeeds if the replica has led in term at some time during the call, and has this version of the table.
	ConfirmTerm(term uint64, tableID uint32, tableVersion uint64) *protocol.Failure
	// RaiseCeiling applies step from an entry of term, and returns the ceiling afterwards.
	RaiseCeiling(term uint64, step *protocol.CeilingStep) (uint64, *protocol.Failure)
}

// Allocator serves the counters of one replica. The zero value is ready, and it is safe for concurrent use.
type Allocator struct {
	counters sync.Map // From table id to *counter.
}

type call struct {
	request *protocol.SequenceRequest
	reply   func(*protocol.SequenceResponse)
	first   uint64
}

// counter is the leader's part of one table's counter. The batch in progress owns the fields after queue.
type counter struct {
	queue batchQueue[call]
	// Invariant: if the replica leads in term, the values in [next, ceiling) are unused, and the
	// replicated ceiling is at least ceiling. The leader of a later term starts at the replicated ceiling.
	term, next, ceiling uint64
	// usedCount is the number of generated values, and of raises by explicit ones, in term.
	usedCount uint64
}

// Serve calls reply once, on another goroutine. partition is the same in every call.
func (a *Allocator) Serve(partition Partition, request *protocol.SequenceRequest, reply func(*protocol.SequenceResponse)) {
	entry, found := a.counters.Load(request.TableId)
	if !found {
		entry, _ = a.counters.LoadOrStore(request.TableId, &counter{})
	}
	c := entry.(*counter)
	c.queue.addItem(call{request: request, reply: reply}, func(batch []call) { c.serveBatch(partition, batch) })
}

// ForgetTable frees the counter of a table that the replica has dropped, and so refuses for good.
func (a *Allocator) ForgetTable(tableID uint32) { a.counters.Delete(tableID) }

// serveBatch serves one version of the table at a time.
//
// Invariant: once a request has succeeded, none with an older version does, because the partition has the newer one.
// The controller relies on this when it takes a counter back.
func (c *counter) serveBatch(partition Partition, batch []call) {
	slices.SortStableFunc(batch, func(left, right call) int { return cmp.Compare(left.request.TableVersion, right.request.TableVersion) })
	for len(batch) > 0 {
		count := 1
		for count < len(batch) && batch[count].request.TableVersion == batch[0].request.TableVersion {
			count++
		}
		failure := c.takeValues(partition, batch[:count])
		for _, served := range batch[:count] {
			served.reply(&protocol.SequenceResponse{Failure: failure.CloneVT(), First: served.first})
		}
		batch = batch[count:]
	}
}

// takeValues sets first in each of calls. After a failure, no value is taken.
func (c *counter) takeValues(partition Partition, calls []call) *protocol.Failure {
	request := calls[0].request
	step := &protocol.CeilingStep{TableId: request.TableId, TableVersion: request.TableVersion}
	if term := partition.GetTerm(); term != c.term || c.next == 0 {
		ceiling, failure := partition.RaiseCeiling(term, step)
		if failure != nil {
			return failure
		}
		c.term, c.next, c.ceiling, c.usedCount = term, max(ceiling, 1), max(ceiling, 1), 0
	}
	next, usedCount := c.next, c.usedCount
	for index := range calls {
		current := &calls[index]
		if current.first = max(next, current.request.Minimum); current.first > next {
			usedCount++
		}
		next = advanceValue(current.first, current.request.Count, current.request.Limit)
		usedCount += next - current.first
	}
	// Either branch proves that no later leader had answered a request when these arrived.
	var failure *protocol.Failure
	if next <= c.ceiling {
		failure = partition.ConfirmTerm(c.term, request.TableId, request.TableVersion)
	} else {
		step.Ceiling = advanceValue(next, c.getReserve(request.Limit), request.Limit)
		_, failure = partition.RaiseCeiling(c.term, step)
	}
	if failure == nil {
		c.next, c.ceiling, c.usedCount = next, max(c.ceiling, step.Ceiling), usedCount
	}
	return failure
}

func (c *counter) getReserve(limit uint64) uint64 {
	if c.usedCount < exactValueCount {
		return 0
	}
	return min(c.usedCount/reserveDivisor, maxReserve, limit/minReservesPerRange)
}
