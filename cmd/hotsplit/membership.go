package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const forgetWarning = `Use it only if the disk will never return. Restarted replicas stop waiting for
it, and so can no longer detect that their own disk was rolled back.`

const partialForgetWarning = `With --partial, the store may return to the partitions that have no majority
without it. The others take the same risk until it has returned: if a restarted
disk is an old copy, writes that only that disk and this store had are lost.`

func newStoreAdminCommands() []*cobra.Command {
	return []*cobra.Command{
		newDrainCommand(),
		newStoreChangeCommand(protocol.StoreAction_STORE_ACTION_UNDRAIN, "accepts replicas again", &cobra.Command{
			Use: "undrain STORE", Short: "Let a drained store receive replicas again",
		}),
		newStoreChangeCommand(protocol.StoreAction_STORE_ACTION_REMOVE, "was removed; delete its data directory once its process has exited", &cobra.Command{
			Use: "remove STORE", Short: "Remove a store that has no replicas from the cluster",
		}),
		newStoreForgetCommand(),
		newCheckStopCommand(),
	}
}

func newStoreForgetCommand() *cobra.Command {
	var isForced, isPartial bool
	command := &cobra.Command{
		Use: "forget STORE", Short: "Declare a stopped store gone for good", Args: cobra.ExactArgs(1),
		Long: "Declare a stopped store gone for good and rebuild its replicas at once. This is\n" +
			"refused if one of its partitions would have no majority of running voters.\n" + forgetWarning + "\n\n" + partialForgetWarning,
	}
	command.Flags().BoolVar(&isForced, "force", false, "accept that partitions without a majority may be lost for good")
	command.Flags().BoolVar(&isPartial, "partial", false, "accept the risk of an old disk only in partitions that have a majority without the store")
	command.MarkFlagsMutuallyExclusive("force", "partial")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if isForced {
			return session.forgetStoreByForce(ctx, arguments[0])
		}
		action, outcome := protocol.StoreAction_STORE_ACTION_FORGET, "is gone for good; its replicas are being rebuilt"
		if isPartial {
			action, outcome = protocol.StoreAction_STORE_ACTION_PARTIAL_FORGET, "is given up where a majority remains, and may return to the other partitions"
		}
		if err := session.changeStore(ctx, arguments[0], action); err != nil {
			return err
		}
		return session.printMessage("store %s %s", arguments[0], outcome)
	})
}

func newStoreChangeCommand(action protocol.StoreAction, outcome string, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		if err := session.changeStore(ctx, arguments[0], action); err != nil {
			return err
		}
		return session.printMessage("store %s %s", arguments[0], outcome)
	})
}

func (s *adminSession) changeStore(ctx context.Context, store string, action protocol.StoreAction) error {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	return s.controller.ChangeStore(ctx, store, action)
}

func newDrainCommand() *cobra.Command {
	var isWaiting bool
	command := &cobra.Command{
		Use:   "drain STORE",
		Short: "Move all replicas off a store",
		Long: `Move all replicas off a store, given by id or address, and place no new ones on
it. The drain continues if this command is interrupted.`,
		Example: "  hotsplit store drain 4 --dir data",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isWaiting, "wait", true, "print progress until the store is empty")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		name := arguments[0]
		if err := session.changeStore(ctx, name, protocol.StoreAction_STORE_ACTION_DRAIN); err != nil {
			return err
		}
		if !isWaiting {
			return session.printMessage("store %s is draining", name)
		}
		if err := session.waitUntilDrained(ctx, name); err != nil {
			return err
		}
		return session.printMessage("store %s is empty; to remove it, run \"hotsplit store remove %s\"", name, name)
	})
}

func (s *adminSession) waitUntilDrained(ctx context.Context, name string) error {
	var printedCount uint32
	for ; ; time.Sleep(statusPollInterval) {
		status, err := s.getStatus(ctx)
		if err != nil {
			return err
		}
		var replicaCount uint32
		var sizeBytes uint64
		for _, store := range status.Stores {
			if store.Address == name || strconv.FormatUint(store.StoreId, 10) == name {
				replicaCount, sizeBytes = replicaCount+store.ReplicaCount, sizeBytes+store.SizeBytes
			}
		}
		if replicaCount == 0 {
			return nil
		}
		if replicaCount != printedCount && !s.isJSON {
			printedCount = replicaCount
			fmt.Fprintf(s.output, "store %s: %d replicas and %s left\n", name, replicaCount, humanize.IBytes(sizeBytes))
		}
	}
}

func newControllerAdminCommands() []*cobra.Command {
	remove := newAdminCommand(&cobra.Command{
		Use:     "remove ADDRESS",
		Short:   "Remove a controller from the group",
		Long:    "Remove a controller from the group. To replace one, first start its successor\nwith an empty data directory and --join.",
		Example: "  hotsplit controller remove 10.0.0.3:7000 --controllers 10.0.0.1:7000 --cert-dir certs/admin",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, session *adminSession, arguments []string) error {
		return session.removeController(ctx, arguments[0], nil)
	})
	forget := newAdminCommand(&cobra.Command{
		Use:   "forget ADDRESS",
		Short: "Declare a stopped controller gone for good, even without a leader",
		Long:  "Tell every running controller that a stopped one is gone for good, then remove it.\nIf a controller with an empty disk runs at ADDRESS, it replaces the forgotten one.\n" + forgetWarning,
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, session *adminSession, arguments []string) error {
		memberIDs, hasSuccessor, err := session.forgetController(ctx, arguments[0])
		if err != nil {
			return err
		}
		if hasSuccessor {
			return session.printMessage("the earlier disk of controller %s is gone for good; the running controller replaces it", arguments[0])
		}
		if err := session.removeController(ctx, arguments[0], memberIDs); err != nil {
			return fmt.Errorf("%w; the removal of controller %s is not confirmed, and without it its peers ignore it only until it returns", err, arguments[0])
		}
		return nil
	})
	return []*cobra.Command{remove, forget}
}

// removeController removes the member at address if memberIDs has its id. Nil means the present member.
func (s *adminSession) removeController(ctx context.Context, address string, memberIDs []uint64) error {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	status, err := s.getStatus(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(status.Controllers, func(member *protocol.ControllerStatus) bool { return member.Address == address })
	if index < 0 {
		return fmt.Errorf("unknown controller %q: expected an address from \"hotsplit status\"", address)
	}
	controllerID := status.Controllers[index].ControllerId
	if memberIDs != nil && !slices.Contains(memberIDs, controllerID) {
		return s.printMessage("the earlier disk of controller %s is gone for good; another controller has replaced it", address)
	}
	if err := s.controller.RemoveController(ctx, address, controllerID); err != nil {
		return err
	}
	return s.printMessage("controller %s was removed; stop it and delete its data directory", address)
}

// forgetController tells each member that it can reach, since a group that
// waits for the missing one has no leader to pass the message on. It returns
// the members at address, and whether a successor with another disk runs there.
func (s *adminSession) forgetController(ctx context.Context, address string) (memberIDs []uint64, hasSuccessor bool, err error) {
	if err := s.controller.DiscoverCluster(ctx); err != nil {
		return nil, false, fmt.Errorf("forget controller %s: %w", address, err)
	}
	addresses, request := s.controller.GetAddresses(), &protocol.ProbeControllerRequest{ForgetAddresses: []string{address}}
	var recipients []string
	var group *protocol.Descriptor
	isUp := map[uint64]bool{}
	for index := 0; index < len(addresses); index++ {
		probe, err := s.controller.ProbeController(ctx, addresses[index], &protocol.ProbeControllerRequest{})
		if err != nil {
			continue
		}
		if addresses[index] == address {
			hasSuccessor, request.SuccessorId = true, probe.Identity.GetStoreId()
		}
		recipients, isUp[probe.Identity.GetStoreId()] = append(recipients, addresses[index]), true
		if known := probe.Route.GetPartition(); known.GetGeneration() > group.GetGeneration() {
			group = known
		}
		for _, member := range probe.Route.GetPartition().GetReplicas() {
			if member.Address == address {
				memberIDs = append(memberIDs, member.StoreId)
			}
			if !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	if len(memberIDs) == 0 {
		return nil, false, fmt.Errorf("none of the %d controllers that answered has a member at %q", len(recipients), address)
	}
	if !slices.ContainsFunc(memberIDs, func(memberID uint64) bool { return memberID != request.SuccessorId }) {
		return nil, false, fmt.Errorf("controller %s is running; use \"hotsplit controller remove\"", address)
	}
	isForgotten := func(memberID uint64) bool { return !isUp[memberID] && slices.Contains(memberIDs, memberID) }
	isRunning := func(memberID uint64) bool { return isUp[memberID] }
	if !group.HasQuorumWithProxies(isRunning, isForgotten) && !group.HasTwoOfFourVoters(isRunning) {
		return nil, false, fmt.Errorf("forget controller %s: the running voters would be no majority; not forgotten. %s",
			address, "Start another controller, or restore a backup")
	}
	request.ForgetIds = memberIDs
	var errs []error
	for _, recipient := range recipients {
		_, err := s.controller.ProbeController(ctx, recipient, request)
		errs = append(errs, err)
	}
	return memberIDs, hasSuccessor, errors.Join(errs...)
}
