package kvclient

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

// readGroupID selects the reads that one request can check: those of one log of
// changes or, without a cursor, those of one state of a partition.
type readGroupID struct {
	logID   uint64
	version partitionVersion
}

// findChangedReads separates the reads whose rows may have changed since from
// those whose rows have not. It sends one small request for each partition.
func (c *Client) findChangedReads(ctx context.Context, reads []*recordedRead) (changed, unchanged []*recordedRead, err error) {
	var groups [][]*recordedRead
	groupIndexes := map[readGroupID]int{}
	for _, read := range reads {
		id := readGroupID{logID: read.cursor.GetLogId()}
		if id.logID == 0 {
			id.version = read.version
		}
		if id == (readGroupID{}) {
			changed = append(changed, read)
		} else if groupIndex, found := groupIndexes[id]; found {
			groups[groupIndex] = append(groups[groupIndex], read)
		} else {
			groupIndexes[id], groups = len(groups), append(groups, []*recordedRead{read})
		}
	}
	isUnchanged := make([]bool, len(groups))
	err = runUntilError(len(groups), func(index int) (err error) {
		isUnchanged[index], err = c.checkReadGroup(ctx, groups[index])
		return err
	})
	for index, group := range groups {
		if isUnchanged[index] {
			unchanged = append(unchanged, group...)
		} else {
			changed = append(changed, group...)
		}
	}
	return changed, unchanged, err
}

func (c *Client) checkReadGroup(ctx context.Context, group []*recordedRead) (isUnchanged bool, err error) {
	first, version := group[0], group[0].version
	probe := first.selection.WithSpan(first.selection.Start, first.selection.End)
	probe.Filter = nil
	request := &protocol.ReadRequest{Key: probe.Start, Scan: &protocol.ScanRequest{Selection: probe, CountOnly: true, RowLimit: 1}}
	if first.cursor != nil {
		check := &protocol.ChangeCheck{Cursor: first.cursor}
		for _, read := range group {
			if check.Selections = append(check.Selections, read.selection); read.cursor.Position < check.Cursor.Position {
				check.Cursor = read.cursor
			}
			if read.version != version {
				version = partitionVersion{}
			}
		}
		request.ChangeCheck = check
	}
	response, err := c.read(ctx, first.schema, request)
	return err == nil && (response.IsUnchanged || version != partitionVersion{} && getVersion(request, response) == version), err
}
