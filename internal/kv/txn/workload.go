package txn

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// workload is what a commit verifies and applies, or the part of that in one partition.
type workload struct {
	clockColumns rowcodec.ColumnSet // Of the last mutation.
	mutations    []*protocol.Mutation
	rowChecks    []*protocol.RowCheck
	rangeChecks  []*protocol.RangeCheck // The pieces of one check share its Digest.
	emptyKey     []byte                 // Set only if there is nothing else: the key of a bare commit.
}

func (w *workload) addMutation(m *kvclient.Mutation) {
	w.mutations = w.mutations[:len(w.mutations)+1]
	encoded := w.mutations[len(w.mutations)-1]
	encoded.Kind, encoded.TableId, encoded.TableVersion = m.Kind, m.Schema.Table.Id, m.Schema.Table.Version
	encoded.Key, encoded.Row, encoded.Filter, encoded.Assignments = m.Key, m.Row, m.Filter, m.Assignments
	w.clockColumns = m.ClockColumns
}

// getFirstKey returns a key of w, preferably a written one.
func (w *workload) getFirstKey() []byte {
	switch {
	case len(w.mutations) > 0:
		return w.mutations[0].Key
	case len(w.rowChecks) > 0:
		return w.rowChecks[0].Key
	case len(w.rangeChecks) > 0:
		return w.rangeChecks[0].Selection.Start
	}
	return w.emptyKey
}

// fillRequest overwrites request and returns it.
func (w *workload) fillRequest(request *protocol.WriteRequest, step *protocol.TransactionStep) *protocol.WriteRequest {
	*request = protocol.WriteRequest{Key: w.getFirstKey(), Mutations: w.mutations, RowChecks: w.rowChecks, RangeChecks: w.rangeChecks}
	if step != nil {
		request.Command = &protocol.WriteRequest_Step{Step: step}
	}
	return request
}

// getBounds returns the least key of w, and the greatest key or range end.
func (w *workload) getBounds() (least, greatest []byte, isEndOfRange bool) {
	least = w.getFirstKey()
	greatest = least
	include := func(key []byte) {
		if bytes.Compare(key, least) < 0 {
			least = key
		} else if bytes.Compare(key, greatest) > 0 {
			greatest = key
		}
	}
	for _, encoded := range w.mutations {
		include(encoded.Key)
	}
	for _, check := range w.rowChecks {
		include(check.Key)
	}
	for _, check := range w.rangeChecks {
		include(check.Selection.Start)
	}
	for _, check := range w.rangeChecks {
		if bytes.Compare(check.Selection.End, greatest) > 0 {
			greatest, isEndOfRange = check.Selection.End, true
		}
	}
	return least, greatest, isEndOfRange
}

func (w *workload) isInside(entry *partitionmap.Entry) bool {
	least, greatest, isEndOfRange := w.getBounds()
	return entry.ContainsKey(least) && (entry.ContainsKey(greatest) || isEndOfRange && entry.End == string(greatest))
}

// getSpan returns a span that overlaps every partition with a key of w. It
// shares no memory with w. Index entries lie under their rows' hash vectors,
// which no boundary cuts.
func (w *workload) getSpan() *protocol.KeySpan {
	least, greatest, isEndOfRange := w.getBounds()
	if !isEndOfRange {
		greatest = protocol.GetNextKey(greatest)
	}
	return &protocol.KeySpan{Start: bytes.Clone(least), End: bytes.Clone(greatest)}
}

// divideWorkload cuts w at the cached partition boundaries and keeps the order
// of the mutations. The first part has w's first key.
func (c *Client) divideWorkload(op *kvclient.Operation, w *workload) ([]*workload, error) {
	d := divider{client: c, op: op}
	for _, encoded := range w.mutations {
		part, err := d.findPart(encoded.Key)
		if err != nil {
			return nil, err
		}
		part.mutations = append(part.mutations, encoded)
	}
	for _, check := range w.rowChecks {
		part, err := d.findPart(check.Key)
		if err != nil {
			return nil, err
		}
		part.rowChecks = append(part.rowChecks, check)
	}
	for _, check := range w.rangeChecks {
		for start := check.Selection.Start; bytes.Compare(start, check.Selection.End) < 0; {
			part, err := d.findPart(start)
			if err != nil {
				return nil, err
			}
			piece := check.Selection.Clip(start, []byte(part.end))
			part.rangeChecks, start = append(part.rangeChecks, &protocol.RangeCheck{Selection: piece, Digest: check.Digest}), piece.End
		}
	}
	return d.parts, nil
}

type spanWorkload struct {
	workload
	start, end string
}

// divider fixes each boundary when it first meets it. The routes may change
// meanwhile, and two mutations of one row must not land in different parts.
type divider struct {
	client *Client
	op     *kvclient.Operation
	spans  []*spanWorkload // Sorted and disjoint.
	parts  []*workload     // In order of creation.
}

func (d *divider) findPart(key []byte) (*spanWorkload, error) {
	index := sort.Search(len(d.spans), func(index int) bool { return d.spans[index].end > string(key) })
	if index < len(d.spans) && d.spans[index].start <= string(key) {
		return d.spans[index], nil
	}
	entry, err := d.client.FindRoute(d.op, key)
	if err != nil {
		return nil, err
	}
	part := &spanWorkload{start: entry.Start, end: entry.End}
	if index > 0 {
		part.start = max(part.start, d.spans[index-1].end)
	}
	if index < len(d.spans) {
		part.end = min(part.end, d.spans[index].start)
	}
	d.spans, d.parts = slices.Insert(d.spans, index, part), append(d.parts, &part.workload)
	return part, nil
}
