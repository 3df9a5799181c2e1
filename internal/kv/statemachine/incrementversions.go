package statemachine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
)

// appendCommit adds the current request's commit of update to those of its batch. hasEarlierCommit says that
// the batch has a committed row. The list stays empty while all timestamps are zero, as on stores of cluster version 3.
func (a *Applier) appendCommit(
	commits []*protocol.CommittedIncrement, update *protocol.Mutation, hasEarlierCommit bool,
) []*protocol.CommittedIncrement {
	if len(commits) == 0 && a.Timestamp == 0 {
		return nil
	} else if len(commits) == 0 && hasEarlierCommit {
		commits = append(commits, &protocol.CommittedIncrement{}) // Stands for all of those, and sorts first.
	}
	commit := &protocol.CommittedIncrement{Timestamp: uint64(a.Timestamp), TransactionId: bytes.Clone(a.current.transactionID)}
	if len(commit.TransactionId) == 0 && a.Timestamp != 0 {
		commit.PartitionId = a.current.partition.PartitionId
	}
	for _, increment := range update.Increments {
		if len(increment.Constant) == 0 && a.Timestamp != 0 {
			commit.Inverse = append(commit.Inverse, &protocol.ColumnIncrement{
				ColumnId: increment.ColumnId, NegativeSum: -increment.PositiveSum, PositiveSum: -increment.NegativeSum,
			})
		}
	}
	return append(slices.Clip(commits), commit) // A pinned or split copy of the fragment may share the array.
}

// writeBatchVersions ends the batch of write, whose last row is finalRow. It writes the row once for each of commits,
// in timestamp order. Members set equal constants, so each version is the next one minus that one's amounts.
func (a *Applier) writeBatchVersions(write *protocol.PreparedWrite, finalRow []byte, commits []*protocol.CommittedIncrement) (err error) {
	if len(commits) == 0 {
		commits = []*protocol.CommittedIncrement{{}}
	}
	commits = slices.SortedStableFunc(slices.Values(commits), func(left, right *protocol.CommittedIncrement) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), bytes.Compare(left.TransactionId, right.TransactionId))
	})
	rows, schema := slices.Repeat([][]byte{finalRow}, len(commits)), a.current.state.tables[write.Increment.Update.TableId].schema
	for index := len(commits) - 1; index > 0 && schema != nil; index-- {
		a.memory.addBytes(len(finalRow) + writeMemoryBytes)
		if rows[index-1], err = expression.ApplyIncrementsInPlace(schema, rows[index], commits[index].Inverse); err != nil {
			return fmt.Errorf("compute the version of row %x before timestamp %d: %s", write.Key, commits[index].Timestamp, err.Error())
		}
	}
	timestamp, transactionID, previousRow := a.Timestamp, a.current.transactionID, write.Value
	for index, row := range rows {
		a.Timestamp, a.current.transactionID = hlc.Timestamp(commits[index].Timestamp), commits[index].TransactionId
		a.current.commitPartitionID = commits[index].PartitionId
		a.addWrite(write.Key, previousRow, row)
		previousRow = row
	}
	a.Timestamp, a.current.transactionID, a.current.commitPartitionID = timestamp, transactionID, a.current.partition.PartitionId
	return nil
}
