package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

type hotValueView struct {
	Group          string   `json:"table_group"`
	Columns        []string `json:"columns"`
	Values         []string `json:"values"`
	Hash           string   `json:"hash"`
	Load           float64  `json:"load"`
	Share          float64  `json:"share"`
	PartitionIDs   []uint64 `json:"partitions"`
	StoreCount     uint32   `json:"stores"`
	IsUnsplittable bool     `json:"unsplittable"`
}

func newHotCommand() *cobra.Command {
	limit := positiveCount(20)
	command := &cobra.Command{
		Use:   "hot [DATABASE.TABLE | TABLEGROUP]",
		Short: "List the partition column values with the most load",
		Long: `List the partition column values with the most load, summed over their
partitions. A load of 1 is one small write, or two small reads, per second.`,
		Example: "  hotsplit hot --dir data",
		Args:    cobra.MaximumNArgs(1),
	}
	command.Flags().Var(&limit, "limit", "number of values")
	return newAdminCommand(command, func(ctx context.Context, session *adminSession, arguments []string) error {
		ctx, cancel := session.limitTime(ctx)
		defer cancel()
		_, groupID, err := session.resolveGroup(ctx, arguments)
		if err != nil {
			return err
		}
		values, err := session.controller.ListHotValues(ctx, groupID, int(limit))
		if err != nil {
			return err
		}
		views := make([]hotValueView, len(values))
		for index, value := range values {
			views[index] = hotValueView{
				Group: value.GroupName, Columns: append([]string{}, value.ColumnNames...), Values: append([]string{}, value.ColumnValues...),
				Hash: hashvector.FormatBoundary(value.GroupId, value.Prefix), Load: value.Load, Share: value.Share,
				PartitionIDs: value.PartitionIds, StoreCount: value.StoreCount, IsUnsplittable: value.Unsplittable,
			}
		}
		if session.isJSON {
			return session.printJSON(views)
		}
		return printTable(session.output, "GROUP VALUE LOAD SHARE PARTITIONS STORES NOTE", views, func(view hotValueView) []any {
			return []any{
				view.Group, view.formatValue(), formatRate(view.Load), fmt.Sprintf("%.1f%%", 100*view.Share),
				len(view.PartitionIDs), view.StoreCount, map[bool]string{true: "cannot be split further"}[view.IsUnsplittable],
			}
		})
	})
}

func (v hotValueView) formatValue() string {
	if len(v.Values) == 0 {
		return "hash " + v.Hash
	}
	pairs := make([]string, len(v.Values))
	for index := range pairs {
		pairs[index] = v.Columns[index] + "=" + v.Values[index]
	}
	return strings.Join(pairs, ", ")
}
