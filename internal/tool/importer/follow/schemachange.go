package follow

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// applySchemaChange runs the statement at which all sources have stopped. That is not atomic with a checkpoint, so the
// checkpoints first record the digest of its tables, from which a later attempt can tell whether it has run.
func (j *job) applySchemaChange(ctx context.Context, changes []*schemaChange) error {
	statement, err := j.translateSchemaChanges(ctx, changes)
	if err != nil {
		return err
	}
	parsed, err := syntax.Parse(statement, syntax.Options{})
	if err != nil {
		return newSchemaChangeError(changes, err)
	}
	var names []string
	for _, name := range listChangedTables(parsed.Node) {
		names = append(names, name.Name)
	}
	snapshot, digest, err := j.Target.readSchemaDigest(ctx, parsed.Node, names)
	if err != nil {
		return err
	}
	newOwnership := func(index int, saved *checkpoint) *ownership {
		return &ownership{tableFilter: changes[index].tableFilter, tables: saved.Tables, snapshot: snapshot, database: j.Target.Database}
	}
	var isApplied bool
	var ownedStatement string
	err = j.updateCheckpoints(ctx, func(index int, saved *checkpoint) (err error) {
		if err := saved.checkOwner(j.owner); err != nil {
			return err
		}
		id, owned := changes[index].id.String(), newOwnership(index, saved)
		if isApplied = saved.AppliedStatement == id || saved.StartedStatement == id && saved.SchemaDigest != digest; isApplied {
			return nil
		} else if ownedStatement, err = owned.restrictStatement(statement, parsed.Node, names); err != nil {
			return newSchemaChangeError(changes, err)
		}
		saved.StartedStatement, saved.SchemaDigest, saved.Tables = id, digest, owned.tables
		return nil
	})
	if err != nil {
		return err
	}
	var refusal error
	if !isApplied && ownedStatement != "" {
		// An importer that has paused here must not truncate the rows that its successor has applied since.
		var ownershipErr error
		fencedCtx := controlclient.WithSchemaPrecondition(ctx, func() error {
			ownershipErr = j.confirmOwnership(ctx, j.Sources[0])
			return ownershipErr
		})
		// The source has validated its foreign keys, or was told not to.
		refusal = j.Target.Execute(fencedCtx, "USE "+ast.QuoteName(j.Target.Database), "SET foreign_key_checks = 0", ownedStatement)
		if ownershipErr != nil {
			return ownershipErr
		}
	}
	snapshot, laterDigest, err := j.Target.readSchemaDigest(ctx, parsed.Node, names)
	if refusal != nil && isTransient(refusal) || err != nil {
		return cmp.Or(err, refusal)
	} else if laterDigest != digest { // The controller may have finished an earlier attempt.
		refusal = nil
	}
	err = j.updateCheckpoints(ctx, func(index int, saved *checkpoint) error {
		if saved.StartedStatement, saved.SchemaDigest = "", ""; refusal == nil && saved.AppliedStatement != changes[index].id.String() {
			owned := newOwnership(index, saved)
			owned.recordStatement(names, parsed.Node)
			saved.AppliedStatement, saved.Tables = changes[index].id.String(), owned.tables
		}
		return saved.checkOwner(j.owner)
	})
	if err != nil {
		return err
	} else if refusal != nil {
		return newSchemaChangeError(changes, refusal)
	}
	if isApplied || ownedStatement != "" {
		j.OnMessage("applied " + changes[0].summarize())
	}
	return nil
}

func (j *job) translateSchemaChanges(ctx context.Context, changes []*schemaChange) (statement string, err error) {
	for index, change := range changes {
		current, err := change.readSourceSchema(ctx)
		if err != nil {
			return "", err
		}
		// If the default has changed since the copy, that may have been before or after this statement.
		sourceCollation, _ := rowcodec.LookupCollation(current.databaseCollation)
		if copied, _ := rowcodec.LookupCollation(j.Target.Watcher.Get().GetDatabase(j.Target.Database).GetCollation()); copied != sourceCollation {
			current.databaseCollation = ""
		}
		current.cascadingNames = listCascadingNames(j.Target.Watcher.Get().ListTables(j.Target.Database))
		translated, err := change.translate(j.Target.Database, current)
		if err != nil {
			return "", newSchemaChangeError(changes, err)
		}
		if index > 0 && !slices.Equal(strings.Fields(translated), strings.Fields(statement)) {
			return "", newSchemaChangeError(changes, fmt.Errorf("source %s has run %s instead", change.source.Name, change.summarize()))
		}
		statement = translated
	}
	return statement, nil
}

func listCascadingNames(tables []*rowcodec.Schema) (names []string) {
	for _, schema := range tables {
		for _, key := range schema.Table.ForeignKeys {
			if changesChildren(key.OnDelete) || changesChildren(key.OnUpdate) {
				names = append(names, schema.Table.Name, key.ParentTable)
			}
		}
	}
	return names
}

func (c *schemaChange) readSourceSchema(ctx context.Context) (sourceSchema, error) {
	rows, err := queryStrings(ctx, c.source.DB, `SELECT
		COALESCE((SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = ?), @@collation_server),
		(SELECT character_set_name FROM information_schema.collations WHERE id = ?), @@system_time_zone`, c.source.Database, c.session.clientCollationID)
	if err != nil {
		return sourceSchema{}, err
	}
	current := sourceSchema{databaseCollation: rows[0][0], clientCharacterSet: rows[0][1], systemTimeZone: rows[0][2], engines: map[string]string{}}
	rows, err = queryStrings(ctx, c.source.DB, "SELECT table_name, engine FROM information_schema.tables WHERE table_schema = ?", c.source.Database)
	for _, row := range rows {
		if c.isImportedTable(c.source.Database, row[0]) {
			current.engines[row[0]] = row[1]
		}
	}
	return current, err
}

// checkReferentialActions refuses a foreign key whose actions would be missed, because the changes of its parent are not read.
func (f *sourceFollower) checkReferentialActions(tables []*rowcodec.Schema) error {
	filter := tableFilter{source: f.source, ignoresCase: true}
	for _, schema := range tables {
		for _, key := range schema.Table.ForeignKeys {
			isFollowed := strings.EqualFold(key.ParentDatabase, f.Target.Database) && filter.isImportedTable(f.source.Database, key.ParentTable)
			if !isFollowed && (changesChildren(key.OnDelete) || changesChildren(key.OnUpdate)) && filter.isImportedTable(f.source.Database, schema.Table.Name) {
				return newPermanentError("foreign key %s of table %s has an action, which the binlog omits, and its parent %s.%s is not imported; "+
					"drop the key in the source and in the cluster, or leave the table out with --exclude", key.Name, schema.Table.Name, key.ParentDatabase, key.ParentTable)
			}
		}
	}
	return nil
}

func newSchemaChangeError(changes []*schemaChange, cause error) error {
	var flags strings.Builder
	for _, change := range changes {
		fmt.Fprintf(&flags, " --skip-transaction '%s'", change.skipID)
	}
	if changes[0].skipID != changes[0].id.String() {
		flags.WriteString(", which leaves the table's rows to the importer")
	}
	return newPermanentError("cannot apply %s of source %s: %w; all earlier transactions are applied. "+
		"To go on, make the equivalent change in the cluster and run the command again with%s", changes[0].summarize(), changes[0].source.Name, cause, &flags)
}

func (t *Target) readSchemaDigest(ctx context.Context, node any, names []string) (*catalog.Snapshot, string, error) {
	snapshot, err := t.Watcher.Refresh(ctx)
	if err != nil {
		return nil, "", err
	}
	digest, err := computeSchemaDigest(snapshot, t.Database, node, names)
	return snapshot, digest, err
}

// computeSchemaDigest returns a digest of what the statement node changes in the tables names. It fails while one is being altered.
func computeSchemaDigest(snapshot *catalog.Snapshot, database string, node any, names []string) (string, error) {
	var definitions []byte
	for _, name := range names {
		definitions = fmt.Appendf(definitions, " %d ", findObjectID(snapshot, database, name))
		schema := snapshot.GetTable(database, name)
		if _, isAlter := node.(*syntax.AlterTable); schema == nil || !isAlter {
			continue
		}
		table := schema.Table
		if isBeingAltered(table) {
			return "", errors.New("a change of table " + table.Name + " is still running")
		}
		// The other fields also change without a statement.
		encoded, err := (&protocol.Table{Columns: table.Columns, Indexes: table.Indexes, ForeignKeys: table.ForeignKeys, Checks: table.Checks}).MarshalVT()
		if err != nil {
			return "", err
		}
		definitions = append(definitions, encoded...)
	}
	return fmt.Sprintf("%x", sha256.Sum256(definitions)), nil
}

func isBeingAltered(table *protocol.Table) bool {
	return table.IsWideningKey ||
		slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool { return !index.Public }) ||
		slices.ContainsFunc(table.ForeignKeys, (*protocol.ForeignKey).GetIsPending) ||
		slices.ContainsFunc(table.Checks, (*protocol.ColumnCheck).GetIsPending) ||
		slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
			return column.IsPending || column.RejectsNewNulls || column.RejectsNewValues || slices.ContainsFunc(column.Checks, (*protocol.ColumnCheck).GetIsPending)
		})
}
