package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// Limits of the partitions that are created only for the speed of the copy.
const (
	minPartitionBytes     = 64 << 20
	maxPartitionsPerStore = 16
)

// checkTarget adds a problem for each planned name that the cluster uses for something else.
func (j *job) checkTarget() {
	snapshot := j.target.watcher.Get()
	for _, planned := range j.plan.Tables {
		label, existing := "table "+planned.Name, snapshot.GetTable(j.Database, planned.Name)
		switch {
		case snapshot.GetView(j.Database, planned.Name) != nil || existing != nil && existing.Table.LoadId == 0:
			j.plan.addProblem(label, "the cluster already has it in the database "+j.Database, "drop it there, or choose another database with --into")
		case existing != nil && existing.Table.LoadId != planned.request.Table.LoadId:
			j.plan.addProblem(label, "the cluster has it from an unfinished load with other sources, files, flags or columns", "repeat that command, or drop the table there")
		}
	}
	if snapshot.Catalog.FeedEpoch != 0 {
		j.plan.addNote("the cluster's archive is on, which makes the copy several times slower")
	}
}

// changeSchema ignores the errors that say that the change has been made already.
func (j *job) changeSchema(ctx context.Context, request *protocol.ChangeSchemaRequest, ignoredCodes ...sqlerror.Code) error {
	request.SkipsForeignKeyChecks = true // A child may precede its parent.
	err := retryWhileUnavailable(ctx, func() error { return j.target.watcher.ChangeSchema(ctx, proto.CloneOf(request)) })
	if slices.ContainsFunc(ignoredCodes, func(code sqlerror.Code) bool { return sqlerror.HasCode(err, code) }) {
		return nil
	}
	return err
}

func (j *job) refreshCatalog(ctx context.Context) (snapshot *catalog.Snapshot, _ error) {
	err := retryWhileUnavailable(ctx, func() (err error) {
		snapshot, err = j.target.watcher.Refresh(ctx)
		return err
	})
	return snapshot, err
}

// createTables creates the missing tables, hidden by their load ids, and split ahead for their sizes.
func (j *job) createTables(ctx context.Context) error {
	snapshot, err := j.refreshCatalog(ctx)
	if err != nil {
		return err
	}
	var status *protocol.ClusterStatus
	err = retryWhileUnavailable(ctx, func() (err error) {
		status, err = j.Controller.GetStatus(ctx)
		return err
	})
	if err == nil && snapshot.GetDatabase(j.Database) == nil {
		operation := &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: j.plan.database}
		err = j.changeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: operation}, sqlerror.DatabaseExists)
	}
	for _, planned := range j.plan.Tables {
		if err == nil && snapshot.GetTable(j.Database, planned.Name) == nil {
			err = wrapError("create table "+planned.Name, j.createTable(ctx, planned, status))
		}
	}
	return err
}

func (j *job) createTable(ctx context.Context, planned *PlannedTable, status *protocol.ClusterStatus) error {
	var groupBytes uint64
	for _, member := range j.plan.Tables {
		if member == planned || member.TableGroup != "" && member.TableGroup == planned.TableGroup {
			groupBytes += member.SizeBytes
		}
	}
	if planned.TableGroup != "" {
		if err := j.target.execute(ctx, "CREATE TABLEGROUP IF NOT EXISTS "+quoteName(planned.TableGroup)); err != nil {
			return err
		}
	}
	planned.request.PartitionCount = ingest.ChoosePartitionCount(groupBytes, status)
	// A partition takes one file at a time, so each worker needs its own.
	if busyCount := min(groupBytes/minPartitionBytes, uint64(j.Parallelism*j.ShareCount), maxPartitionsPerStore*uint64(len(status.Stores))); busyCount > 2*uint64(len(status.Stores)) {
		planned.request.PartitionCount = max(planned.request.PartitionCount, uint32(busyCount))
	}
	operation := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: planned.request}
	// While this process stalled, another may have published the tables, and one may have been dropped or renamed since.
	fencedCtx := controlclient.WithSchemaPrecondition(ctx, func() error {
		published, _, err := j.findPublishedTables(ctx)
		if published != nil {
			return ingest.ErrTableChanged
		}
		return err
	})
	return j.changeSchema(fencedCtx, &protocol.ChangeSchemaRequest{Operation: operation}, sqlerror.TableExists)
}

// loadingTables are the planned tables in one version of the catalog.
type loadingTables struct {
	snapshot *catalog.Snapshot
	schemas  []*rowcodec.Schema
}

func (t loadingTables) listIDs() (tableIDs []uint32) {
	for _, schema := range t.schemas {
		tableIDs = append(tableIDs, schema.Table.Id)
	}
	return tableIDs
}

func (j *job) findLoadingTables(ctx context.Context) (tables loadingTables, err error) {
	if tables.snapshot, err = j.refreshCatalog(ctx); err != nil {
		return tables, err
	}
	for _, planned := range j.plan.Tables {
		schema := tables.snapshot.GetTable(j.Database, planned.Name)
		if schema == nil || schema.Table.LoadId != planned.request.Table.LoadId {
			return tables, fmt.Errorf("table %s %w", planned.Name, ingest.ErrTableChanged)
		}
		tables.schemas = append(tables.schemas, schema)
	}
	return tables, nil
}

// dropTable makes the next attempt copy a table from all inputs again. It never drops a published one.
func (j *job) dropTable(ctx context.Context, table *protocol.Table) error {
	drop := &protocol.DropTables{Tables: []*protocol.RenameTable{{TableId: table.Id, Database: table.Database, Name: table.Name}}, RequiresLoad: true}
	return j.changeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTables{DropTables: drop}}, sqlerror.UnknownTable)
}

// dropDamagedTable returns err. If that reports duplicates or a wrong count, it first drops their table, in which rows have overwritten others.
func (j *job) dropDamagedTable(ctx context.Context, err error) error {
	var table *protocol.Table
	if duplicate, isDuplicate := errors.AsType[*ingest.DuplicateError](err); isDuplicate {
		table = duplicate.Table
	} else if mismatch, isMismatch := errors.AsType[*ingest.CountError](err); isMismatch {
		table = mismatch.Table
	} else {
		return err
	}
	return errors.Join(fmt.Errorf("%w; the next run copies %s again", err, table.Name), j.dropTable(ctx, table))
}

func (j *job) sendPublishTables(ctx context.Context, request *protocol.PublishTables) error {
	return j.changeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_PublishTables{PublishTables: request}})
}

// publishTables makes all tables usable at once.
func (j *job) publishTables(ctx context.Context, tables loadingTables) error {
	marker := j.newCopyState("")
	marker.Publication = &publication{Tables: follow.OwnedTables{}}
	for _, name := range j.ExcludedNames {
		marker.Publication.Tables[name] = follow.ExcludedID
	}
	for _, schema := range tables.schemas {
		marker.Publication.Tables[schema.Table.Name] = schema.Table.Id
	}
	if err := marker.saveRecord(ctx); err != nil {
		return err
	}
	if err := j.sendPublishTables(ctx, &protocol.PublishTables{TableIds: tables.listIDs()}); err != nil {
		return fmt.Errorf("publish the tables: %w", err)
	}
	marker.Publication.IsDone = true
	return marker.saveRecord(ctx)
}

// findPublishedTables returns the tables of a finished copy of this import, as following has changed them, and those of
// the copy itself. Both are nil if there is no such copy, or all its tables are dropped.
func (j *job) findPublishedTables(ctx context.Context) (current, copied follow.OwnedTables, _ error) {
	snapshot, err := j.refreshCatalog(ctx)
	if err != nil || snapshot.GetTable(stateDatabase, "copies") == nil {
		return nil, nil, err
	}
	marker := j.newCopyState("")
	if err := marker.loadRecord(ctx); err != nil {
		return nil, nil, err
	}
	if current, err = j.readOwnedTables(ctx, marker.Publication); err != nil || current == nil {
		return nil, nil, err
	} else if !marker.Publication.IsDone {
		marker.Publication.IsDone = true
		err = marker.saveRecord(ctx)
	}
	return current, marker.Publication.Tables, err
}

// readOwnedTables returns nil unless the cluster has a usable table with an id or a name of published, which may be nil.
func (j *job) readOwnedTables(ctx context.Context, published *publication) (follow.OwnedTables, error) {
	if published == nil {
		return nil, nil
	}
	owned := published.Tables
	if source, isServer := j.inputs[0].input.(*server); isServer {
		following, err := j.newFollowedSource(ctx, source, published.Tables)
		if err == nil {
			err = retryWhileUnavailable(ctx, func() (err error) {
				owned, err = j.newFollowedTarget().ReadOwnedTables(ctx, following)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
	}
	snapshot, err := j.refreshCatalog(ctx)
	if err != nil || owned.AreAllDropped(snapshot, j.Database) || !published.IsDone && owned.CheckAll(snapshot, j.Database) != nil {
		return nil, err
	}
	return owned, nil
}

// isPublished reports whether the cluster has the tables of a finished copy of this import. It is an error if only some are
// left, unless the job follows: the operator may then have changed one for a skipped statement, so package follow checks them.
func (j *job) isPublished(ctx context.Context) (bool, error) {
	owned, _, err := j.findPublishedTables(ctx)
	if err == nil && !j.Follows {
		err = owned.CheckAll(j.target.watcher.Get(), j.Database)
	}
	return owned != nil && err == nil, err
}

// deleteEarlierCheckpoints keeps the importer, the position and the cutover of a dropped copy from applying to the new one.
// The transaction reads the marker, which changes before the new copy is followed, so a delayed call deletes nothing.
func (j *job) deleteEarlierCheckpoints(ctx context.Context) error {
	err := j.target.runTransaction(ctx, func(session targetSession) error {
		marker := j.newCopyState("")
		var err error
		if marker.copyRecord, err = marker.readRecord(session, " FOR UPDATE"); err != nil {
			return err
		} else if owned, err := j.readOwnedTables(ctx, marker.Publication); err != nil || owned != nil {
			return err
		} else if marker.Publication != nil && marker.Publication.IsDone { // Without the checkpoints, its tables are outdated.
			marker.Publication = nil
			if err := marker.writeRecord(session); err != nil {
				return err
			}
		}
		for index := 0; index < len(j.inputs) && err == nil; index++ {
			err = session.execute(follow.DeleteCheckpointStatement, rowcodec.NewString(strings.ToLower(j.Database)), rowcodec.NewString(j.inputs[index].getName()))
		}
		return err
	})
	if sqlerror.HasCode(err, sqlerror.UnknownTable) {
		return nil
	}
	return err
}
