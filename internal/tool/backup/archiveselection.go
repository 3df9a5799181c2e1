package backup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// MaxShareCount limits ArchiveRequest.ShareCount.
const MaxShareCount = 1024

// selectRows returns the part of source that the process of request restores.
func selectRows(source *catalog.Snapshot, request ArchiveRequest) (*selection, error) {
	selected := &selection{tables: map[uint32]*rowcodec.Schema{}, spans: map[uint32]kvclient.KeySpan{}}
	for _, table := range source.Catalog.Tables {
		if table.LoadId == 0 && (request.Table == "" || strings.EqualFold(table.Database+"."+table.Name, request.Table)) {
			selected.tables[table.Id], selected.spans[table.GroupId] = source.GetTableByID(table.Id), getShareSpan(table.GroupId, request.ShareIndex, request.ShareCount)
			if request.Table != "" {
				return selected, selected.narrowToTable(selected.tables[table.Id], request.Value)
			}
		}
	}
	if request.Table != "" {
		return nil, fmt.Errorf("there was no table %q at that time; expected DATABASE.TABLE, with the names of that time", request.Table)
	}
	return selected, nil
}

// getShareSpan divides a table group evenly by its first hash.
func getShareSpan(groupID uint32, shareIndex, shareCount int) kvclient.KeySpan {
	span := kvclient.NewGroupSpan(groupID)
	prefix := span.Start
	getBound := func(index int) string {
		return string(binary.BigEndian.AppendUint16([]byte(prefix), uint16(index<<16/shareCount)))
	}
	if shareIndex > 0 {
		span.Start = getBound(shareIndex)
	}
	if shareIndex+1 < shareCount {
		span.End = getBound(shareIndex + 1)
	}
	return span
}

func (s *selection) narrowToTable(schema *rowcodec.Schema, valueText *string) error {
	if s.filter.TableID = schema.Table.Id; valueText == nil {
		return nil
	}
	column := schema.Columns[schema.PartitionColumns[0]]
	if column.Definition.IsRowId {
		return fmt.Errorf("--value needs a partition column, but %s is partitioned by a hidden row id", schema.Table.FormatName())
	}
	value, err := parseValue(column, *valueText)
	if err != nil {
		return fmt.Errorf("invalid value %q for %s, the first partition column of %s: %w", *valueText, column.Name, schema.Table.FormatName(), err)
	}
	prefix := schema.AppendHashPrefix(nil, []rowcodec.Value{value})
	s.value, s.filter = value, archive.KeyFilter{TableID: schema.Table.Id, Prefix: prefix}
	s.spans[schema.Table.GroupId], _ = s.clipSpan(&protocol.KeySpan{Start: prefix, End: hashvector.GetPrefixEnd(prefix)})
	return nil
}

// parseValue reads text as an INSERT would, but takes a BIT value as a number, and rounds no exact number.
func parseValue(column *rowcodec.Column, text string) (rowcodec.Value, error) {
	input := rowcodec.NewString(text)
	if column.IsBit() {
		number, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return rowcodec.Value{}, errors.New("expected a decimal number")
		}
		input = rowcodec.NewUint(number)
	}
	value, err := column.ConvertInput(input, time.UTC, 1)
	if _, match := column.ConvertKey(input); err == nil && column.ValueKind.IsExact() && match == rowcodec.MatchNone {
		err = fmt.Errorf("it would be rounded to %s", value)
	}
	return value, err
}

// newPartialCatalog returns what a restore of one table adds to existing.
//
// A copy under another name has a table group of its own, and no foreign keys, so that it never delays or refuses a write
// of the application. A table under its own name returns to its table group or, if that is gone, joins another of its members.
func newPartialCatalog(source *catalog.Snapshot, table *protocol.Table, into string, existing *catalog.Snapshot, isSameCluster bool) *protocol.Catalog {
	table = table.CloneVT()
	database, group := source.GetDatabase(table.Database), source.GetGroupByID(table.GroupId).CloneVT()
	current := existing.GetGroup(group.Name)
	group.Implicit = into != "" || current == nil || group.Implicit && (!isSameCluster || current.Id != group.Id)
	if into == "" && group.Implicit {
		if other := findRestoredGroup(source, group.Id, existing); other != nil && catalog.ValidateGroupMember(other, table) == nil {
			group.Name, group.Implicit = other.Name, false
		}
	} else if into != "" {
		databaseName, name, isQualified := strings.Cut(into, ".")
		if !isQualified {
			databaseName, name = table.Database, into
		}
		catalog.RenameTable(table, databaseName, name)
		catalog.GenerateCheckNames(table, catalog.ListChecks(table), 1) // MySQL replicas refuse the original's names.
		table.ForeignKeys = nil
	}
	partial := &protocol.Catalog{ClusterVersion: source.Catalog.ClusterVersion, Groups: []*protocol.TableGroup{group}, Tables: []*protocol.Table{table}}
	known := existing.GetDatabase(table.Database)
	table.Database = cmp.Or(known.GetName(), table.Database)
	partial.Databases = []*protocol.Database{{Name: table.Database, Collation: database.GetCollation()}}
	return partial
}

// findRestoredGroup returns the group of existing that has a table with the name of a member of the group groupID in source, or nil.
func findRestoredGroup(source *catalog.Snapshot, groupID uint32, existing *catalog.Snapshot) *protocol.TableGroup {
	for _, member := range source.ListGroupTables(groupID) {
		if restored := existing.GetTable(member.Table.Database, member.Table.Name); restored != nil {
			return existing.GetGroupByID(restored.Table.GroupId)
		}
	}
	return nil
}
