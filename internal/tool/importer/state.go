package importer

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

const (
	stateDatabase = "hotsplit_import"
	// chunksPerTransaction keeps a transaction far below its limits.
	chunksPerTransaction = 1000
)

// The records are JSON, keyed by the import in this cluster, the input's name and, for a chunk, the id of its table in the
// cluster. A dropped table therefore invalidates its chunks.
var createStateStatements = []string{
	"CREATE DATABASE IF NOT EXISTS " + stateDatabase,
	"CREATE TABLE IF NOT EXISTS " + stateDatabase + `.copies (import_id BIGINT UNSIGNED, source VARBINARY(1024),
		record MEDIUMBLOB NOT NULL, PRIMARY KEY (import_id, source)) PARTITION BY KEY (import_id, source) PARTITIONS 1`,
	"CREATE TABLE IF NOT EXISTS " + stateDatabase + `.chunks (import_id BIGINT UNSIGNED, source VARBINARY(1024), table_id INT UNSIGNED,
		chunk_index INT UNSIGNED, record MEDIUMBLOB NOT NULL, PRIMARY KEY (import_id, source, table_id, chunk_index))
		PARTITION BY KEY (import_id, source) PARTITIONS 1`,
}

// copyRecord is the progress of one input.
//
// Invariant: of the keys that come from a server, its tables have only those that its rows had at Position or that
// the binary log has changed since, and all of its copied chunks. catchUp restores that for a new snapshot.
type copyRecord struct {
	// Owner identifies the only process that may change the record and its chunks. It is zero for a dump, which never changes.
	Owner    uint64
	Position follow.Position
	// ChunkCounts has an element for each table id that may have keys from the input.
	ChunkCounts map[uint32]int
	// Publication is set only in the record without a name, once all inputs are copied and verified.
	Publication *publication `json:",omitempty"`
}

type publication struct {
	Tables follow.OwnedTables
	IsDone bool
}

// chunk is a part of one table of one input.
type chunk struct {
	tableID uint32
	index   int

	// Condition selects the rows of a server.
	Condition string `json:",omitempty"`
	// File, Start and End locate those of a dump.
	File       string `json:",omitempty"`
	Start, End int64  `json:",omitempty"`
	// SizeBytes is an estimate, for the progress.
	SizeBytes uint64

	IsCopied bool
	// Counts is nil until the chunk is copied, and from a change of its table until it is counted again.
	Counts            ingest.Counts
	NextAutoIncrement uint64
}

// copyState is the saved progress of one input.
type copyState struct {
	copyRecord
	target *target
	key    []rowcodec.Value
	chunks map[uint32][]*chunk // By table id, in the order of their indexes.
}

var errTakenOver = errors.New("another process has taken over the copy")

func (j *job) newCopyState(inputName string) *copyState {
	return &copyState{target: j.target, key: []rowcodec.Value{rowcodec.NewUint(j.importID), rowcodec.NewString(inputName)}, copyRecord: copyRecord{ChunkCounts: map[uint32]int{}}}
}

func (c *copyState) readRecord(session targetSession, lockingClause string) (record copyRecord, _ error) {
	record.ChunkCounts = map[uint32]int{}
	query := "SELECT record FROM " + stateDatabase + ".copies WHERE import_id = ? AND source = ?" + lockingClause
	err := session.query(query, c.key, func(row []rowcodec.Value) error { return json.Unmarshal(row[0].Bytes(), &record) })
	return record, err
}

func (c *copyState) writeRecord(session targetSession) error {
	encoded, err := json.Marshal(c.copyRecord)
	if err != nil {
		return err
	}
	return session.execute("REPLACE INTO "+stateDatabase+".copies VALUES (?, ?, ?)", c.key[0], c.key[1], rowcodec.NewBytes(encoded))
}

// loadRecord reads the record without its chunks.
func (c *copyState) loadRecord(ctx context.Context) error {
	return c.target.runTransaction(ctx, func(session targetSession) (err error) {
		c.copyRecord, err = c.readRecord(session, "")
		return err
	})
}

// claim is loadRecord that also makes this process the owner.
func (c *copyState) claim(ctx context.Context) error {
	owner := rand.Uint64()
	return c.target.runTransaction(ctx, func(session targetSession) (err error) {
		if c.copyRecord, err = c.readRecord(session, " FOR UPDATE"); err != nil {
			return err
		}
		c.Owner = owner
		return c.writeRecord(session)
	})
}

func (c *copyState) loadChunks(ctx context.Context) error {
	query := "SELECT table_id, chunk_index, record FROM " + stateDatabase + ".chunks WHERE import_id = ? AND source = ? ORDER BY table_id, chunk_index"
	return retryWhileUnavailable(ctx, func() error {
		c.chunks = map[uint32][]*chunk{}
		return c.target.runSession(ctx, func(session targetSession) error {
			return session.query(query, c.key, func(row []rowcodec.Value) error {
				part := &chunk{tableID: uint32(row[0].Uint()), index: int(row[1].Uint())}
				c.chunks[part.tableID] = append(c.chunks[part.tableID], part)
				return json.Unmarshal(row[2].Bytes(), part)
			})
		})
	})
}

// runAsOwner commits body unless another process has claimed the record.
func (c *copyState) runAsOwner(ctx context.Context, body func(targetSession) error) error {
	return c.target.runTransaction(ctx, func(session targetSession) error {
		if record, err := c.readRecord(session, " FOR UPDATE"); err != nil {
			return err
		} else if record.Owner != c.Owner {
			return errTakenOver
		}
		return body(session)
	})
}

func (c *copyState) saveRecord(ctx context.Context) error { return c.runAsOwner(ctx, c.writeRecord) }

// saveChunks is not atomic.
func (c *copyState) saveChunks(ctx context.Context, chunks []*chunk) error {
	for batch := range slices.Chunk(chunks, chunksPerTransaction) {
		statement, parameters := "REPLACE INTO "+stateDatabase+".chunks VALUES ", []rowcodec.Value{}
		for _, part := range batch {
			encoded, err := json.Marshal(part)
			if err != nil {
				return err
			}
			statement += "(?, ?, ?, ?, ?),"
			parameters = append(parameters, c.key[0], c.key[1], rowcodec.NewUint(uint64(part.tableID)), rowcodec.NewInt(int64(part.index)), rowcodec.NewBytes(encoded))
		}
		err := c.runAsOwner(ctx, func(session targetSession) error { return session.execute(statement[:len(statement)-1], parameters...) })
		if err != nil {
			return err
		}
	}
	return nil
}
