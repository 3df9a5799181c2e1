package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

// A partial restore adds a table's foreign keys after its rows, because the parents have changed since
// the restored time, and change during the load. See journal/bugs/restored_child_has_orphans.md.

// foreignKeyRefusals are the errors of a foreign key that contradicts the cluster's rows or definitions.
var foreignKeyRefusals = []sqlerror.Code{
	sqlerror.MissingParentRow, sqlerror.MissingParentTable, sqlerror.MissingParentColumn, sqlerror.MissingParentKey,
	sqlerror.IncompatibleForeignKeyColumns, sqlerror.VirtualForeignKeyColumn, sqlerror.DuplicateForeignKeyName,
}

// errOmittedForeignKey reports a published table that has all its rows.
var errOmittedForeignKey = errors.New("has all its rows, but lacks a foreign key")

// addForeignKeys validates and adds each foreign key of a partial job's table. It describes the refused ones in omissions.
func (s *session) addForeignKeys(ctx context.Context, job *restoreJob) (addedNames []string, omissions []error, _ error) {
	table := job.catalog.Tables[0]
	for _, key := range table.ForeignKeys {
		err := s.editForeignKeys(ctx, job, func(keys []*protocol.ForeignKey) []*protocol.ForeignKey {
			added := key.CloneVT()
			added.Id = 0
			return append(keys, added)
		})
		if slices.ContainsFunc(foreignKeyRefusals, func(code sqlerror.Code) bool { return sqlerror.HasCode(err, code) }) {
			omissions = append(omissions, fmt.Errorf("table %s %w: %w; correct that, then run ALTER TABLE with ADD %s",
				table.FormatName(), errOmittedForeignKey, err, catalog.FormatForeignKey(table, key)))
		} else if err != nil {
			return nil, nil, fmt.Errorf("add the foreign key %s: %w", key.Name, err)
		} else {
			addedNames = append(addedNames, key.Name)
		}
	}
	return addedNames, omissions, nil
}

// editForeignKeys alters the table of a partial job, unless edit returns as many keys as it gets.
func (s *session) editForeignKeys(ctx context.Context, job *restoreJob, edit func([]*protocol.ForeignKey) []*protocol.ForeignKey) error {
	current, err := s.loadSnapshot(ctx)
	if err != nil {
		return err
	}
	restored, err := job.findRestoredTable(current, job.catalog.Tables[0])
	if err != nil {
		return err
	}
	table := catalog.RevertTransition(restored.Table)
	if table.ForeignKeys = edit(table.ForeignKeys); len(table.ForeignKeys) == len(restored.Table.ForeignKeys) {
		return nil
	}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AlterTable{AlterTable: &protocol.AlterTable{Table: table}}}
	err = s.changeSchema(ctx, "the foreign keys of "+table.FormatName(), request)
	if sqlerror.HasCode(err, sqlerror.TableDefinitionChanged) { // The change of an interrupted attempt has ended meanwhile.
		return s.editForeignKeys(ctx, job, edit)
	}
	return err
}

func hasExcessKeys(err error) bool {
	mismatch, isMismatch := errors.AsType[*ingest.CountError](err)
	return isMismatch && mismatch.StoredCount > mismatch.ExpectedCount
}

// repeatInNewTable drops the table of a partial job, and restores it again. An update of a parent has cascaded
// through a foreign key of an interrupted attempt, and a load deletes none of the keys which that has written.
func (l *tableLoad) repeatInNewTable(ctx context.Context) error {
	table := l.tables.listSchemas()[0].Table
	drop := &protocol.DropTables{Tables: []*protocol.RenameTable{{TableId: table.Id, Database: table.Database, Name: table.Name}}, RequiresLoad: true}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTables{DropTables: drop}}
	if err := l.changeSchemaIf(ctx, "table "+table.FormatName()+" again", request, l.checkTables); err != nil {
		return err
	}
	existing, err := l.checkTarget(ctx, l.job)
	if err != nil {
		return err
	}
	if group := l.job.catalog.Groups[0]; existing.GetGroup(group.Name) == nil { // A generated group ends with its last table.
		group.Implicit = true
	}
	source, err := catalog.NewSnapshot(l.job.catalog, nil)
	if err != nil {
		return err
	}
	return l.restoreTables(ctx, l.job, source, existing)
}
