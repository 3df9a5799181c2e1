package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// findIdleTable returns a table that no job is changing. The caller holds mu.
func (s *clusterState) findIdleTable(tableID uint32) (*protocol.Table, error) {
	for _, other := range s.jobs.running {
		if other.record.TableId == tableID && !other.record.Done {
			return nil, errBusy
		}
	}
	return s.findTable(tableID)
}

// alterTable commits the next version of a table, as changed by edit. The job
// then pushes it to every partition.
func (u *update) alterTable(record *protocol.JobRecord, tableID uint32, edit func(*protocol.Table) error) error {
	current, err := u.state.findIdleTable(tableID)
	if err != nil {
		return err
	}
	record.GroupId, record.TableId = current.GroupId, tableID
	table := u.editTable(tableID)
	if err := edit(table); err != nil {
		return err
	}
	return catalog.ValidateTable(table)
}

// editTable returns the update's copy of an existing table, with the next version.
func (u *update) editTable(tableID uint32) *protocol.Table {
	tables := u.editCatalog().Tables
	table := tables[slices.IndexFunc(tables, func(table *protocol.Table) bool { return table.Id == tableID })]
	table.Version++
	return table
}

func (u *update) renameTable(record *protocol.JobRecord, request *protocol.RenameTable) error {
	return u.alterTable(record, request.TableId, func(table *protocol.Table) error {
		record.Description = fmt.Sprintf("rename table %s to %s.%s", table.FormatName(), request.Database, request.Name)
		record.PreviousName = &protocol.RenameTable{Database: table.Database, Name: table.Name}
		catalog.RenameTable(table, request.Database, request.Name)
		if err := u.state.claimTableName(table); err != nil {
			return err
		}
		record.RenamedTables = append([]*protocol.Table{table}, listEntryTables(table)...)
		return nil
	})
}

func (u *update) addColumn(record *protocol.JobRecord, request *protocol.AddColumn) error {
	return u.alterTable(record, request.TableId, func(table *protocol.Table) error {
		if request.Column == nil {
			return sqlerror.New(sqlerror.WrongArguments, "add column: expected a column definition")
		}
		columnIndex := table.CountVisibleColumns()
		if request.First {
			columnIndex = 0
		} else if request.AfterColumnId != nil {
			columnIndex = 1 + slices.IndexFunc(table.Columns, func(column *protocol.Column) bool { return column.Id == *request.AfterColumnId })
			if columnIndex == 0 {
				return sqlerror.New(sqlerror.UnknownColumn, "Unknown column with id %d in '%s'", *request.AfterColumnId, table.Name)
			}
		}
		request.Column.Id = table.NextColumnId
		table.NextColumnId++
		table.Columns = slices.Insert(table.Columns, columnIndex, request.Column)
		record.Description = fmt.Sprintf("add column %s to %s", request.Column.Name, table.FormatName())
		return nil
	})
}

func (u *update) createIndex(record *protocol.JobRecord, request *protocol.CreateIndex) error {
	return u.alterTable(record, request.TableId, func(table *protocol.Table) error {
		if request.Index == nil {
			return sqlerror.New(sqlerror.WrongArguments, "create index: expected an index definition")
		}
		request.Index.Id, request.Index.Public = u.allocateTableID(), false
		table.Indexes = append(table.Indexes, request.Index)
		if err := u.placeGlobalIndexes(table, request.Index); err != nil {
			return err
		}
		record.BackfillIndexId = request.Index.Id
		record.Description = fmt.Sprintf("create index %s on %s", request.Index.Name, table.FormatName())
		return nil
	})
}

func (u *update) dropIndex(record *protocol.JobRecord, request *protocol.DropIndex) error {
	return u.alterTable(record, request.TableId, func(table *protocol.Table) error {
		position := slices.IndexFunc(table.Indexes, func(index *protocol.Index) bool { return strings.EqualFold(index.Name, request.Name) })
		if position < 0 {
			return sqlerror.New(sqlerror.CannotDropColumnOrIndex, "Can't DROP '%s'; check that column/key exists", request.Name)
		}
		if index := table.Indexes[position]; index.Global != nil {
			// The index stays in the table for a while, and nothing can refuse its removal then.
			final := table.CloneVT()
			final.Indexes = slices.Delete(final.Indexes, position, position+1)
			if err := catalog.ValidateTable(final); err != nil {
				return err
			}
			index.Public, record.RetiredIndexId = false, index.Id
		} else {
			u.removeIndex(record, table, index.Id)
		}
		record.Description = fmt.Sprintf("drop index %s on %s", request.Name, table.FormatName())
		return nil
	})
}

// removeIndex removes an index from table and has the job purge its entries.
func (u *update) removeIndex(record *protocol.JobRecord, table *protocol.Table, indexID uint32) {
	position := slices.IndexFunc(table.Indexes, func(index *protocol.Index) bool { return index.Id == indexID })
	if index := table.Indexes[position]; index.Global != nil {
		u.removeGlobalEntries(record, table, index)
	} else {
		record.Purges = append(record.Purges, &protocol.PurgeRecord{Table: table, IndexId: indexID})
	}
	table.Indexes = slices.Delete(table.Indexes, position, position+1)
}

// updateTable accepts only changes that leave stored rows and keys valid.
func (u *update) updateTable(record *protocol.JobRecord, requested *protocol.Table) error {
	return u.alterTable(record, requested.Id, func(table *protocol.Table) error {
		requested := requested.CloneVT()
		if requested.Version++; requested.Version != table.Version {
			return newDefinitionChangedError(table)
		}
		if err := catalog.ValidateRedefinition(table, requested); err != nil {
			return err
		}
		table.Comment, table.Columns, table.Indexes = requested.Comment, requested.Columns, requested.Indexes
		record.Description = "alter table " + table.FormatName()
		return nil
	})
}

func newDefinitionChangedError(table *protocol.Table) error {
	return sqlerror.New(sqlerror.TableDefinitionChanged, "Table definition of %s has changed, please retry", table.FormatName())
}
