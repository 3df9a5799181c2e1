package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/foreignkey"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// Invariant: the update that adds a foreign key raises the version of its parent, and the job fences the
// earlier versions before it validates a row. Otherwise a router with an old catalog would delete a parent without a check.

// assignForeignKeyIDs gives an id to each foreign key of table that lacks one.
func (u *update) assignForeignKeyIDs(table *protocol.Table) {
	for _, key := range table.ForeignKeys {
		if key.Id == 0 {
			key.Id = u.allocateTableID()
		}
	}
}

// applyCheckedChange is applyChange that keeps the references between tables valid.
func (u *update) applyCheckedChange(record *protocol.JobRecord, request *protocol.ChangeSchemaRequest) error {
	if err := u.applyChange(record, request); err != nil || u.catalog == nil {
		return err
	}
	previous, tables := u.state.catalog, slices.Clone(u.catalog.Tables)
	if final := record.PendingAlter.GetTable(); final != nil {
		tables[slices.IndexFunc(tables, func(table *protocol.Table) bool { return table.Id == final.Id })] = final
	}
	catalog.UpdateParentNames(previous, tables)
	previousKeys := previous.IndexForeignKeys()
	var parents []*protocol.Table
	for _, table := range tables {
		for _, key := range table.ForeignKeys {
			if previousKeys[key.Id] != nil || catalog.IsParent(key, table) {
				continue
			} else if u.state.isReserved(&protocol.Table{Database: key.ParentDatabase, Name: key.ParentTable}) {
				return errBusy
			} else if parent := previous.GetTable(key.ParentDatabase, key.ParentTable); parent != nil && !slices.Contains(parents, parent.Table) {
				parents = append(parents, parent.Table)
			}
		}
	}
	for _, parent := range parents {
		if _, err := u.state.findIdleTable(parent.Id); err != nil {
			return err
		}
	}
	if err := catalog.ValidateForeignKeys(previous, tables, request.SkipsForeignKeyChecks); err != nil {
		return err
	}
	for _, parent := range parents {
		record.ParentTableIds = append(record.ParentTableIds, u.editTable(parent.Id).Id)
	}
	return nil
}

// isReserved reports whether an unfinished job is freeing or taking the name of table. The caller holds mu.
func (s *clusterState) isReserved(table *protocol.Table) bool {
	for _, running := range s.jobs.running {
		if !running.record.Done && isReservedBy(running.record, table) {
			return true
		}
	}
	return false
}

// fenceParents ends the writes of the routers that lack the job's new foreign keys.
func (j *schemaJob) fenceParents() error {
	for _, tableID := range j.state.getJobRecord(j.job).ParentTableIds {
		if err := j.sendDefinitions(tableID, j.state.backfills.FenceTable); err != nil && !errors.Is(err, errObsolete) {
			return err
		}
	}
	return nil
}

// validateConstraints fills the pending generated columns, and searches for a row that violates a pending constraint.
// It follows fenceParents, and
// fences the table first, so that every later write satisfies the constraint.
func (j *schemaJob) validateConstraints() (*sqlerror.Error, error) {
	record := j.state.getJobRecord(j.job)
	getSchema := func() *rowcodec.Schema { return j.state.catalog.GetTableByID(record.TableId) }
	checkPartitions := func() *sqlerror.Error {
		schema := getSchema()
		if schema == nil || !catalog.HasPendingConstraint(schema.Table) {
			return nil
		}
		partition := j.state.findLostPartitionOfGroup(schema.Table.GroupId)
		for _, key := range schema.ForeignKeys {
			if key.Definition.IsPending && key.Parent != nil {
				partition = cmp.Or(partition, j.state.findLostPartitionOfGroup(key.GetParentKeySchema().Table.GroupId))
			}
		}
		return newUncheckableRowsError(schema.Table, partition)
	}
	var violation *sqlerror.Error
	loss, err := j.runRefusableStep(record.TableId, checkPartitions, func(ctx context.Context, table *protocol.Table) (err error) {
		j.state.mu.Lock()
		schema := getSchema()
		j.state.mu.Unlock()
		if schema == nil || !catalog.HasPendingConstraint(table) {
			return nil
		} else if err := j.state.backfills.FenceTable(ctx, table); err != nil {
			return err
		}
		steps := []func(context.Context, *rowcodec.Schema) (*sqlerror.Error, error){j.fillGeneratedColumns, j.findCheckViolation}
		if violation = nil; !record.PendingAlter.SkipsForeignKeyValidation {
			steps = append(steps, j.findOrphan)
		}
		for index := 0; index < len(steps) && violation == nil && err == nil; index++ {
			violation, err = steps[index](ctx, schema)
		}
		return err
	})
	return cmp.Or(loss, violation), err
}

// newUncheckableRowsError returns nil if lostPartition is nil.
func newUncheckableRowsError(table *protocol.Table, lostPartition *protocol.Descriptor) *sqlerror.Error {
	if lostPartition == nil {
		return nil
	}
	return sqlerror.New(sqlerror.Unknown, "Can't check the rows of table '%s' because partition %d is lost", table.Name, lostPartition.PartitionId)
}

// rowViolation ends a scan with an error that the rows have caused.
type rowViolation struct{ cause *sqlerror.Error }

func (v rowViolation) Error() string { return v.cause.Message }

// newRowViolation takes err, from the evaluation of a rule, for a violation unless ctx has interrupted that.
func newRowViolation(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return rowViolation{sqlerror.From(err)}
}

// findViolation visits all rows of schema, until visit returns a rowViolation.
func (j *schemaJob) findViolation(ctx context.Context, schema *rowcodec.Schema, visit func(context.Context, []scan.Row) error) (*sqlerror.Error, error) {
	err := globalindex.NewBuilder(j.state.rows, j.state.backfills).VisitRows(ctx, schema, visit)
	if violation, isFound := errors.AsType[rowViolation](err); isFound {
		return violation.cause, nil
	}
	return nil, err
}

func (j *schemaJob) findCheckViolation(ctx context.Context, schema *rowcodec.Schema) (*sqlerror.Error, error) {
	if !slices.ContainsFunc(schema.Table.Checks, (*protocol.ColumnCheck).GetIsPending) {
		return nil, nil
	}
	return j.findViolation(ctx, schema, func(ctx context.Context, rows []scan.Row) error {
		values := make([][]byte, len(rows))
		for index, row := range rows {
			values[index] = row.Value
		}
		return newRowViolation(ctx, query.ValidatePendingChecks(ctx, schema, values))
	})
}

func (j *schemaJob) findOrphan(ctx context.Context, schema *rowcodec.Schema) (*sqlerror.Error, error) {
	for _, key := range schema.ForeignKeys {
		if !key.Definition.IsPending {
			continue
		}
		if orphan, err := foreignkey.FindOrphan(ctx, j.state.rows, j.state.backfills, key); err != nil {
			return nil, err
		} else if orphan != nil {
			return catalog.NewViolationError(key, sqlerror.MissingParentRow).IncludeDetail(), nil
		}
	}
	return nil, nil
}
