package protocol

// MethodReportTerm takes a TermReport with only a partition id, and returns the store's.
const MethodReportTerm Method = 9

// Satisfies reports whether r comes from the replica that required names, and has no higher term.
func (r *TermReport) Satisfies(required *TermReport) bool {
	return r.ClusterId == required.ClusterId && r.PartitionId == required.PartitionId &&
		r.ReplicaId == required.ReplicaId && r.Term <= required.Term
}
