package controller

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// changeSchema validates a DDL operation and starts its job.
func (r *jobRunner) changeSchema(ctx context.Context, request *protocol.ChangeSchemaRequest) (*protocol.JobResponse, error) {
	return r.submitJob(ctx, request.RequestId, func(u *update, record *protocol.JobRecord) error {
		if r.state.isCatalogPaused() {
			return errBusy
		} else if err := u.beginChange(record, request); err != nil {
			return err
		}
		return u.checkTemporaryBudgets(record)
	})
}

// applyChange edits the catalog, and notes in record what the stores must do.
func (u *update) applyChange(record *protocol.JobRecord, request *protocol.ChangeSchemaRequest) error {
	switch operation := request.Operation.(type) {
	case *protocol.ChangeSchemaRequest_CreateDatabase:
		return u.createDatabase(record, operation.CreateDatabase)
	case *protocol.ChangeSchemaRequest_DropDatabase:
		return u.dropDatabase(record, operation.DropDatabase)
	case *protocol.ChangeSchemaRequest_CreateTableGroup:
		return u.createTableGroup(record, operation.CreateTableGroup)
	case *protocol.ChangeSchemaRequest_DropTableGroup:
		return u.dropTableGroup(record, operation.DropTableGroup)
	case *protocol.ChangeSchemaRequest_CreateTable:
		return u.createTable(record, operation.CreateTable)
	case *protocol.ChangeSchemaRequest_DropTableId:
		return u.dropTable(record, operation.DropTableId)
	case *protocol.ChangeSchemaRequest_DropTables:
		return u.dropTables(record, operation.DropTables)
	case *protocol.ChangeSchemaRequest_TruncateTableId:
		return u.truncateTable(record, operation.TruncateTableId)
	case *protocol.ChangeSchemaRequest_RenameTable:
		return u.renameTable(record, operation.RenameTable)
	case *protocol.ChangeSchemaRequest_AddColumn:
		return u.addColumn(record, operation.AddColumn)
	case *protocol.ChangeSchemaRequest_CreateIndex:
		return u.createIndex(record, operation.CreateIndex)
	case *protocol.ChangeSchemaRequest_DropIndex:
		return u.dropIndex(record, operation.DropIndex)
	case *protocol.ChangeSchemaRequest_UpdateTable:
		return u.updateTable(record, operation.UpdateTable)
	case *protocol.ChangeSchemaRequest_AlterTable:
		return u.beginAlter(record, operation.AlterTable)
	case *protocol.ChangeSchemaRequest_ChangeViews:
		return u.changeViews(record, operation.ChangeViews)
	case *protocol.ChangeSchemaRequest_RevokeBlocks:
		return u.revokeBlocks(record, operation.RevokeBlocks)
	case *protocol.ChangeSchemaRequest_PublishTables:
		return u.publishTables(record, operation.PublishTables)
	case *protocol.ChangeSchemaRequest_CheckFreeName:
		table := &protocol.Table{Database: operation.CheckFreeName.Database, Name: operation.CheckFreeName.Name}
		record.Description, record.Done = "wait for the name "+table.FormatName(), true
		return u.state.claimTableName(table)
	default:
		return sqlerror.New(sqlerror.NotSupported, "unknown schema change; upgrade the controllers first")
	}
}

func (u *update) createDatabase(record *protocol.JobRecord, database *protocol.Database) error {
	if err := catalog.ValidateName(database.Name, sqlerror.WrongDatabaseName); err != nil {
		return err
	}
	if u.state.catalog.GetDatabase(database.Name) != nil {
		return sqlerror.New(sqlerror.DatabaseExists, "Can't create database '%s'; database exists", database.Name)
	}
	definition := u.editCatalog()
	definition.Databases = append(definition.Databases, database)
	record.Description, record.Done = "create database "+database.Name, true
	return nil
}

func (u *update) dropDatabase(record *protocol.JobRecord, name string) error {
	database := u.state.catalog.GetDatabase(name)
	if database == nil {
		return sqlerror.New(sqlerror.DropUnknownDatabase, "Can't drop database '%s'; database doesn't exist", name)
	}
	for _, schema := range u.state.catalog.ListTables(name) {
		u.removeTable(record, schema.Table, false)
	}
	definition := u.editCatalog()
	definition.Databases = slices.DeleteFunc(definition.Databases, database.EqualVT)
	record.Description = "drop database " + name
	return nil
}

func (u *update) createTableGroup(record *protocol.JobRecord, request *protocol.TableGroup) error {
	if err := catalog.ValidateName(request.Name, sqlerror.WrongArguments); err != nil {
		return err
	}
	if u.state.catalog.GetGroup(request.Name) != nil {
		return sqlerror.New(sqlerror.TableExists, "Table group '%s' already exists", request.Name)
	}
	if err := checkLastHashBits(request.Layout); err != nil {
		return err
	}
	group := u.addGroup(request.Name)
	group.RequestedLastHashBits = request.Layout.GetLastHashBits()
	u.putGroup(&protocol.GroupRecord{GroupId: group.Id, LastHashBits: request.Layout.GetLastHashBits()})
	record.Description, record.GroupId, record.Done = "create table group "+request.Name, group.Id, true
	return nil
}

func checkLastHashBits(layout *protocol.KeyLayout) error {
	if bitCount := layout.GetLastHashBits(); bitCount > 64 {
		return sqlerror.New(sqlerror.WrongArguments, "invalid last hash width %d: expected 1 to 64 bits", bitCount)
	}
	return nil
}

// addGroup adds a group to the catalog. The caller must also call putGroup.
func (u *update) addGroup(name string) *protocol.TableGroup {
	cluster, definition := u.editCluster(), u.editCatalog()
	group := &protocol.TableGroup{Id: cluster.NextGroupId, Name: name}
	cluster.NextGroupId++
	definition.Groups = append(definition.Groups, group)
	return group
}

func (u *update) putGroup(group *protocol.GroupRecord) {
	u.putRecord(newIDKey(groupTag, uint64(group.GroupId)), group)
	u.afterCommit(func() { u.state.groups[group.GroupId] = group })
}

func (u *update) dropTableGroup(record *protocol.JobRecord, name string) error {
	s := u.state
	group := s.catalog.GetGroup(name)
	if group == nil {
		return sqlerror.New(sqlerror.DropUnknownTable, "Unknown table group '%s'", name)
	}
	if tables := s.catalog.ListGroupTables(group.Id); len(tables) > 0 {
		return sqlerror.New(sqlerror.WrongArguments, "Can't drop table group '%s': it holds table %s", name, tables[0].Table.FormatName())
	}
	u.removeGroup(record, group.Id)
	record.Description, record.GroupId = "drop table group "+name, group.Id
	return nil
}

// removeGroup removes a group from the catalog. Its rows go when the job ends.
func (u *update) removeGroup(record *protocol.JobRecord, groupID uint32) {
	definition := u.editCatalog()
	definition.Groups = slices.DeleteFunc(definition.Groups, func(group *protocol.TableGroup) bool { return group.Id == groupID })
	record.DroppedGroupIds = append(record.DroppedGroupIds, groupID)
	if u.state.catalog.IsTemporaryGroup(groupID) {
		group := proto.CloneOf(u.state.groups[groupID])
		group.WasTemporary = true
		u.putGroup(group)
	}
}

// deleteGroupRecords lets the stores delete a group: they are told so when they
// next report one of its partitions.
func (u *update) deleteGroupRecords(groupID uint32) {
	s := u.state
	u.deleteRecord(newIDKey(groupTag, uint64(groupID)))
	u.deletePins(func(pin *protocol.KeySpan) bool { return hashvector.GetGroupID(pin.Start) == groupID })
	u.afterCommit(func() {
		delete(s.groups, groupID)
		for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
			s.directory.removeEntry(entry)
		}
	})
}

func (s *service) getCatalog(ctx context.Context, request *protocol.GetCatalogRequest) (*protocol.GetCatalogResponse, error) {
	if err := s.upgrader.checkRouterVersion(request.BinaryVersion); err != nil {
		return nil, err
	}
	if request.PauseNanoseconds > 0 {
		if err := s.state.pauseCatalog(ctx, time.Duration(request.PauseNanoseconds)); err != nil {
			return nil, err
		}
	}
	definition, err := s.state.GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	s.state.mu.Lock()
	response := &protocol.GetCatalogResponse{ClusterId: s.state.clusterID, MinPrivilegesVersion: s.copier.minPrivilegesVersion}
	s.state.mu.Unlock()
	if definition.Version != request.KnownVersion {
		response.Catalog = definition
	}
	return response, nil
}

func (r *jobRunner) swapPrivileges(ctx context.Context, request *protocol.SetPrivilegesRequest) (*protocol.SetPrivilegesResponse, error) {
	if err := r.state.waitForCatalogPause(ctx); err != nil {
		return nil, err
	}
	response, err := r.submitJob(ctx, request.RequestId, func(u *update, record *protocol.JobRecord) error {
		if r.state.catalog.Catalog.PrivilegesVersion != request.ExpectedVersion {
			return sqlerror.New(sqlerror.Retryable, "the privileges changed meanwhile")
		}
		definition := u.editCatalog()
		definition.Privileges = request.Privileges
		definition.PrivilegesVersion++
		record.Description, record.Done = "change users or grants", true
		return nil
	})
	switch {
	case sqlerror.HasCode(err, sqlerror.Retryable):
		return &protocol.SetPrivilegesResponse{}, nil
	case err == nil && !response.Done:
		return nil, errBusy
	}
	return &protocol.SetPrivilegesResponse{Swapped: true}, err
}
