package kvclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// readGroupID selects the reads that one request can check: those of one log of
// changes or, without a cursor, those of one state of a partition.
type readGroupID struct {
	logID, position uint64
	version         partitionVersion
}

// findChangedReads separates the reads whose rows may have changed since from
// those whose rows have not. It sends one small request for each partition, which
// checks all its reads from the earliest of their cursors.
func (c *Client) findChangedReads(ctx context.Context, reads []*recordedRead) (changed, unchanged []*recordedRead, err error) {
	return c.checkReadGroups(ctx, reads, false)
}

// areReadsUnchanged is findChangedReads for a caller that cannot read again. It does not count a write that precedes
// the cursor of the affected read, which can take a second round with one request for each cursor.
func (c *Client) areReadsUnchanged(ctx context.Context, reads []*recordedRead) (bool, error) {
	changed, _, err := c.findChangedReads(ctx, reads)
	if len(changed) > 1 {
		changed, _, err = c.checkReadGroups(ctx, changed, true)
	}
	return err == nil && len(changed) == 0, err
}

func (c *Client) checkReadGroups(
	ctx context.Context, reads []*recordedRead, groupsByCursor bool,
) (changed, unchanged []*recordedRead, err error) {
	var groups [][]*recordedRead
	groupIndexes := map[readGroupID]int{}
	for _, read := range reads {
		id := readGroupID{logID: read.cursor.GetLogId()}
		if id.logID == 0 {
			id.version = read.version
		} else if groupsByCursor {
			id.position = read.cursor.Position
		}
		if id == (readGroupID{}) {
			changed = append(changed, read)
		} else if groupIndex, found := groupIndexes[id]; found {
			groups[groupIndex] = append(groups[groupIndex], read)
		} else {
			groupIndexes[id], groups = len(groups), append(groups, []*recordedRead{read})
		}
	}
	requests := make([]*protocol.ReadRequest, len(groups))
	for index, group := range groups {
		requests[index] = newChangeCheck(group)
	}
	responses, err := c.readAll(ctx, requests, nil, func(op operation, index int) (*protocol.ReadResponse, error) {
		return c.readInto(op, groups[index][0].schema, requests[index], &protocol.ReadResponse{})
	})
	if err != nil {
		return nil, nil, err
	}
	for index, group := range groups {
		version := getVersion(requests[index], responses[index])
		for _, read := range group {
			if responses[index].IsUnchanged || read.version == version && version != (partitionVersion{}) {
				unchanged = append(unchanged, read)
			} else {
				changed = append(changed, read)
			}
		}
	}
	return changed, unchanged, nil
}

// newChangeCheck returns a request whose response also has the partition's version.
func newChangeCheck(group []*recordedRead) *protocol.ReadRequest {
	first := group[0]
	probe := first.selection.WithSpan(first.selection.Start, first.selection.End)
	probe.Filter = nil
	request := &protocol.ReadRequest{Key: probe.Start, Scan: &protocol.ScanRequest{Selection: probe, CountOnly: true, RowLimit: 1}}
	if first.cursor != nil {
		check := &protocol.ChangeCheck{Cursor: first.cursor}
		for _, read := range group {
			if check.Selections = append(check.Selections, read.selection); read.cursor.Position < check.Cursor.Position {
				check.Cursor = read.cursor
			}
		}
		request.ChangeCheck = check
	}
	return request
}
