package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

type partitionView struct {
	ID              uint64   `json:"id"`
	Group           string   `json:"table_group"`
	Start           string   `json:"start"`
	End             string   `json:"end"`
	Generation      uint64   `json:"generation"`
	LeaderStoreID   uint64   `json:"leader"`
	Voters          []uint64 `json:"voters"`
	Learners        []uint64 `json:"learners"`
	LogVoters       []uint64 `json:"log_voters,omitempty"`
	SizeBytes       uint64   `json:"size_bytes"`
	WritesPerSecond float64  `json:"writes_per_second"`
	ReadsPerSecond  float64  `json:"reads_per_second"`
	IsPinned        bool     `json:"pinned"`
}

func newPartitionsCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:     "partitions [DATABASE.TABLE | TABLEGROUP]",
		Short:   "List partitions with their hash ranges, stores, sizes and load",
		Example: "  hotsplit partitions --dir data shop.orders",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, session *adminSession, arguments []string) error {
		ctx, cancel := session.limitTime(ctx)
		defer cancel()
		snapshot, groupID, err := session.resolveGroup(ctx, arguments)
		if err != nil {
			return err
		}
		partitions, err := session.controller.ListPartitions(ctx, groupID)
		if err != nil {
			return err
		}
		views := make([]partitionView, len(partitions))
		for index, partition := range partitions {
			views[index] = newPartitionView(snapshot, partition)
		}
		if session.isJSON {
			return session.printJSON(views)
		}
		return printTable(session.output, "PARTITION GROUP START END LEADER VOTERS LEARNERS SIZE WRITES/S READS/S PINNED", views, func(view partitionView) []any {
			return []any{
				fmt.Sprintf("p%d", view.ID), view.Group, view.Start, view.End, view.LeaderStoreID, protocol.FormatIDs(view.Voters), protocol.FormatIDs(view.Learners),
				humanize.IBytes(view.SizeBytes), formatRate(view.WritesPerSecond), formatRate(view.ReadsPerSecond), map[bool]string{true: "yes"}[view.IsPinned],
			}
		})
	})
}

func newPartitionView(snapshot *catalog.Snapshot, status *protocol.PartitionStatus) partitionView {
	partition := status.Route.Partition
	groupID := hashvector.GetGroupID(partition.Start)
	view := partitionView{
		ID: partition.PartitionId, Group: snapshot.GetGroupByID(groupID).GetName(), Generation: partition.Generation,
		Start: hashvector.FormatBoundary(groupID, partition.Start), End: hashvector.FormatBoundary(groupID, partition.End),
		LeaderStoreID: status.Route.LeaderStoreId, Learners: []uint64{}, SizeBytes: status.SizeBytes, IsPinned: status.Pinned,
		WritesPerSecond: status.Load.GetWritesPerSecond(), ReadsPerSecond: status.Load.GetReadsPerSecond(),
	}
	for _, replica := range partition.Replicas {
		if replica.IsLogOnly() {
			view.LogVoters = append(view.LogVoters, replica.StoreId)
		} else if replica.Role == protocol.ReplicaRole_ROLE_LEARNER {
			view.Learners = append(view.Learners, replica.StoreId)
		} else {
			view.Voters = append(view.Voters, replica.StoreId)
		}
	}
	return view
}
