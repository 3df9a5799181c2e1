package sqlengine

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// resolveTableOrIndex is ResolveTable, except that `table.index` names the entries of a global index.
func (x *execution) resolveTableOrIndex(name ast.TableName, privilege Privilege) (*rowcodec.Schema, error) {
	if database, entriesName := x.qualifyName(name); x.snapshot.GetTable(database, entriesName) == nil {
		for _, schema := range x.snapshot.ListTables(database) {
			for _, index := range schema.GlobalIndexes {
				owner := ast.TableName{Database: name.Database, Name: schema.Table.Name}
				if entries := index.Global.Entries; strings.EqualFold(entries.Table.Name, entriesName) &&
					x.checkTableAccess(owner, privilege) == nil {
					return entries, nil
				}
			}
		}
	}
	return x.ResolveTable(name, privilege)
}

// alterPartitions needs ALTER on every table of the group, since they all move.
func (x *execution) alterPartitions(node *syntax.AlterPartitions) error {
	group := x.snapshot.GetGroup(node.GroupName)
	var namedTables []*rowcodec.Schema
	if !node.Table.IsEmpty() {
		schema, err := x.resolveTableOrIndex(node.Table, accounts.PrivilegeAlter)
		if err != nil {
			return err
		}
		group, namedTables = x.snapshot.GetGroupByID(schema.Table.GroupId), []*rowcodec.Schema{schema}
	} else if group == nil {
		return newUnknownGroupError(node.GroupName)
	}
	members := x.snapshot.ListGroupTables(group.Id)
	if len(members) == 0 {
		return sqlerror.New(sqlerror.UnknownPartition, "table group '%s' has no tables; create one first", group.Name)
	}
	for _, member := range members {
		err := x.CheckTablePrivilege(member.Table.Database, member.Table.Name, accounts.PrivilegeAlter)
		if err != nil && !slices.Contains(namedTables, member) {
			return err
		}
	}
	request := &protocol.ChangePartitionsRequest{GroupId: group.Id}
	switch node.Action {
	case syntax.SplitHotValue:
		if namedTables == nil {
			namedTables = members
		}
		prefix, label, err := x.encodeHashPrefix(namedTables, node.HotValues)
		if err != nil {
			return err
		}
		split := &protocol.SplitHotValue{Prefix: prefix, ColumnCount: uint32(len(node.HotValues)), PieceCount: node.PieceCount, Label: label}
		request.Operation = &protocol.ChangePartitionsRequest_SplitHotValue{SplitHotValue: split}
	case syntax.SplitPartition:
		if len(node.PartitionIDs) != 1 {
			return sqlerror.New(sqlerror.Syntax, "syntax error: SPLIT PARTITION takes one partition, not %d", len(node.PartitionIDs))
		}
		request.Operation = &protocol.ChangePartitionsRequest_SplitPartitionId{SplitPartitionId: node.PartitionIDs[0]}
	case syntax.MergePartitions:
		request.Operation = &protocol.ChangePartitionsRequest_MergePartitions{MergePartitions: &protocol.MergePartitions{PartitionIds: node.PartitionIDs}}
	case syntax.MovePartitions:
		move := &protocol.MovePartitions{PartitionIds: node.PartitionIDs, Store: node.Store}
		request.Operation = &protocol.ChangePartitionsRequest_MovePartitions{MovePartitions: move}
	}
	return x.engine.controller.ChangePartitions(x.ctx, request)
}

// encodeHashPrefix returns the key prefix of values of the leading partition columns
// of tables, which are of one group.
func (x *execution) encodeHashPrefix(tables []*rowcodec.Schema, nodes []ast.Expr) (prefix []byte, label string, err error) {
	schema := tables[0]
	if len(nodes) > len(schema.PartitionColumns) {
		return nil, "", sqlerror.New(sqlerror.WrongArguments, "%d values were given, but table '%s' has %d partition columns", len(nodes), schema.Table.Name, len(schema.PartitionColumns))
	}
	var values []rowcodec.Value
	var pairs []string
	for index, node := range nodes {
		value, err := x.evaluatePartitionValue(node, tables, index)
		if err != nil {
			return nil, "", err
		}
		values, pairs = append(values, value), append(pairs, schema.Columns[schema.PartitionColumns[index]].Name+"="+value.FormatLabel())
	}
	return schema.AppendHashPrefix(nil, values), strings.Join(pairs, ", "), nil
}

// evaluatePartitionValue converts node for the partition column at position. That column can
// differ in width, sign and scale among tables, so the most precise one that holds the value decides.
func (x *execution) evaluatePartitionValue(
	node ast.Expr, tables []*rowcodec.Schema, position int,
) (value rowcodec.Value, err error) {
	var columns []*rowcodec.Column
	for _, schema := range tables {
		columns = append(columns, schema.Columns[schema.PartitionColumns[position]])
	}
	slices.SortStableFunc(columns, func(left, right *rowcodec.Column) int { return right.Scale - left.Scale })
	for _, column := range columns {
		if value, err = x.evaluateForColumn(node, column); err == nil {
			break
		}
	}
	return value, err
}

// showCluster runs the SHOW statements that ask the controller.
func (x *execution) showCluster(statement any) (err error) {
	if err := x.confirmAccess(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	var relation *scalar.Relation
	if node, ok := statement.(*syntax.ShowTopology); ok {
		relation, err = x.showTopology(ctx, node)
	} else if err = x.getGrants().Check("", "", accounts.PrivilegeProcess); err == nil {
		switch node := statement.(type) {
		case *syntax.ShowTableGroups:
			relation, err = x.showTableGroups(ctx)
		case *syntax.ShowHotKeys:
			relation, err = x.showHotKeys(ctx, node)
		case *syntax.ShowStores:
			relation, err = x.showStores(ctx)
		case *syntax.ShowClusterEvents:
			relation, err = x.showEvents(ctx, node)
		}
	}
	if err != nil {
		return err
	}
	return x.sendRelation(relation)
}

func (x *execution) showTopology(ctx context.Context, node *syntax.ShowTopology) (*scalar.Relation, error) {
	schema, err := x.resolveTableOrIndex(node.Table, 0)
	if err != nil {
		return nil, err
	}
	prefix, _, err := x.encodeHashPrefix([]*rowcodec.Schema{schema}, node.Values)
	if err != nil {
		return nil, err
	}
	groupID := schema.Table.GroupId
	partitions, err := x.engine.controller.ListPartitionsInSpan(ctx, prefix, hashvector.NormalizeBoundary(hashvector.GetPrefixEnd(prefix)))
	var rows [][]any
	for _, status := range partitions {
		partition := status.Route.Partition
		var voters []uint64
		for _, replica := range partition.ListDataReplicas() {
			if replica.Role != protocol.ReplicaRole_ROLE_LEARNER {
				voters = append(voters, replica.StoreId)
			}
		}
		rows = append(rows, []any{
			fmt.Sprint("p", partition.PartitionId), x.getGroupName(groupID), hashvector.FormatBoundary(groupID, partition.Start),
			hashvector.FormatBoundary(groupID, partition.End), status.Route.LeaderStoreId, protocol.FormatIDs(voters), status.SizeBytes,
			roundRate(status.Load.GetWritesPerSecond()), roundRate(status.Load.GetReadsPerSecond()), status.Pinned,
		})
	}
	return scalar.NewTable(strings.Fields("partition table_group start end leader replicas size_bytes writes_per_second reads_per_second pinned"), rows), err
}

func (x *execution) showTableGroups(ctx context.Context) (*scalar.Relation, error) {
	partitions, err := x.engine.controller.ListPartitions(ctx, 0)
	partitionCounts, byteCounts := map[uint32]int{}, map[uint32]uint64{}
	for _, status := range partitions {
		groupID := hashvector.GetGroupID(status.Route.Partition.Start)
		partitionCounts[groupID]++
		byteCounts[groupID] += status.SizeBytes
	}
	var rows [][]any
	for _, group := range x.snapshot.Catalog.Groups {
		var tableNames []string
		for _, member := range x.snapshot.ListGroupTables(group.Id) {
			tableNames = append(tableNames, member.Table.Database+"."+member.Table.Name)
		}
		rows = append(rows, []any{
			group.Name, group.Id, group.Implicit, strings.Join(tableNames, ","), group.Layout.GetColumnCount(),
			group.Layout.GetLastHashBits(), partitionCounts[group.Id], byteCounts[group.Id],
		})
	}
	return scalar.NewTable(strings.Fields("table_group id implicit tables partition_column_count last_hash_bits partition_count size_bytes"), rows), err
}

func (x *execution) showHotKeys(ctx context.Context, node *syntax.ShowHotKeys) (*scalar.Relation, error) {
	var groupID uint32
	if !node.Table.IsEmpty() {
		schema, err := x.resolveTableOrIndex(node.Table, 0)
		if err != nil {
			return nil, err
		}
		groupID = schema.Table.GroupId
	}
	values, err := x.engine.controller.ListHotValues(ctx, groupID, int(node.Limit))
	var rows [][]any
	for _, hot := range values {
		rows = append(rows, []any{
			hot.GroupName, strings.Join(hot.ColumnNames, ","), strings.Join(hot.ColumnValues, ","), hashvector.FormatBoundary(hot.GroupId, hot.Prefix),
			roundRate(hot.Load), rowcodec.NewDecimal(roundRate(hot.Share*1000), 3), len(hot.PartitionIds), hot.StoreCount, hot.Unsplittable,
		})
	}
	return scalar.NewTable(strings.Fields("table_group columns value hash load share partition_count store_count unsplittable"), rows), err
}

func (x *execution) showStores(ctx context.Context) (*scalar.Relation, error) {
	status, err := x.engine.controller.GetStatus(ctx)
	var rows [][]any
	for _, store := range status.GetStores() {
		rows = append(rows, []any{
			store.StoreId, store.Address, store.Zone, strings.ToLower(strings.TrimPrefix(store.State.String(), "STORE_")),
			store.ReplicaCount, store.LeaderCount, store.SizeBytes, roundRate(store.WritesPerSecond), roundRate(store.ReadsPerSecond),
		})
	}
	return scalar.NewTable(strings.Fields("id address zone state replica_count leader_count size_bytes writes_per_second reads_per_second"), rows), err
}

func (x *execution) showEvents(ctx context.Context, node *syntax.ShowClusterEvents) (*scalar.Relation, error) {
	events, err := x.engine.controller.ListEvents(ctx, &protocol.ListEventsRequest{AfterId: node.AfterID, Limit: uint32(node.Limit), Latest: !node.HasAfterID})
	var rows [][]any
	for _, event := range events {
		partition := ""
		if event.PartitionId != 0 {
			partition = fmt.Sprint("p", event.PartitionId)
		}
		rows = append(rows, []any{
			event.EventId, rowcodec.NewDateTime(time.Unix(0, event.UnixNanoseconds), 6), event.Kind, x.getGroupName(event.GroupId), partition,
			event.Description, event.Reason, time.Duration(event.DurationNanoseconds).Milliseconds(), event.Error,
		})
	}
	return scalar.NewTable(strings.Fields("id time kind table_group partition description reason duration_ms error"), rows), err
}

func (x *execution) getGroupName(groupID uint32) string {
	return x.snapshot.GetGroupByID(groupID).GetName()
}

func roundRate(rate float64) int64 { return int64(math.Round(rate)) }
