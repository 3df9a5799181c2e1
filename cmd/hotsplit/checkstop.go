package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

type stopCheckView struct {
	IsSafe        bool     `json:"safe"`
	StoreIDs      []uint64 `json:"stores"`
	BlockingCount uint32   `json:"blocking_partitions"`
	// Reason is empty if stopping the stores is safe.
	Reason string `json:"reason"`
}

func newCheckStopCommand() *cobra.Command {
	var zones []string
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "check-stop [STORE...]",
		Short: "Exit with 0 only if every partition stays available without the given stores",
		Long: `Exit with 0 only if every partition on the given stores, or in the given zones, has a
majority of working, caught-up voters without them. With --zone, the controllers must
also tolerate the loss of one. The command stops nothing and reserves nothing.`,
		Example: "  hotsplit store check-stop 4 7 --dir data\n  hotsplit store check-stop --zone a --wait 10m --dir data",
		Args: func(_ *cobra.Command, stores []string) error {
			if len(stores)+len(zones) == 0 {
				return errors.New("expected store ids or addresses, or --zone")
			}
			return nil
		},
	}
	command.Flags().StringArrayVar(&zones, "zone", nil, "check all stores of this `zone`; may be repeated")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "repeat the check for this long until it passes")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, stores []string) error {
		deadline := time.Now().Add(waitTimeout)
		view, err := session.newStopCheckView(ctx, stores, zones)
		for err == nil && !view.IsSafe && time.Now().Before(deadline) && wait.Sleep(ctx, statusPollInterval) == nil {
			view, err = session.newStopCheckView(ctx, stores, zones)
		}
		if err != nil {
			return err
		}
		return session.printStopCheck(view)
	})
}

// printStopCheck fails unless view is safe.
func (s *adminSession) printStopCheck(view stopCheckView) (err error) {
	names := english.PluralWord(len(view.StoreIDs), "store", "") + " " + protocol.FormatIDs(view.StoreIDs)
	if s.isJSON {
		err = s.printJSON(view)
	} else if view.IsSafe {
		err = s.printMessage("every partition stays available without %s", names)
	}
	if !view.IsSafe {
		return errors.Join(err, fmt.Errorf("do not stop %s: %s", names, view.Reason))
	}
	return err
}

func (s *adminSession) newStopCheckView(ctx context.Context, stores, zones []string) (stopCheckView, error) {
	status, err := s.checkStop(ctx, stores, zones)
	if err != nil {
		return stopCheckView{}, err
	}
	check := status.StopCheck
	if check == nil {
		return stopCheckView{}, errors.New("the leading controller runs an earlier release, which cannot check a stop; upgrade the controllers first")
	}
	view := stopCheckView{StoreIDs: check.StoreIds, BlockingCount: check.BlockingCount}
	if check.BlockingCount > 0 {
		first := check.BlockingPartitions[0]
		view.Reason = fmt.Sprintf("%s would have no majority, such as p%d with the voters %v, of which %v work and are caught up",
			english.Plural(int(check.BlockingCount), "partition", ""), first.PartitionId, first.VoterStoreIds, first.WorkingStoreIds)
	} else if len(zones) > 0 {
		view.Reason = s.describeControllerRisk(ctx, status.Controllers)
	}
	view.IsSafe = view.Reason == ""
	return view, nil
}

// describeControllerRisk returns "" if all controllers vote, or the others can lose one more.
// Controllers have no zone labels, so any of them may stop with a zone.
func (s *adminSession) describeControllerRisk(ctx context.Context, members []*protocol.ControllerStatus) string {
	var voterCount, runningCount int
	for _, member := range members {
		if member.Voter {
			if voterCount++; s.isControllerUp(ctx, member) {
				runningCount++
			}
		}
	}
	if runningCount == len(members) || 2*(runningCount-1) > voterCount {
		return ""
	}
	return fmt.Sprintf("only %d of %d controllers run and vote, so they would have no majority without one in that zone", runningCount, len(members))
}
