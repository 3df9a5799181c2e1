package protocol

// MethodReportTerm takes a TermReport with only a partition id and the leader's store id, and returns the store's.
const MethodReportTerm Method = 9

// Satisfies reports whether r comes from the replica that required names, has no higher term, and neither side knows a later process of the other.
func (r *TermReport) Satisfies(required *TermReport) bool {
	return r.ClusterId == required.ClusterId && r.PartitionId == required.PartitionId &&
		r.ReplicaId == required.ReplicaId && r.Term <= required.Term &&
		!IsSuperseded(r.ProcessNumber, required.ProcessNumber) && !IsSuperseded(required.LeaderProcessNumber, r.LeaderProcessNumber)
}

// IsSuperseded reports whether processNumber is below highestNumber. A binary of cluster version 4 has number 0, and is not ordered.
func IsSuperseded(processNumber, highestNumber uint64) bool {
	return processNumber != 0 && processNumber < highestNumber
}
