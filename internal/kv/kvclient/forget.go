package kvclient

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// forgetDelay is how long commit records are collected for one deletion. One log entry
// for each record would delay the next commit on a hot row by a log write.
const forgetDelay = 50 * time.Millisecond

// forgetTransaction deletes a commit record soon. The first caller of an interval
// deletes those of the others too, and gets their error.
func (c *Client) forgetTransaction(transaction *protocol.TransactionRef) error {
	transactions := c.resolvedTransactions.AddItem(c.Background, transaction, forgetDelay)
	if transactions == nil {
		return nil
	}
	slices.SortFunc(transactions, func(left, right *protocol.TransactionRef) int {
		return bytes.Compare(left.PrimaryKey, right.PrimaryKey)
	})
	keys := make([][]byte, len(transactions))
	for index, queued := range transactions {
		keys[index] = queued.PrimaryKey
	}
	starts, err := c.GroupSortedKeys(c.Background, keys)
	if err != nil {
		return err
	}
	errs := make([]error, len(starts)-1)
	_ = RunUntilError(len(errs), func(index int) error {
		errs[index] = c.DeleteRecords(transactions[starts[index]:starts[index+1]])
		return nil
	})
	return errors.Join(errs...)
}

// DeleteRecords deletes the commit records of transactions, which are sorted by primary key.
func (c *Client) DeleteRecords(transactions []*protocol.TransactionRef) error {
	first, others := transactions[0], transactions[1:]
	request := NewStepRequest(protocol.TransactionStep_FORGET, first, first.GetPrimaryKey())
	if step := request.GetStep(); len(others) > 0 {
		end := protocol.GetNextKey(others[len(others)-1].PrimaryKey)
		step.PreparedSpans = []*protocol.KeySpan{{Start: first.PrimaryKey, End: end}}
		for _, other := range others {
			step.MoreIds = append(step.MoreIds, other.Id)
		}
	}
	_, err := c.WriteIdempotent(new(c.NewOperation(c.Background)), request, nil)
	// A refusal after a split has brought the new routes.
	if entry := c.Routes.Find(first.GetPrimaryKey()); err != nil && len(others) > 0 && entry != nil &&
		!entry.ContainsKey(others[len(others)-1].PrimaryKey) {
		middle := len(transactions) / 2
		return errors.Join(c.DeleteRecords(transactions[:middle]), c.DeleteRecords(transactions[middle:]))
	}
	return err
}
