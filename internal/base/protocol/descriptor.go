package protocol

import (
	"bytes"
	"fmt"
)

// ContainsKey reports whether the partition owns key.
func (d *Descriptor) ContainsKey(key []byte) bool {
	return bytes.Compare(d.Start, key) <= 0 && bytes.Compare(key, d.End) < 0
}

// Overlaps reports whether the two partitions have a key in common.
func (d *Descriptor) Overlaps(other *Descriptor) bool {
	return bytes.Compare(d.Start, other.End) < 0 && bytes.Compare(other.Start, d.End) < 0
}

// FindReplicaOnStore returns the member on storeID, or nil.
func (d *Descriptor) FindReplicaOnStore(storeID uint64) *Replica {
	for _, replica := range d.Replicas {
		if replica.StoreId == storeID {
			return replica
		}
	}
	return nil
}

// FindDataReplicaOnStore returns the member on storeID if it has rows, or nil.
func (d *Descriptor) FindDataReplicaOnStore(storeID uint64) *Replica {
	if replica := d.FindReplicaOnStore(storeID); replica.HasRows() {
		return replica
	}
	return nil
}

// FindReplica returns the member with replicaID, or nil.
func (d *Descriptor) FindReplica(replicaID uint64) *Replica {
	for _, replica := range d.Replicas {
		if replica.ReplicaId == replicaID {
			return replica
		}
	}
	return nil
}

// ListVoterStoreIDs returns the stores that have rows and vote once any joint configuration
// ends, in the order of Replicas. A nil descriptor has none.
func (d *Descriptor) ListVoterStoreIDs() (storeIDs []uint64) {
	for _, replica := range d.GetReplicas() {
		if replica.IsNewVoter() && replica.HasRows() {
			storeIDs = append(storeIDs, replica.StoreId)
		}
	}
	return storeIDs
}

// IsJoint reports whether the membership is a joint configuration.
func (d *Descriptor) IsJoint() bool {
	for _, replica := range d.Replicas {
		if replica.IsNewVoter() != replica.IsOldVoter() {
			return true
		}
	}
	return false
}

// IsNewVoter reports whether the replica votes once any joint configuration ends.
func (r *Replica) IsNewVoter() bool {
	return r.Role == ReplicaRole_ROLE_VOTER || r.Role == ReplicaRole_ROLE_INCOMING
}

// IsOldVoter reports whether the replica voted before any joint configuration began.
func (r *Replica) IsOldVoter() bool {
	return r.Role != ReplicaRole_ROLE_LEARNER && r.Role != ReplicaRole_ROLE_INCOMING
}

// NewFailure returns a Failure with a formatted message.
func NewFailure(code FailureCode, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
