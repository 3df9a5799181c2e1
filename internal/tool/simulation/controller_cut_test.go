package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// findLeadingController returns the controller that answers as the leader, or nil.
func (c *cluster) findLeadingController() *node {
	for _, n := range c.controllers {
		ctx, cancel := newCallContext()
		probe, err := c.control.ProbeController(ctx, n.address, &protocol.ProbeControllerRequest{})
		if cancel(); err == nil && probe.Route.GetLeaderStoreId() == probe.Identity.GetStoreId() {
			return n
		}
	}
	return nil
}

func runControllerCut(t *testing.T, listCutNodes func(*scenario) []*node) {
	runWithControllers(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		first := s.findLeadingController()
		defer s.cut([]*node{first}, listCutNodes(s))()
		var second *node
		waitUntil("hand over", 2*stepTimeout, func() error {
			if second = s.findLeadingController(); second == nil || second == first {
				return errors.New("no other controller leads")
			}
			return nil
		})
		if time.Sleep(stepTimeout); s.findLeadingController() != second {
			failf("%s has handed over although all nodes reach it", second.name)
		}
	})
}

func TestControllerThatNoStoreReachesHandsOver(t *testing.T) {
	runControllerCut(t, func(s *scenario) []*node { return s.stores })
}

func TestControllerThatNoRouterReachesHandsOver(t *testing.T) {
	runControllerCut(t, func(s *scenario) []*node { return s.routers })
}

func TestControllerKeepsLeadingWhileAllOtherNodesAreDown(t *testing.T) {
	runWithControllers(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		leader := s.findLeadingController()
		heal := s.cut(s.controllers, slices.Concat(s.stores, s.routers))
		for range stepTimeout / time.Second {
			if time.Sleep(time.Second); s.findLeadingController() != leader {
				failf("%s has handed over although no node reaches another controller", leader.name)
			}
		}
		heal()
	})
}

// The routers reach only one controller, and the stores reach only the others.
func TestControllerLeadershipSettlesWhereTheStoresReachIt(t *testing.T) {
	runWithControllers(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		first := s.findLeadingController()
		routerSide := s.controllers[(slices.Index(s.controllers, first)+1)%len(s.controllers)]
		storeSide := slices.DeleteFunc(slices.Clone(s.controllers), func(n *node) bool { return n == routerSide })
		defer s.cut(storeSide, s.routers)()
		defer s.cut([]*node{routerSide}, s.stores)()
		const settleTimeout, observationSeconds = time.Minute, 45
		time.Sleep(settleTimeout)
		for range observationSeconds {
			if time.Sleep(time.Second); !slices.Contains(storeSide, s.findLeadingController()) {
				failf("no controller that the stores reach leads, over %v after the cut", settleTimeout)
			}
		}
	})
}
