package store

import (
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// findLeader returns the local replica that owns key, if it leads.
func (s *Store) findLeader(key []byte) (*replica, *protocol.Failure) {
	s.requestCount.Add(1)
	r := s.replicas.find(key)
	if r == nil {
		return nil, s.newNotOwnerFailure(key)
	}
	failure := r.checkLeading()
	if failure != nil {
		r.group.RecordRedirect()
	}
	return r, failure
}

func (r *replica) checkLeading() *protocol.Failure {
	if r.group.GetStatus().Leading {
		return nil
	}
	r.group.CheckLeader()
	return r.newRefusal(false)
}

// checkServing returns a failure unless the applied state lets the replica serve key.
func (r *replica) checkServing(key []byte) *protocol.Failure {
	state := r.state.Load()
	if !state.Partition.ContainsKey(key) {
		return r.store.newNotOwnerFailure(key)
	}
	if state.FrozenFor != 0 {
		return protocol.NewFailure(protocol.FailureCode_UNAVAILABLE, "partition %d is being merged into partition %d", r.id, state.FrozenFor)
	}
	return nil
}

func (s *Store) newNotOwnerFailure(key []byte) *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_NOT_OWNER, "the addressed partition on store %d does not own key %.32x", s.config.Identity.StoreId, key)
}

// newRefusal describes a request that the replica cannot finish as leader.
func (r *replica) newRefusal(wasProposed bool) *protocol.Failure {
	storeID := r.store.config.Identity.StoreId
	if wasProposed {
		return protocol.NewFailure(protocol.FailureCode_OUTCOME_UNKNOWN, "store %d stopped leading partition %d after it proposed the request", storeID, r.id)
	}
	failure := protocol.NewFailure(protocol.FailureCode_NOT_LEADER, "store %d does not lead partition %d", storeID, r.id)
	if failure.LacksQuorum = r.group.LacksQuorum() && r.store.GetClusterVersion() >= clusterversion.V5; failure.LacksQuorum {
		failure.Message += ", and hears no quorum of its replicas"
	}
	return failure
}

func newInvalidFailure(err error) *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST, "invalid request: %v", err)
}

func newUnavailableFailure(err error) *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_UNAVAILABLE, "%v", err)
}

// completeFailure counts a failure and adds the routes for key.
func (s *Store) completeFailure(failure *protocol.Failure, key []byte) {
	if len(key) > 0 { // A router's probe has none.
		s.metrics.countFailure(failure.Code)
	}
	failure.Routes = s.replicas.findRoutes(key)
}
