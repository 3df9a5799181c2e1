package txn

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// choosePermanentPrimary moves the first mutation of a permanent table to the front of w. known may be nil.
//
// Invariant: no temporary table has the commit record of a write to a permanent one. So snapshots and backups need none of them.
func (w *workload) choosePermanentPrimary(known *catalog.Snapshot) {
	isPermanent := func(m *protocol.Mutation) bool { return !known.IsTemporaryGroup(hashvector.GetGroupID(m.Key)) }
	if index := slices.IndexFunc(w.mutations, isPermanent); index > 0 {
		primary := w.mutations[index]
		copy(w.mutations[1:], w.mutations[:index])
		w.mutations[0] = primary
	}
}
