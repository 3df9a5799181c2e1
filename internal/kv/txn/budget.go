package txn

import (
	"cmp"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// maxPreparedBytes bounds what the large commits of a Client keep prepared together. The stores hold
	// that in memory, and a small request can prepare much. It admits the largest transaction.
	maxPreparedBytes = MaxTransactionBytes + MaxIndexBytes
	// maxUnreservedBytes is what a commit may prepare regardless of maxPreparedBytes.
	maxUnreservedBytes = 256 << 10
	// An allowance starts allowanceSlackBytes above the estimate, and grows by allowanceGrowthFactor.
	allowanceSlackBytes   = 64 << 10
	allowanceGrowthFactor = 4
	// minPartWeight gives each part a share of the slack.
	minPartWeight = 1 << 10
	// indexColumnBytes estimates what an index entry has beyond the key of its row.
	indexColumnBytes = 32
)

// maxCost is the budget of a whole commit. It is immutable.
var maxCost = &protocol.WriteCost{RowBytes: MaxTransactionBytes, IndexBytes: MaxIndexBytes, ReadBytes: MaxReadBytes}

// newBudgetError returns error 1197 for a part that reached cost, with all that remained of maxCost as its budget.
func newBudgetError(cost, budget *protocol.WriteCost) error {
	verb, limit, subject := "writes", maxCost.RowBytes, "rows"
	if cost.GetIndexBytes() > budget.GetIndexBytes() {
		limit, subject = maxCost.IndexBytes, "index entries"
	} else if cost.GetReadBytes() > budget.GetReadBytes() {
		verb, limit, subject = "reads", maxCost.ReadBytes, "rows and operands"
	}
	return sqlerror.New(sqlerror.TransactionTooLarge,
		"transaction %s more than %d bytes of %s; not applied, use smaller transactions", verb, limit, subject)
}

// estimateCost returns the rows and index entries that w writes, as far as its requests show them.
func (w *workload) estimateCost(schemas kvclient.SchemaSet) *protocol.WriteCost {
	cost := &protocol.WriteCost{}
	for _, encoded := range w.mutations {
		cost.RowBytes += uint64(len(encoded.Key) + len(encoded.Row) + protocol.KeyOverheadBytes)
		for _, schema := range schemas {
			if schema.Table.Id == encoded.TableId && encoded.Kind != kvclient.Update {
				cost.IndexBytes += uint64(len(schema.Indexes) * (len(encoded.Key) + indexColumnBytes + protocol.KeyOverheadBytes))
			}
		}
	}
	return cost
}

// prepareBudget divides maxCost among the parts of a two-phase commit. Only the stores know
// the size of the rows and index entries that a mutation writes.
//
// Invariant: spent plus the budgets of the prepares in progress is at most allowance. A part that
// exceeds its share is sent again, at last alone and with all that remains of maxCost. So the
// stores never hold more than the limit, and the outcome does not depend on the partition boundaries.
type prepareBudget struct {
	client        *Client
	allowance     *protocol.WriteCost // At most maxCost.
	spent         protocol.WriteCost
	reservedBytes int64 // Of Client.preparedBytes.
}

// newPrepareBudget starts with an allowance near the estimate. knownRowBytes
// is the size that the router has counted, which includes the rows of repeated updates.
func (c *Client) newPrepareBudget(work *workload, schemas kvclient.SchemaSet, knownRowBytes int) *prepareBudget {
	estimate := work.estimateCost(schemas)
	return &prepareBudget{client: c, allowance: &protocol.WriteCost{
		RowBytes:   min(max(estimate.RowBytes, uint64(knownRowBytes))+allowanceSlackBytes, maxCost.RowBytes),
		IndexBytes: min(estimate.IndexBytes+allowanceSlackBytes, maxCost.IndexBytes),
		ReadBytes:  maxCost.ReadBytes,
	}}
}

// subtractSpent returns what remains of limit.
func (b *prepareBudget) subtractSpent(limit *protocol.WriteCost) *protocol.WriteCost {
	return &protocol.WriteCost{
		RowBytes:   limit.RowBytes - b.spent.RowBytes,
		IndexBytes: limit.IndexBytes - b.spent.IndexBytes,
		ReadBytes:  limit.ReadBytes - b.spent.ReadBytes,
	}
}

// divideAllowance returns a budget for each part, in proportion to their estimates.
func (b *prepareBudget) divideAllowance(op *kvclient.Operation, parts []*workload, schemas kvclient.SchemaSet) ([]*protocol.WriteCost, error) {
	shares := make([]*protocol.WriteCost, len(parts))
	var totalWeight protocol.WriteCost
	for index, part := range parts {
		shares[index] = part.estimateCost(schemas)
		shares[index].Add(&protocol.WriteCost{RowBytes: minPartWeight, IndexBytes: minPartWeight, ReadBytes: minPartWeight})
		totalWeight.Add(shares[index])
	}
	remaining := b.subtractSpent(b.allowance)
	for _, share := range shares {
		share.RowBytes = remaining.RowBytes * share.RowBytes / totalWeight.RowBytes
		share.IndexBytes = remaining.IndexBytes * share.IndexBytes / totalWeight.IndexBytes
		share.ReadBytes = remaining.ReadBytes * share.ReadBytes / totalWeight.ReadBytes
	}
	return shares, b.reserveAllowance(op)
}

// reserveAllowance waits until the other commits of the Client leave room for the allowance.
func (b *prepareBudget) reserveAllowance(op *kvclient.Operation) error {
	byteCount := int64(b.allowance.RowBytes + b.allowance.IndexBytes)
	if byteCount <= max(b.reservedBytes, maxUnreservedBytes) {
		return nil
	}
	// Two commits that kept their reservations could wait for each other. New ones queue behind this one.
	b.release()
	ctx, cancel := context.WithDeadline(op.Ctx, op.Deadline)
	defer cancel()
	if err := b.client.preparedBytes.Acquire(ctx, byteCount); err != nil {
		return cmp.Or[error](op.CheckDeadline("other large transactions are committing"), sqlerror.New(sqlerror.Retryable, "%v; not applied, retry", err))
	}
	b.reservedBytes = byteCount
	op.ExtendDeadline(b.client.Config.Timeout)
	return nil
}

// release ends the reservation, once the transaction is resolved. b may be nil.
func (b *prepareBudget) release() {
	if b != nil && b.reservedBytes > 0 {
		b.client.preparedBytes.Release(b.reservedBytes)
		b.reservedBytes = 0
	}
}

// oversizedPart is a part whose prepare was refused for its share of the allowance.
type oversizedPart struct {
	part     *workload
	share    *protocol.WriteCost
	response *protocol.WriteResponse
}

// raiseAllowance reports whether it could raise a component that one of parts has exceeded.
func (b *prepareBudget) raiseAllowance(parts []oversizedPart) (isRaised bool) {
	raise := func(allowance *uint64, getComponent func(*protocol.WriteCost) uint64) {
		if *allowance < getComponent(maxCost) && slices.ContainsFunc(parts, func(oversized oversizedPart) bool {
			return getComponent(oversized.response.Cost) > getComponent(oversized.share)
		}) {
			*allowance, isRaised = min(*allowance*allowanceGrowthFactor, getComponent(maxCost)), true
		}
	}
	raise(&b.allowance.RowBytes, (*protocol.WriteCost).GetRowBytes)
	raise(&b.allowance.IndexBytes, (*protocol.WriteCost).GetIndexBytes)
	return isRaised
}

// getPrimaryBudget returns all that the prepares have left. The primary keeps nothing prepared.
func (a *commitAttempt) getPrimaryBudget() *protocol.WriteCost {
	if a.budget == nil {
		return maxCost
	}
	return a.budget.subtractSpent(maxCost)
}

// prepareOversizedParts prepares oversized again with larger shares. wasAlone says that no other part had a share.
func (a *commitAttempt) prepareOversizedParts(op *kvclient.Operation, oversized []oversizedPart, wasAlone bool) error {
	var parts []*workload
	for _, refused := range oversized {
		parts = append(parts, refused.part)
	}
	op.ExtendDeadline(a.client.Config.Timeout)
	switch isRaised := a.budget.raiseAllowance(oversized); {
	case !isRaised && wasAlone:
		return newBudgetError(oversized[0].response.Cost, oversized[0].share)
	case isRaised || len(parts) == 1:
		return a.prepareParts(op, parts)
	}
	err := a.prepareParts(op, parts[:len(parts)/2])
	if err == nil || isMutationError(err) {
		err = selectError(err, a.prepareParts(op, parts[len(parts)/2:]))
	}
	return err
}
