package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// Invariant: in every version of the catalog, catalog.RevertTransition of an altered table is its
// definition from before or after the statement. The job runs every step that can fail under the
// transitional definition, and then one update installs the final one or reverts.

// beginAlter installs the final definition, or the transitional one if work must precede it.
func (u *update) beginAlter(record *protocol.JobRecord, request *protocol.AlterTable) error {
	if request.Table == nil {
		return sqlerror.New(sqlerror.WrongArguments, "alter table: expected a table definition")
	}
	stored, err := u.state.findIdleTable(request.Table.Id)
	if err != nil {
		return err
	} else if stored.Version != request.Table.Version {
		return newDefinitionChangedError(stored)
	}
	request = proto.CloneOf(request)
	current, final := catalog.RevertTransition(stored), request.Table
	if err := catalog.ValidateAlteration(current, final); err != nil {
		return err
	}
	if isRenamed(current, final) {
		if err := u.state.claimTableName(final); err != nil {
			return err
		}
	}
	for _, index := range final.Indexes {
		if index.Id == 0 {
			index.Id, index.Public = u.allocateTableID(), true
			record.UnbuiltIndexIds = append(record.UnbuiltIndexIds, index.Id)
			if err := u.placeGlobalIndexes(final, index); err != nil {
				return err
			}
		}
	}
	u.assignForeignKeyIDs(final)
	final.AlterTimeZone = request.TimeZone
	transitional := catalog.NewTransitionalTable(current, final)
	if err := catalog.CheckAlterVersion(request, transitional, u.state.getClusterVersion()); err != nil {
		return err
	}
	record.GroupId, record.TableId, record.Description = current.GroupId, current.Id, describeAlter(current, final)
	record.PendingAlter, record.ChecksRows = request, catalog.ListRowChecks(current, final) != nil
	if !record.ChecksRows && record.UnbuiltIndexIds == nil && !reassignsName(current, final) &&
		listRetiredIndexes(current, final) == nil && !catalog.ChangesKeyType(current, final) && !catalog.HasPendingConstraint(transitional) {
		u.commitAlter(record)
	} else {
		u.replaceTable(record, transitional)
	}
	return nil
}

func isRenamed(current, final *protocol.Table) bool {
	return !strings.EqualFold(current.Database, final.Database) || !strings.EqualFold(current.Name, final.Name)
}

// reassignsName reports whether final frees the name of the table, or gives the name of a column to another column.
func reassignsName(current, final *protocol.Table) bool {
	for _, column := range final.Columns {
		if slices.ContainsFunc(current.Columns, func(previous *protocol.Column) bool {
			return previous.Id != column.Id && strings.EqualFold(previous.Name, column.Name)
		}) {
			return true
		}
	}
	return isRenamed(current, final)
}

// listMissingIndexes returns the indexes of table that other lacks.
func listMissingIndexes(table, other *protocol.Table) (indexes []*protocol.Index) {
	for _, index := range table.Indexes {
		if other.FindIndexByID(index.Id) == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listRetiredIndexes returns the global indexes of current that final lacks.
func listRetiredIndexes(current, final *protocol.Table) (indexes []*protocol.Index) {
	for _, index := range listMissingIndexes(current, final) {
		if index.Global != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func describeAlter(current, final *protocol.Table) string {
	created, dropped := listMissingIndexes(final, current), listMissingIndexes(current, final)
	switch {
	case len(created)+len(dropped) != 1 || !slices.EqualFunc(current.Columns, final.Columns, (*protocol.Column).EqualVT):
		return "alter table " + current.FormatName()
	case created != nil:
		return fmt.Sprintf("create index %s on %s", created[0].Name, current.FormatName())
	}
	return fmt.Sprintf("drop index %s on %s", dropped[0].Name, current.FormatName())
}

// replaceTable makes definition the next version of its table, and has the job delete the entries of the indexes that it lacks.
func (u *update) replaceTable(record *protocol.JobRecord, definition *protocol.Table) {
	table := u.editTable(definition.Id)
	for _, index := range listMissingIndexes(table, definition) {
		u.removeIndex(record, table.CloneVT(), index.Id)
	}
	definition = definition.CloneVT()
	definition.Version = table.Version
	u.catalog.Tables[slices.Index(u.catalog.Tables, table)] = definition
}

func (u *update) commitAlter(record *protocol.JobRecord) {
	request := record.PendingAlter
	final := request.Table.CloneVT()
	if request.MinAutoIncrement != 0 {
		u.raiseCounter(final, request.MinAutoIncrement)
	}
	u.selectAutoIncrementMode(final)
	u.replaceTable(record, final)
	record.PendingAlter, record.RenamedTables = nil, nil
}

// runAlter ends with the final definition in the catalog, or with the previous one and an error in the job's record.
func (j *schemaJob) runAlter() error {
	var refusal *sqlerror.Error
	// RenamedTables is set when nothing can refuse the change any more, and the stores no longer serve the table.
	if j.state.getJobRecord(j.job).RenamedTables == nil {
		for _, step := range []func() (*sqlerror.Error, error){
			j.checkDefinition, j.checkRows, j.countRuleEvaluation, j.validateConstraints, j.buildIndexes, j.retireIndexes, j.markWideningKey,
			j.fenceOldName, j.commitUnfencedAlter,
		} {
			var err error
			if refusal, err = step(); err != nil {
				return err
			} else if refusal != nil {
				break
			}
		}
	}
	if record := j.state.getJobRecord(j.job); record.PendingAlter != nil {
		err := j.runTableStep(record.TableId, j.newTableEdit(func(u *update, record *protocol.JobRecord, table *protocol.Table) error {
			if u.isIrrevocable = true; refusal == nil {
				u.commitAlter(record)
				return nil
			}
			record.ErrorCode, record.ErrorMessage = uint32(refusal.Code), refusal.Message
			record.PendingAlter, record.ResumeKey = nil, nil
			u.replaceTable(record, catalog.RevertTransition(table))
			return nil
		}))
		if err != nil {
			return err
		}
	}
	return j.fenceTables()
}

// newTableEdit returns a step that commits what edit does to a copy of the job's record.
func (j *schemaJob) newTableEdit(edit func(*update, *protocol.JobRecord, *protocol.Table) error) func(context.Context, *protocol.Table) error {
	return func(ctx context.Context, _ *protocol.Table) error {
		return j.state.commitUpdate(ctx, func(u *update) error {
			record := proto.CloneOf(j.job.record)
			table, err := j.state.findTable(record.TableId)
			if err == nil {
				err = edit(u, record, table)
			}
			u.putJob(record)
			return err
		})
	}
}

// editAlteredTable runs newTableEdit as a refusable step. It waits while edit returns errBusy.
func (j *schemaJob) editAlteredTable(edit func(*update, *protocol.JobRecord, *protocol.Table) error) (*sqlerror.Error, error) {
	return j.runRefusableStep(j.state.getJobRecord(j.job).TableId, func() *sqlerror.Error { return nil }, j.newTableEdit(edit))
}

// checkDefinition refuses a job that an earlier release has started without one of today's checks.
func (j *schemaJob) checkDefinition() (*sqlerror.Error, error) {
	return j.editAlteredTable(func(_ *update, record *protocol.JobRecord, table *protocol.Table) error {
		final := record.PendingAlter.Table
		if !catalog.HasPendingType(table) && catalog.HasPendingType(catalog.NewTransitionalTable(catalog.RevertTransition(table), final)) {
			return sqlerror.New(sqlerror.NotSupported, "ALTER TABLE changes the type of a column that a rule reads; repeat it after the upgrade")
		}
		return j.state.validateFinalReferences(final)
	})
}

// commitUnfencedAlter installs the final definition, unless fenceOldName has made the change irrevocable.
func (j *schemaJob) commitUnfencedAlter() (*sqlerror.Error, error) {
	if j.state.getJobRecord(j.job).RenamedTables != nil {
		return nil, nil
	}
	return j.editAlteredTable(func(u *update, record *protocol.JobRecord, _ *protocol.Table) error {
		if err := j.state.validateFinalReferences(record.PendingAlter.Table); err != nil {
			return err
		}
		u.commitAlter(record)
		return nil
	})
}

func (j *schemaJob) buildIndexes() (refusal *sqlerror.Error, err error) {
	for _, indexID := range j.state.getJobRecord(j.job).UnbuiltIndexIds {
		if refusal, err = j.fillIndex(indexID); refusal != nil || err != nil {
			return refusal, err
		}
		err := j.state.updateJob(j.job, func(_ *update, record *protocol.JobRecord) {
			record.UnbuiltIndexIds, record.ResumeKey = record.UnbuiltIndexIds[1:], nil
		})
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// retireIndexes ends the reads of the global indexes that the change drops; see retireGlobalIndex.
func (j *schemaJob) retireIndexes() (*sqlerror.Error, error) {
	var retired []*protocol.Index
	refusal, err := j.editAlteredTable(func(u *update, record *protocol.JobRecord, table *protocol.Table) error {
		if retired = listRetiredIndexes(table, record.PendingAlter.Table); retired != nil {
			for _, index := range listRetiredIndexes(u.editTable(table.Id), record.PendingAlter.Table) {
				index.Public, index.IsRetiring = false, true
			}
		}
		return nil
	})
	for position := 0; position < len(retired) && refusal == nil && err == nil; position++ {
		err = j.fenceIndexEntries(retired[position].Id)
	}
	return refusal, err
}

// markWideningKey sets IsWideningKey in every partition before a router can store a key of the wider type.
// A router with an earlier version asks only one partition before it reports that such a key does not exist.
func (j *schemaJob) markWideningKey() (*sqlerror.Error, error) {
	var isWidening bool
	refusal, err := j.editAlteredTable(func(u *update, record *protocol.JobRecord, table *protocol.Table) error {
		if isWidening = catalog.ChangesKeyType(table, record.PendingAlter.Table); isWidening && !table.IsWideningKey {
			u.editTable(table.Id).IsWideningKey = true
		}
		return nil
	})
	if refusal != nil || err != nil || !isWidening {
		return refusal, err
	}
	return nil, j.pushSchema(j.state.getJobRecord(j.job).TableId)
}

// fenceOldName fences the table as RENAME TABLE does if the change reassigns a name, and reserves the table's final name.
func (j *schemaJob) fenceOldName() (refusal *sqlerror.Error, err error) {
	refusal, err = j.editAlteredTable(func(u *update, record *protocol.JobRecord, table *protocol.Table) error {
		final := record.PendingAlter.Table
		if !reassignsName(table, final) {
			return nil
		}
		final.Version = table.Version + 1
		for _, other := range j.state.jobs.running {
			if !other.record.Done && (isReservedBy(other.record, final) || isReservedBy(other.record, table)) {
				return errBusy
			}
		}
		if isRenamed(table, final) {
			if err := j.state.claimTableName(final); err != nil {
				return err
			}
		}
		record.RenamedTables = append([]*protocol.Table{final}, listEntryTables(final)...)
		return cmp.Or(j.state.validateFinalReferences(final), j.state.checkCatalogGrowth(j.state.measureGrowth(final)))
	})
	if refusal != nil || err != nil {
		return refusal, err
	}
	return nil, j.fenceTables()
}

// clearColumnGuards removes the restrictions of writes that an interrupted ALTER TABLE of a cluster
// version below 3 has left. It returns errBusy if a job is changing such a table.
func (u *update) clearColumnGuards() error {
	for _, table := range u.state.catalog.Catalog.Tables {
		if !slices.ContainsFunc(table.Columns, (*protocol.Column).HasGuard) {
			continue
		}
		if _, err := u.state.findIdleTable(table.Id); err != nil {
			return err
		}
		edited := u.editTable(table.Id)
		edited.Columns = catalog.RevertTransition(edited).Columns
	}
	return nil
}
