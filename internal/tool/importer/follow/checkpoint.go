package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

const (
	stateDatabase   = "hotsplit_import"
	checkpointTable = "checkpoints"
)

var createCheckpointTable = []string{
	"CREATE DATABASE IF NOT EXISTS " + stateDatabase,
	"CREATE TABLE IF NOT EXISTS " + stateDatabase + "." + checkpointTable + ` (
		target_database VARCHAR(64) NOT NULL, source VARCHAR(512) NOT NULL, checkpoint MEDIUMTEXT NOT NULL,
		PRIMARY KEY (target_database, source)) COLLATE = utf8mb4_bin PARTITION BY KEY (target_database) PARTITIONS 1`,
}

// DeleteCheckpointStatement stops the importer of a source, and forgets its position and cutover. Its parameters are
// the target database in lower case and Source.Name. The table exists only once a source has been followed.
const DeleteCheckpointStatement = "DELETE FROM " + stateDatabase + "." + checkpointTable + " WHERE target_database = ? AND source = ?"

var (
	errTakenOver = permanentError{errors.New("another importer has taken over; this one has stopped")}
	errCutOver   = permanentError{errors.New("the cutover is complete, so the source is no longer followed")}
)

// checkpoint says how much of a source's binlog is applied.
//
// Invariant: each transaction that applies rows also reads and rewrites the checkpoint, and no two versions of a
// checkpoint are equal. So once a rewrite has committed, no transaction that read an earlier version can. That
// resolves an unknown outcome, and fences another importer.
type checkpoint struct {
	Owner   string
	Version uint64
	// Start is Source.Start. With another one, the checkpoint is from an earlier import.
	Start    Position
	Position Position
	// Tables are the owned ones at Position, or after AppliedStatement.
	Tables OwnedTables
	// TrackedTables has the source's orders of columns at Position.
	TrackedTables trackedTables `json:",omitempty"`
	// PreparedXA has the position of each XA transaction that is prepared at Position.
	PreparedXA map[string]Position `json:",omitempty"`
	// AppliedRowCount counts the applied rows of PartialTransaction, the one after Position.
	PartialTransaction string `json:",omitempty"`
	AppliedRowCount    int    `json:",omitempty"`
	// StartedStatement is a transaction whose schema change may be applied. It is, if its tables no longer have SchemaDigest.
	StartedStatement string `json:",omitempty"`
	SchemaDigest     string `json:",omitempty"`
	// AppliedStatement is the last transaction whose schema change is applied.
	AppliedStatement string `json:",omitempty"`
	IsCutOver        bool   `json:",omitempty"`
}

func (t *Target) newCheckpointRow(source *Source, text []byte) (*rowcodec.Schema, []rowcodec.Value) {
	schema := t.Watcher.Get().GetTable(stateDatabase, checkpointTable)
	return schema, []rowcodec.Value{rowcodec.NewString(strings.ToLower(t.Database)), rowcodec.NewString(source.Name), rowcodec.NewText(text)}
}

// readCheckpoint returns the position of the copy if nothing is applied yet.
func (t *Target) readCheckpoint(ctx context.Context, executor txn.Executor, source *Source) (saved checkpoint, err error) {
	initial := checkpoint{Start: source.Start, Position: source.Start, Tables: source.Tables}
	schema, row := t.newCheckpointRow(source, nil)
	if schema == nil {
		return initial, nil
	}
	encoded, err := executor.Get(ctx, schema, schema.AppendKey(nil, row))
	if err != nil || encoded == nil {
		return initial, err
	}
	if row, err = schema.DecodeRow(nil, encoded); err == nil {
		err = json.Unmarshal(row[2].Bytes(), &saved)
	}
	if err != nil {
		return saved, newPermanentError("read %s.%s: %w", stateDatabase, checkpointTable, err)
	}
	if saved.Start != source.Start {
		return initial, nil
	}
	return saved, nil
}

// updateCheckpoint rewrites the checkpoint of source in transaction, and returns the new version.
func (t *Target) updateCheckpoint(ctx context.Context, transaction *txn.Transaction, source *Source, update func(*checkpoint) error) (checkpoint, error) {
	// The lock lets a new importer pass one that keeps rewriting the checkpoint.
	saved, err := t.readCheckpoint(ctx, transaction.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}), source)
	if err != nil {
		return saved, err
	}
	if err := update(&saved); err != nil {
		return saved, err
	}
	saved.Version++
	text, err := json.Marshal(saved)
	if err != nil {
		return saved, err
	}
	schema, row := t.newCheckpointRow(source, text)
	if schema == nil {
		return saved, permanentError{fmt.Errorf("table %s.%s was dropped, so the position is lost", stateDatabase, checkpointTable)}
	}
	encoded, err := schema.AppendRow(nil, row)
	if err == nil {
		_, err = transaction.Mutate(ctx, kvclient.Mutation{Kind: kvclient.Put, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded})
	}
	return saved, err
}

func (c *checkpoint) checkOwner(owner string) error {
	switch {
	case c.IsCutOver:
		return errCutOver
	case c.Owner != owner:
		return errTakenOver
	}
	return nil
}
