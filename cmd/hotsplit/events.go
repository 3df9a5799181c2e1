package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

type eventView struct {
	ID                   uint64    `json:"id"`
	Time                 time.Time `json:"time"`
	Kind                 string    `json:"kind"`
	PartitionID          uint64    `json:"partition,omitempty"`
	Description          string    `json:"description"`
	Reason               string    `json:"reason,omitempty"`
	DurationMilliseconds float64   `json:"duration_ms"`
	Error                string    `json:"error,omitempty"`
}

// eventLineFormat has fixed widths, so that lines printed over time stay aligned.
const eventLineFormat = "%-23s  %-10s  %9s  %s\n"

func newEventsCommand() *cobra.Command {
	limit := positiveCount(50)
	var isFollowing bool
	command := &cobra.Command{
		Use:   "events",
		Short: "List splits, merges, moves and other changes, with reasons and durations",
		Long: `List the newest events, oldest first. The controller keeps the last 10,000.
--json prints an array or, with --follow, one object per line.`,
		Example: "  hotsplit events --dir data --follow",
	}
	command.Flags().Var(&limit, "limit", "number of past events")
	command.Flags().BoolVarP(&isFollowing, "follow", "f", false, "keep printing new events")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, _ []string) error {
		events, err := session.listLatestEvents(ctx, uint64(limit))
		if err != nil {
			return err
		}
		if session.isJSON && !isFollowing {
			views := make([]eventView, len(events))
			for index, event := range events {
				views[index] = newEventView(event)
			}
			return session.printJSON(views)
		}
		if !session.isJSON {
			fmt.Fprintf(session.output, eventLineFormat, "TIME", "KIND", "DURATION", "EVENT")
		}
		request := &protocol.ListEventsRequest{Wait: true}
		for {
			for _, event := range events {
				if err := session.printEvent(newEventView(event)); err != nil {
					return err
				}
				request.AfterId = event.EventId
			}
			if !isFollowing {
				return nil
			}
			if events, err = session.controller.ListEvents(ctx, request); errors.Is(err, controlclient.ErrLeaderTimeout) {
				fmt.Fprintf(command.ErrOrStderr(), "still waiting: %s\n", escapeText(err.Error()))
			} else if err != nil {
				return ignoreCancellation(ctx, err)
			}
		}
	})
}

func (s *adminSession) listLatestEvents(ctx context.Context, limit uint64) ([]*protocol.ClusterEvent, error) {
	ctx, cancel := s.limitTime(ctx)
	defer cancel()
	newest, err := s.controller.ListEvents(ctx, &protocol.ListEventsRequest{Latest: true, Limit: 1})
	if len(newest) == 0 {
		return nil, err
	}
	var events []*protocol.ClusterEvent
	lastID := newest[0].EventId
	for afterID := lastID - min(limit, lastID); afterID < lastID; {
		page, err := s.controller.ListEvents(ctx, &protocol.ListEventsRequest{AfterId: afterID, Limit: uint32(lastID - afterID)})
		if len(page) == 0 {
			return events, err
		}
		events, afterID = append(events, page...), page[len(page)-1].EventId
	}
	return events, nil
}

func newEventView(event *protocol.ClusterEvent) eventView {
	return eventView{
		ID: event.EventId, Time: time.Unix(0, event.UnixNanoseconds), Kind: event.Kind, PartitionID: event.PartitionId,
		Description: event.Description, Reason: event.Reason, DurationMilliseconds: float64(event.DurationNanoseconds/1000) / 1000, Error: event.Error,
	}
}

func (s *adminSession) printEvent(view eventView) error {
	if s.isJSON {
		return json.NewEncoder(s.output).Encode(view)
	}
	text, duration := view.Description, "-"
	if view.Reason != "" {
		text += " (" + view.Reason + ")"
	}
	if view.Error != "" {
		text += " failed: " + view.Error
	}
	if view.DurationMilliseconds > 0 {
		duration = fmt.Sprintf("%.0f ms", view.DurationMilliseconds)
	}
	_, err := fmt.Fprintf(s.output, eventLineFormat, view.Time.Format(time.DateTime+".000"), view.Kind, duration, escapeText(text))
	return err
}
