package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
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
	} else if u.state.conflictsWithRunningChange(tables, request.SkipsForeignKeyChecks) {
		return errBusy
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

// maxEvaluationStarts exceeds the failovers of two rolling restarts.
const maxEvaluationStarts = 8

// countRuleEvaluation refuses a job whose expressions too many leaders have started to evaluate and not finished.
// They may have ended those leaders in a way that no process can recover from, as by an allocation that no budget counts.
func (j *schemaJob) countRuleEvaluation() (*sqlerror.Error, error) {
	return j.editAlteredTable(func(_ *update, record *protocol.JobRecord, table *protocol.Table) error {
		if !catalog.HasPendingRule(table) || j.state.getClusterVersion() < clusterversion.V5 {
			return nil
		} else if record.EvaluationStartCount++; record.EvaluationStartCount <= maxEvaluationStarts {
			return nil
		}
		return sqlerror.New(sqlerror.Unknown, "%d controllers in a row stopped leading while they evaluated the new expressions of table '%s'; not applied",
			maxEvaluationStarts, table.Name)
	})
}

// validateConstraints fills the pending generated columns, and searches for a row that violates a pending constraint.
// It follows fenceParents.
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
	var cursor passCursor
	refusal, err := j.runRefusableStep(record.TableId, checkPartitions, func(ctx context.Context, table *protocol.Table) error {
		j.state.mu.Lock()
		schema := getSchema()
		j.state.mu.Unlock()
		if schema == nil || !catalog.HasPendingConstraint(table) {
			return nil
		}
		location, isKnown := temporal.LoadZone(cmp.Or(record.PendingAlter.TimeZone, "UTC"))
		if !isKnown {
			return sqlerror.New(sqlerror.UnknownTimeZone, "Unknown or incorrect time zone: '%.64s'", record.PendingAlter.TimeZone)
		}
		builder := globalindex.NewBuilder(j.state.rows, j.state.backfills)
		rules := query.PendingRules{Schema: schema, Location: location, Now: time.Unix(0, record.StartUnixNanoseconds)}
		var passes []rowPass
		for _, visit := range j.listRowVisitors(rules) {
			passes = append(passes, func(resumeKey []byte, progress backfill.Progress) error {
				return builder.VisitRows(ctx, schema, resumeKey, progress, visit)
			})
		}
		return cursor.runPasses(ctx, j.state.backfills, table, passes)
	})
	if refusal != nil || err != nil || record.EvaluationStartCount == 0 {
		return refusal, err
	}
	return nil, j.state.updateJob(j.job, func(_ *update, record *protocol.JobRecord) { record.EvaluationStartCount = 0 })
}

// listRowVisitors returns the functions that must each visit all rows, in this order.
func (j *schemaJob) listRowVisitors(rules query.PendingRules) (visitors []func(context.Context, []scan.Row) error) {
	table := rules.Schema.Table
	if slices.ContainsFunc(table.Columns, catalog.IsPendingGeneration) {
		visitors = append(visitors, func(ctx context.Context, rows []scan.Row) error { return j.fillGeneratedColumns(ctx, rules, rows) })
	}
	if slices.ContainsFunc(table.Checks, (*protocol.ColumnCheck).GetIsPending) {
		visitors = append(visitors, func(ctx context.Context, rows []scan.Row) error {
			return j.state.backfills.RunEvaluation(ctx, func(ctx context.Context, limitBytes int) error {
				return rules.ValidateChecks(ctx, limitBytes, rows)
			})
		})
	}
	for _, definition := range table.ForeignKeys {
		if !definition.IsPending || j.state.getJobRecord(j.job).PendingAlter.SkipsForeignKeyValidation {
			continue
		}
		keys := rules.Schema.ForeignKeys
		key := keys[slices.IndexFunc(keys, func(key *rowcodec.ForeignKey) bool { return key.Definition.Id == definition.Id })]
		visitors = append(visitors, func(ctx context.Context, rows []scan.Row) error {
			err := foreignkey.CheckParents(ctx, j.state.rows, key, rows)
			if _, isOrphan := errors.AsType[foreignkey.OrphanError](err); isOrphan {
				return catalog.NewViolationError(key, sqlerror.MissingParentRow).IncludeDetail()
			}
			return err
		})
	}
	return visitors
}

// newUncheckableRowsError returns nil if lostPartition is nil.
func newUncheckableRowsError(table *protocol.Table, lostPartition *protocol.Descriptor) *sqlerror.Error {
	if lostPartition == nil {
		return nil
	}
	return sqlerror.New(sqlerror.Unknown, "Can't check the rows of table '%s' because partition %d is lost", table.Name, lostPartition.PartitionId)
}
