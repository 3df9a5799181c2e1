package main

import (
	"context"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// inDoubtTimeout covers the elections of the partitions that waited for the forgotten store.
const inDoubtTimeout = 5 * time.Second

// forcedForgetView is the output of store forget --force.
type forcedForgetView struct {
	Message        string   `json:"message"`
	LostPartitions []string `json:"lost_partitions,omitempty"`
	Transactions   []string `json:"transactions,omitempty"`
	PendingReason  string   `json:"pending_reason,omitempty"`
}

// forgetStoreByForce prints the lost partitions, and what became of the transactions that they would have decided.
func (s *adminSession) forgetStoreByForce(ctx context.Context, store string) error {
	newest, err := s.listLatestEvents(ctx, 1)
	if err != nil {
		return err
	}
	request := &protocol.ListEventsRequest{}
	if len(newest) > 0 {
		request.AfterId = newest[0].EventId
	}
	if err := s.changeStore(ctx, store, protocol.StoreAction_STORE_ACTION_FORCE_FORGET); err != nil {
		return err
	}
	view := &forcedForgetView{Message: fmt.Sprintf("store %s is gone for good; only partitions with a majority are rebuilt", store)}
	if err := s.collectInDoubtReport(ctx, request, view); err != nil {
		return fmt.Errorf("store %s is forgotten, but its unfinished transactions were not listed; see \"hotsplit events\": %w", store, err)
	}
	if s.isJSON {
		return s.printJSON(view)
	}
	fmt.Fprintln(s.output, escapeText(view.Message))
	for _, partition := range view.LostPartitions {
		fmt.Fprintln(s.output, "lost with all its rows:", escapeText(partition))
	}
	for _, transaction := range view.Transactions {
		fmt.Fprintln(s.output, escapeText(transaction))
	}
	if view.PendingReason != "" {
		fmt.Fprintf(s.output, "More transactions may be in doubt: %s\nThe controller resolves them later, and names their rows in \"hotsplit events\".\n",
			escapeText(view.PendingReason))
	}
	return nil
}

// collectInDoubtReport fills view. It lists the events from request on.
func (s *adminSession) collectInDoubtReport(ctx context.Context, request *protocol.ListEventsRequest, view *forcedForgetView) error {
	for start := time.Now(); ; time.Sleep(statusPollInterval) {
		response, err := s.controller.ResolveInDoubt(ctx)
		if err != nil {
			return err
		}
		view.LostPartitions, view.PendingReason = response.LostPartitions, response.PendingReason
		if view.PendingReason == "" || time.Since(start) > inDoubtTimeout {
			break
		}
	}
	for {
		events, err := s.controller.ListEvents(ctx, request)
		if len(events) == 0 {
			return err
		}
		for _, event := range events {
			if request.AfterId = event.EventId; event.Kind == protocol.InDoubtEventKind {
				view.Transactions = append(view.Transactions, event.Description)
			}
		}
	}
}
