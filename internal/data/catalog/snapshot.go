// Package catalog indexes one version of the cluster's catalog and validates
// table definitions.
//
// A Snapshot is immutable and safe for concurrent use. Callers must not modify
// the messages that they pass to it or get from it. Names are case-insensitive.
package catalog

import (
	"fmt"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

type tableName struct{ database, table string }

// Snapshot is one version of the catalog. Lookups return nil for what does not exist.
type Snapshot struct {
	Catalog *protocol.Catalog
	// Permanent is the result of GetPermanentPart.
	Permanent *protocol.Catalog

	isTemporaryGroup map[uint32]bool
	databases        map[string]*protocol.Database
	groupsByName     map[string]*protocol.TableGroup
	groupsByID       map[uint32]*protocol.TableGroup
	tablesByName     map[tableName]*rowcodec.Schema
	tablesByID       map[uint32]*rowcodec.Schema
	tablesByGroup    map[uint32][]*rowcodec.Schema
	tablesByDatabase map[string][]*rowcodec.Schema
	views            map[tableName]*protocol.View
	// isLinked has the ids of the tables that foreign keys connect. Their schemas refer to each other.
	isLinked map[uint32]bool
}

// NewSnapshot indexes catalog. It reuses the compiled schemas of previous,
// which may be nil, so an unchanged table keeps its *rowcodec.Schema. The tables
// with foreign keys, and their parents, keep theirs only together.
func NewSnapshot(catalog *protocol.Catalog, previous *Snapshot) (*Snapshot, error) {
	snapshot := &Snapshot{
		Catalog:          catalog,
		databases:        map[string]*protocol.Database{},
		groupsByName:     map[string]*protocol.TableGroup{},
		groupsByID:       map[uint32]*protocol.TableGroup{},
		tablesByName:     map[tableName]*rowcodec.Schema{},
		tablesByID:       map[uint32]*rowcodec.Schema{},
		tablesByGroup:    map[uint32][]*rowcodec.Schema{},
		tablesByDatabase: map[string][]*rowcodec.Schema{},
		views:            map[tableName]*protocol.View{},
	}
	snapshot.isTemporaryGroup = findTemporaryGroups(catalog)
	snapshot.Permanent = removeGroups(catalog, snapshot.isTemporaryGroup)
	for _, database := range catalog.GetDatabases() {
		snapshot.databases[strings.ToLower(database.Name)] = database
		for _, view := range database.Views {
			snapshot.views[newTableName(database.Name, view.Name)] = view
		}
	}
	for _, group := range catalog.GetGroups() {
		snapshot.groupsByName[strings.ToLower(group.Name)] = group
		snapshot.groupsByID[group.Id] = group
	}
	snapshot.isLinked = findLinkedTables(catalog.GetTables())
	keepsLinks := snapshot.hasSameLinks(previous)
	for _, table := range catalog.GetTables() {
		reused := previous
		if previous != nil && !keepsLinks && (snapshot.isLinked[table.Id] || previous.isLinked[table.Id]) {
			reused = nil
		}
		schema, err := compileTable(table, reused)
		if err != nil {
			return nil, fmt.Errorf("compile table %s.%s: %w", table.Database, table.Name, err)
		}
		name := newTableName(table.Database, table.Name)
		snapshot.tablesByName[name] = schema
		snapshot.tablesByID[table.Id] = schema
		snapshot.tablesByGroup[table.GroupId] = append(snapshot.tablesByGroup[table.GroupId], schema)
		for _, index := range schema.GlobalIndexes {
			snapshot.tablesByGroup[index.Global.Entries.Table.GroupId] = []*rowcodec.Schema{index.Global.Entries}
		}
		if !snapshot.isTemporaryGroup[table.GroupId] {
			snapshot.tablesByDatabase[name.database] = append(snapshot.tablesByDatabase[name.database], schema)
		}
	}
	if !keepsLinks {
		if err := snapshot.linkForeignKeys(); err != nil {
			return nil, err
		}
	}
	return snapshot, nil
}

func compileTable(table *protocol.Table, previous *Snapshot) (*rowcodec.Schema, error) {
	if previous != nil {
		if schema := previous.tablesByID[table.Id]; schema != nil && schema.Table.EqualVT(table) {
			return schema, nil
		}
	}
	return rowcodec.NewSchema(table)
}

func newTableName(database, table string) tableName {
	return tableName{strings.ToLower(database), strings.ToLower(table)}
}

// GetVersion returns the version of the catalog.
func (s *Snapshot) GetVersion() uint64 { return s.Catalog.GetVersion() }

// GetDatabase returns the database with name.
func (s *Snapshot) GetDatabase(name string) *protocol.Database {
	return s.databases[strings.ToLower(name)]
}

// GetGroup returns the table group with name.
func (s *Snapshot) GetGroup(name string) *protocol.TableGroup {
	return s.groupsByName[strings.ToLower(name)]
}

// GetGroupByID returns the table group with id.
func (s *Snapshot) GetGroupByID(id uint32) *protocol.TableGroup { return s.groupsByID[id] }

// GetTable returns the schema of database.table.
func (s *Snapshot) GetTable(database, table string) *rowcodec.Schema {
	return s.tablesByName[newTableName(database, table)]
}

// GetView returns the view database.name.
func (s *Snapshot) GetView(database, name string) *protocol.View {
	if len(s.views) == 0 {
		return nil
	}
	return s.views[newTableName(database, name)]
}

// GetTableByID returns the schema of the table with id.
func (s *Snapshot) GetTableByID(id uint32) *rowcodec.Schema { return s.tablesByID[id] }

// ListTables returns the permanent tables of database, in catalog order.
func (s *Snapshot) ListTables(database string) []*rowcodec.Schema {
	return s.tablesByDatabase[strings.ToLower(database)]
}

// ListGroupTables returns the tables of a table group, in catalog order, or the entries of its global index.
func (s *Snapshot) ListGroupTables(groupID uint32) []*rowcodec.Schema {
	return s.tablesByGroup[groupID]
}
