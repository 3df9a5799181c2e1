package kvclient

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// RetainCachedReads adds to set the cached rows that it lacks: those that a write has read, or a lock has returned.
// A query gets them without a request to a store. set is from NewReadSet, and is the same in all calls.
func (t *Transaction) RetainCachedReads(set *ReadSet) {
	for ; t.retainedCheckCount < len(t.rowChecks); t.retainedCheckCount++ {
		check := t.rowChecks[t.retainedCheckCount]
		read := t.reads[string(check.Key)]
		// A query takes a written row from the write, and other increments may change a row whose lock they share.
		if !read.isCached || read.isRetained || t.writes.Find(check.Key) >= 0 || t.locks.findLock(check.Key).mode == rowlock.Increment {
			continue
		}
		schema := t.schemas[slices.IndexFunc(t.schemas, func(known *rowcodec.Schema) bool { return known.Table.Id == check.TableId })]
		// A query never uses a cached entry of a local index, and a scan of its key would return the row instead.
		if indexID, _ := rowcodec.GetIndexID(schema.Table.Layout, check.Key); indexID == check.TableId {
			set.addReads(1, len(read.value), t.client.newKeyRead(schema, Row{check.Key, read.value}, partitionVersion{}, nil))
			t.markRetained(check.Key)
		}
	}
}

// markRetained keeps RetainCachedReads from adding keys again, which would count twice against maxRetainedReads.
func (t *Transaction) markRetained(keys ...[]byte) {
	for _, key := range keys {
		if read, wasRead := t.reads[string(key)]; wasRead {
			read.isRetained = true
			t.reads[string(key)] = read
		}
	}
}
