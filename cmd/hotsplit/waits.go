package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
)

// leaderSearchInterval is how long status waits for a leader before it asks the controllers why there is none.
const leaderSearchInterval = time.Second

// noMajorityRemedy replaces forget where that would be refused.
const noMajorityRemedy = "start another one, or restore a backup"

const oldDiskRisk = "If a remaining disk is an old copy, that loses the writes that only it and the missing node had."

var errControllersWaiting = fmt.Errorf("%w until the missing one returns or is forgotten",
	controlclient.ErrUnavailable)

// waitView is a node that does not answer, and for which replicas wait.
type waitView struct {
	Node         string `json:"node"`
	Address      string `json:"address"`
	ReplicaCount uint32 `json:"waiting_replicas"`
	// Remedy ends the wait if the node is gone for good.
	Remedy string `json:"remedy"`
	// Risk is what Remedy may lose.
	Risk    string `json:"risk,omitempty"`
	storeID uint64
}

func newWaitView(node *protocol.NodeAddress) waitView {
	if controller.IsController(&protocol.StoreIdentity{StoreId: node.StoreId}) {
		return waitView{Node: "controller", Address: node.Address, Remedy: "hotsplit controller forget " + node.Address, Risk: oldDiskRisk}
	}
	return waitView{
		Node: fmt.Sprint("store ", node.StoreId), Address: node.Address,
		Remedy: fmt.Sprint("hotsplit store forget ", node.StoreId), Risk: oldDiskRisk, storeID: node.StoreId,
	}
}

func printWaits(output io.Writer, waits []waitView) {
	for _, view := range waits {
		fmt.Fprintf(output, "\n%s at %s is missing, and %s for it.\nStart it, or if its disk is gone for good: %s\n",
			view.Node, escapeText(view.Address),
			english.Plural(int(view.ReplicaCount), "replica waits", "replicas wait"), escapeText(view.Remedy))
		if view.Risk != "" {
			fmt.Fprintln(output, view.Risk)
		}
	}
}

// listWaits asks nodes whom their replicas wait for. It adds the nodes that answer to isUp, and
// leaves out the waits for any node in it, which end by themselves.
func (s *adminSession) listWaits(
	ctx context.Context, clusterID uint64, nodes []*protocol.NodeAddress, isUp map[uint64]bool,
) []waitView {
	views := map[uint64]waitView{}
	request := &protocol.SurveyRequest{ClusterId: clusterID, IncludeWaits: true}
	for storeID, response := range s.controller.SurveyNodes(ctx, nodes, request) {
		isUp[storeID] = true
		for _, awaited := range response.Waits {
			view := cmp.Or(views[awaited.Node.StoreId], newWaitView(awaited.Node))
			view.ReplicaCount += awaited.ReplicaCount
			views[awaited.Node.StoreId] = view
		}
	}
	waits := []waitView{}
	for _, storeID := range slices.Sorted(maps.Keys(views)) {
		if !isUp[storeID] {
			waits = append(waits, views[storeID])
		}
	}
	return waits
}

func (s *adminSession) listStoreWaits(ctx context.Context, status *protocol.ClusterStatus) []waitView {
	var nodes []*protocol.NodeAddress
	isUp := map[uint64]bool{}
	for _, store := range status.Stores {
		isUp[store.StoreId] = store.State == protocol.StoreState_STORE_UP ||
			store.State == protocol.StoreState_STORE_DRAINING
		if isUp[store.StoreId] && (store.Statistics.GetRecoveringCount() > 0 || status.UnavailableCount > 0) {
			nodes = append(nodes, &protocol.NodeAddress{StoreId: store.StoreId, Address: store.Address})
		}
	}
	waits := s.listWaits(ctx, status.ClusterId, nodes, isUp)
	for _, store := range status.Stores {
		index := slices.IndexFunc(waits, func(view waitView) bool { return view.storeID == store.StoreId })
		if index < 0 && store.BlockedCount > 0 { // Its peers have not restarted, and lack only its vote.
			view := newWaitView(&protocol.NodeAddress{StoreId: store.StoreId, Address: store.Address})
			view.ReplicaCount = store.BlockedCount
			index, waits = len(waits), append(waits, view)
		}
		if index >= 0 {
			waits[index].selectRemedy(store, status.UnavailableCount < status.PartitionCount)
		}
	}
	return waits
}

// selectRemedy replaces a forget that would be refused.
func (v *waitView) selectRemedy(store *protocol.StoreStatus, hasAvailablePartition bool) {
	switch {
	case store.RequiredReplicaCount == 0:
	case store.WaivableCount > 0:
		v.Remedy = fmt.Sprint("hotsplit store forget --partial ", store.StoreId)
	case hasAvailablePartition:
		v.Remedy = fmt.Sprint("hotsplit store forget --force ", store.StoreId)
		v.Risk = fmt.Sprintf("That can lose all rows of %s. To keep them, %s.",
			english.Plural(int(store.RequiredReplicaCount), "partition", ""), noMajorityRemedy)
	default:
		v.Remedy, v.Risk = noMajorityRemedy, ""
	}
}

// leaderlessView is the status of a cluster whose controllers wait for a missing one.
type leaderlessView struct {
	ClusterID   string     `json:"cluster_id"`
	Controllers []nodeView `json:"controllers"`
	Stores      []nodeView `json:"stores"`
	Waits       []waitView `json:"missing_nodes"`
}

type nodeView struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	IsUp    bool   `json:"up"`
}

func (v nodeView) formatState() string { return map[bool]string{true: "up", false: "down"}[v.IsUp] }

// getStatusOrWaits is getSettledStatus, unless the controllers cannot elect a leader because they
// wait for a missing one. It then prints what the nodes themselves report, and fails.
func (s *adminSession) getStatusOrWaits(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan *leaderlessView, 1)
	go func() {
		for wait.Sleep(ctx, leaderSearchInterval) == nil {
			if view := s.surveyCluster(ctx); view != nil && ctx.Err() == nil {
				views <- view
				cancel()
			}
		}
	}()
	status, err := s.getSettledStatus(ctx)
	if err == nil || len(views) == 0 {
		return status, err
	}
	return nil, errors.Join(s.printLeaderlessView(<-views), errControllersWaiting)
}

// findNewestProbe returns the answer with the newest membership, or nil if a controller knows of a leader.
func (s *adminSession) findNewestProbe(ctx context.Context) (newest *protocol.ProbeControllerResponse) {
	for _, address := range s.controller.GetAddresses() {
		probe, _ := s.controller.ProbeController(ctx, address, &protocol.ProbeControllerRequest{})
		if probe.GetRoute().GetLeaderStoreId() != 0 {
			return nil
		}
		if probe.GetRoute().GetPartition().GetGeneration() > newest.GetRoute().GetPartition().GetGeneration() {
			newest = probe
		}
	}
	return newest
}

// surveyCluster returns nil unless a controller waits for a missing one.
func (s *adminSession) surveyCluster(ctx context.Context) *leaderlessView {
	probe := s.findNewestProbe(ctx)
	if probe == nil {
		return nil
	}
	identity, controllers, isUp := probe.Identity, probe.Route.Partition.ListNodes(), map[uint64]bool{}
	for _, node := range controllers { // One of an older release answers no survey.
		answer, _ := s.controller.ProbeController(ctx, node.Address, &protocol.ProbeControllerRequest{})
		if answer.GetIdentity().GetStoreId() == node.StoreId {
			isUp[node.StoreId] = true
		}
	}
	waits := slices.Concat(s.listWaits(ctx, identity.ClusterId, controllers, isUp), s.listWitnessWaits(ctx, probe))
	// Without a majority, ending a replica's wait would not help.
	if quorumWaits := listQuorumWaits(probe.Route.Partition, isUp); len(quorumWaits) > 0 {
		waits = slices.DeleteFunc(waits, func(view waitView) bool {
			return slices.ContainsFunc(quorumWaits, func(other waitView) bool { return other.Address == view.Address })
		})
		waits = append(quorumWaits, waits...)
	}
	if len(waits) == 0 {
		return nil
	}
	request := &protocol.SurveyRequest{ClusterId: identity.ClusterId, KnownVersion: &protocol.CatalogCopyVersion{}}
	source := &protocol.NodeAddress{StoreId: identity.StoreId, Address: identity.Address}
	stores := s.controller.SurveyNode(ctx, source, request).GetCopy().GetStores()
	waits = append(waits, s.listWaits(ctx, identity.ClusterId, stores, isUp)...)
	listViews := func(nodes []*protocol.NodeAddress) []nodeView {
		views := []nodeView{}
		for _, node := range nodes {
			views = append(views, nodeView{node.StoreId, node.Address, isUp[node.StoreId]})
		}
		return views
	}
	return &leaderlessView{fmt.Sprintf("%016x", identity.ClusterId), listViews(controllers), listViews(stores), waits}
}

// listQuorumWaits returns the voters that are down, if the others are no majority.
func listQuorumWaits(group *protocol.Descriptor, isUp map[uint64]bool) (waits []waitView) {
	voterIDs := group.ListVoterStoreIDs()
	for _, node := range group.ListNodes() {
		if slices.Contains(voterIDs, node.StoreId) && !isUp[node.StoreId] {
			view := newWaitView(node)
			if view.ReplicaCount = uint32(len(isUp)); len(voterIDs) > 2 {
				view.Remedy, view.Risk = noMajorityRemedy, ""
			}
			waits = append(waits, view)
		}
	}
	if 2*len(waits) < len(voterIDs) {
		return nil
	}
	return waits
}

// listWitnessWaits returns the addresses of --join that are no members, and for which a sole voter waits.
func (s *adminSession) listWitnessWaits(
	ctx context.Context, probe *protocol.ProbeControllerResponse,
) (waits []waitView) {
	group := probe.Route.Partition
	for _, address := range probe.InitialAddresses {
		isMember := slices.ContainsFunc(group.Replicas, func(member *protocol.Replica) bool {
			return member.Address == address
		})
		if isMember || group.FindSoleVoter(nil) == nil {
			continue
		}
		if _, err := s.controller.ProbeController(ctx, address, &protocol.ProbeControllerRequest{}); err != nil {
			remedy := "restart controller " + probe.Identity.Address + " without it in --join"
			waits = append(waits, waitView{Node: "controller", Address: address, ReplicaCount: 1, Remedy: remedy})
		}
	}
	return waits
}

func (s *adminSession) printLeaderlessView(view *leaderlessView) error {
	if s.isJSON {
		return s.printJSON(view)
	}
	fmt.Fprintf(s.output, "cluster %s: no controller leads, so schema changes, splits and moves wait\n\n", view.ClusterID)
	err := printTable(s.output, "CONTROLLER STATE", view.Controllers, func(node nodeView) []any {
		return []any{node.Address, node.formatState()}
	})
	if len(view.Stores) > 0 {
		fmt.Fprintln(s.output)
		err = errors.Join(err, printTable(s.output, "STORE ADDRESS STATE", view.Stores, func(node nodeView) []any {
			return []any{node.ID, node.Address, node.formatState()}
		}))
	}
	printWaits(s.output, view.Waits)
	return err
}
