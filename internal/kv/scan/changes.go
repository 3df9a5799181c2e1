package scan

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// readGroupID selects the reads that one request can check: those of one log of
// changes or, without a cursor, those of one state of a partition.
type readGroupID struct {
	logID, position uint64
	version         PartitionVersion
}

// findChangedReads separates the reads whose rows may have changed since from
// those whose rows have not. It sends one small request for each partition, which
// checks all its reads from the earliest of their cursors.
func (c *Reader) findChangedReads(ctx context.Context, reads []*RecordedRead) (changed, unchanged []*RecordedRead, err error) {
	return c.checkReadGroups(ctx, groupReads(reads, false), newChangeCheck)
}

// areReadsUnchanged is findChangedReads for a caller that cannot read again. It does not count a write that precedes
// the cursor of the affected read, which can take a second round with one request for each cursor.
func (c *Reader) areReadsUnchanged(ctx context.Context, reads []*RecordedRead) (bool, error) {
	changed, _, err := c.findChangedReads(ctx, reads)
	if len(changed) > 1 {
		changed, _, err = c.checkReadGroups(ctx, groupReads(changed, true), newChangeCheck)
	}
	return err == nil && len(changed) == 0, err
}

// readGroups are reads divided by readGroupID.
type readGroups struct {
	checkable [][]*RecordedRead
	unknown   []*RecordedRead // These have neither a cursor nor a version.
}

func groupReads(reads []*RecordedRead, groupsByCursor bool) readGroups {
	var groups [][]*RecordedRead
	var unknown []*RecordedRead
	groupIndexes := map[readGroupID]int{}
	for _, read := range reads {
		id := readGroupID{logID: read.cursor.GetLogId()}
		if id.logID == 0 {
			id.version = read.Version
		} else if groupsByCursor {
			id.position = read.cursor.Position
		}
		if id == (readGroupID{}) {
			unknown = append(unknown, read)
		} else if groupIndex, found := groupIndexes[id]; found {
			groups[groupIndex] = append(groups[groupIndex], read)
		} else {
			groupIndexes[id], groups = len(groups), append(groups, []*RecordedRead{read})
		}
	}
	return readGroups{groups, unknown}
}

// groupRequestBuilder returns the request for one of readGroups.checkable.
type groupRequestBuilder func(group []*RecordedRead) *protocol.ReadRequest

// sendGroupRequests returns a request and its response for each of groups.
func (c *Reader) sendGroupRequests(
	ctx context.Context, groups [][]*RecordedRead, newRequest groupRequestBuilder,
) ([]*protocol.ReadRequest, []*protocol.ReadResponse, error) {
	requests := make([]*protocol.ReadRequest, len(groups))
	for index, group := range groups {
		requests[index] = newRequest(group)
	}
	responses, err := c.readAll(ctx, requests, 0, nil, func(op kvclient.Operation, index int) (*protocol.ReadResponse, error) {
		return c.ReadInto(op, groups[index][0].Schema, requests[index], &protocol.ReadResponse{})
	})
	return requests, responses, err
}

func (c *Reader) checkReadGroups(
	ctx context.Context, groups readGroups, newCheck groupRequestBuilder,
) (changed, unchanged []*RecordedRead, err error) {
	requests, responses, err := c.sendGroupRequests(ctx, groups.checkable, newCheck)
	if err != nil {
		return nil, nil, err
	}
	changed = groups.unknown
	for index, group := range groups.checkable {
		version := getVersion(requests[index], responses[index])
		for _, read := range group {
			if responses[index].IsUnchanged || read.Version == version && version != (PartitionVersion{}) {
				unchanged = append(unchanged, read)
			} else {
				changed = append(changed, read)
			}
		}
	}
	return changed, unchanged, nil
}

// newVersionProbe returns a request that reads at most one key of the partition of read.
func newVersionProbe(read *RecordedRead) *protocol.ReadRequest {
	probe := read.Selection.WithSpan(read.Selection.Start, read.Selection.End)
	probe.Filter = nil
	return &protocol.ReadRequest{Key: probe.Start, Scan: &protocol.ScanRequest{Selection: probe, CountOnly: true, RowLimit: 1}}
}

// newChangeCheck returns a request whose response also has the partition's version.
func newChangeCheck(group []*RecordedRead) *protocol.ReadRequest {
	first := group[0]
	request := newVersionProbe(first)
	if first.cursor != nil {
		check := &protocol.ChangeCheck{Cursor: first.cursor}
		for _, read := range group {
			if check.Selections = append(check.Selections, read.Selection); read.cursor.Position < check.Cursor.Position {
				check.Cursor = read.cursor
			}
		}
		request.ChangeCheck = check
	}
	return request
}
