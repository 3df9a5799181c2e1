package store

// readsFormerLog reports whether the read asks any replica for its log of changes; see protocol.ListStep.PartitionId.
// Applied writes are committed, and the sender does not take the answer for the latest state, so it needs no confirmation.
func (q *read) readsFormerLog() bool {
	step := q.request.List
	return step.GetView() != nil && step.PartitionId != 0 && q.request.Scan != nil
}

func (q *read) startFormerLogRead() {
	r := q.store.replicas.find(q.request.Key)
	if r == nil || r.id != q.request.List.PartitionId {
		q.refuse(q.store.newNotOwnerFailure(q.request.Key))
		return
	}
	q.replica = r
	q.submit()
}
