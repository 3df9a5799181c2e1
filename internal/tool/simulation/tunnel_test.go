package simulation

import (
	"slices"
	"testing"
	"time"
)

// The other routers keep store 1 busy, so it has no reason to hand over.
func TestRouterReachesALeaderThroughAFollower(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		leader := s.getStore(s.waitForLeader(s.parentID).LeaderStoreId)
		s.router = s.routers[1].current.router
		heal := s.cut(s.routers[1:2], []*node{leader})
		for start := time.Now(); s.tryWriteWatchedRow() != nil; {
			if time.Since(start) > 5*time.Second {
				failf("the router cannot write %v into its cut from %s", time.Since(start), leader.name)
			}
		}
		for range 200 {
			requireSuccess("write through the tunnel", s.tryWriteWatchedRow())
			time.Sleep(20 * time.Millisecond)
		}
		if _, isLeader := leader.getLocalRoute(s.parentID); !isLeader {
			failf("%s handed over, so no tunnel was needed", leader.name)
		}

		heal()
		time.Sleep(10 * time.Second)
		followers := slices.DeleteFunc(slices.Clone(s.stores), func(n *node) bool { return n == leader })
		defer s.cut(s.routers[1:2], followers)()
		requireSuccess("write directly again", s.tryWriteWatchedRow())
	})
}

// The first router's tunnel brings requests, so the second one's redirects alone do not show the cut.
func TestStoreThatOnlyTunnelsReachHandsOver(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		leader := s.getStore(s.waitForLeader(s.parentID).LeaderStoreId)
		for _, router := range s.routers {
			defer s.cut([]*node{router}, []*node{leader})()
			time.Sleep(4 * time.Second)
		}
		waitFor("hand over the leadership", func() bool {
			_, isLeader := leader.getLocalRoute(s.parentID)
			return !isLeader
		})
	})
}

// A store that answers through its own tunnel cannot relay another.
func TestRouterThatLosesTwoStoresUsesTheThird(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.router = s.routers[1].current.router
		var lostStoreIDs []uint64
		for range 2 {
			leaderID := s.waitForLeader(s.parentID, lostStoreIDs...).LeaderStoreId
			leader := s.getStore(leaderID)
			defer s.cut(s.routers[1:2], []*node{leader})()
			for start := time.Now(); s.tryWriteWatchedRow() != nil; {
				if time.Since(start) > 10*time.Second {
					failf("the router cannot write %v into its cut from %s", time.Since(start), leader.name)
				}
			}
			if lostStoreIDs = append(lostStoreIDs, leaderID); len(lostStoreIDs) == 1 {
				heal := s.cut([]*node{leader}, s.stores)
				s.waitForLeader(s.parentID, leaderID)
				heal()
				time.Sleep(time.Second)
			}
		}
	})
}
