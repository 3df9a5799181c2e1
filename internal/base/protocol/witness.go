package protocol

// MethodGetWitnesses is served by controllers: WitnessRequest, WitnessResponse.
const MethodGetWitnesses Method = 70

// FindSoleVoter returns the only voter that is not on a forgotten store, or nil if
// there are more. In a joint configuration it considers the old voters. isForgotten may be nil.
func (d *Descriptor) FindSoleVoter(isForgotten func(storeID uint64) bool) (voter *Replica) {
	for _, replica := range d.GetReplicas() {
		if replica.IsOldVoter() && (isForgotten == nil || !isForgotten(replica.StoreId)) {
			if voter != nil {
				return nil
			}
			voter = replica
		}
	}
	return voter
}

// GetNextGeneration returns the partition's generation after the command has taken
// effect. It returns 0 for a nil command.
func (c *ControlCommand) GetNextGeneration() uint64 {
	switch c.GetCommand().(type) {
	case *ControlCommand_Split, *ControlCommand_Membership, *ControlCommand_Unfreeze, *ControlCommand_CommitMerge:
		return max(c.ExpectedGeneration, c.GetCommitMerge()) + 1
	default:
		return c.GetExpectedGeneration()
	}
}

// CanHaveSoleVoter reports whether one replica can commit alone: it is the only voter, or
// one of two, of which the operator may forget the other at any time.
func (d *Descriptor) CanHaveSoleVoter() bool { return !d.IsJoint() && len(d.ListVoterStoreIDs()) <= 2 }
