// Package mutation evaluates row mutations with MySQL's semantics: duplicate
// keys, filters, assignments, affected-row counts and index maintenance.
//
// Stores evaluate autocommit statements against their rows, and routers
// evaluate a transaction's statements against its write buffer. Both use this
// package, so both give the same answers. Evaluation is deterministic.
package mutation

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Mutation changes the row at Key. See protocol.MutationKind.
type Mutation struct {
	Kind        protocol.MutationKind
	Schema      *rowcodec.Schema
	Key         []byte // From Schema.AppendKey.
	Row         []byte // From Schema.AppendRow; nil for update and delete.
	Filter      []byte // From expression.CompileFilter; only for update and delete.
	Assignments []byte // From expression.CompileAssignments; only for update and upsert.
	// ClockColumns are those to which an update assigns NOW() in UTC, with their number of digits. Stores do not get it.
	ClockColumns rowcodec.ColumnSet
	// ChangesKey marks a delete after which the next mutation inserts the same row with another primary key.
	ChangesKey bool
}

// Result holds MySQL's affected-row counts.
type Result struct {
	AffectedRows uint64
	FoundRows    uint64 // The count for a client that sets CLIENT_FOUND_ROWS.
}

// Add adds the counts of other to r.
func (r *Result) Add(other Result) {
	r.AffectedRows += other.AffectedRows
	r.FoundRows += other.FoundRows
}

// Storage holds rows and index entries. Reads see earlier writes.
type Storage interface {
	// Get returns the value at key, or nil. The value must stay valid until
	// the mutation ends.
	Get(schema *rowcodec.Schema, key []byte) ([]byte, error)
	// Set replaces oldValue by value; nil means absent. It may retain all three.
	Set(schema *rowcodec.Schema, key, oldValue, value []byte) error
}

// Evaluator holds reusable buffers. The zero value is ready; it is not safe
// for concurrent use.
type Evaluator struct {
	// UniqueIndexesOnly leaves out the entries that cannot cause a duplicate.
	UniqueIndexesOnly bool
	// MaintainsGlobalIndexes is set if the Storage spans table groups, as a router's does.
	MaintainsGlobalIndexes bool
	// DefersUnfinishedIndexes makes a duplicate in an index that is not public a retryable error, because
	// that index may never exist. Routers set it. Stores do not, so that all releases apply an entry alike.
	DefersUnfinishedIndexes bool

	expressions          expression.Evaluator
	oldValues, newValues []rowcodec.Value
	oldKey, newKey, row  []byte
}

// SetUpdateTimeLimiter sets expression.Evaluator.UpdateTimeLimiter.
func (e *Evaluator) SetUpdateTimeLimiter(limiter expression.UpdateTimeLimiter) {
	e.expressions.UpdateTimeLimiter = limiter
}

// SetMeter sets the expression.Evaluator.Meter of filters and assignments.
func (e *Evaluator) SetMeter(meter func(byteCount int) error) { e.expressions.Meter = meter }

// Apply evaluates m. After an error the caller must undo the writes to storage.
// Errors are those of storage, or *sqlerror.Error.
func (e *Evaluator) Apply(storage Storage, m *Mutation) (Result, error) {
	current, err := storage.Get(m.Schema, m.Key)
	if err != nil {
		return Result{}, err
	}
	switch m.Kind {
	case protocol.MutationKind_MUTATION_INSERT, protocol.MutationKind_MUTATION_ASSERT_ABSENT:
		if current != nil {
			return Result{}, NewDuplicateError(m.Schema, m.Row)
		}
		if m.Kind == protocol.MutationKind_MUTATION_ASSERT_ABSENT {
			return Result{}, nil
		}
		if m.Schema.Table.HoldsIndexEntries {
			return Result{}, storage.Set(m.Schema, m.Key, nil, m.Row)
		}
		return Result{1, 1}, e.WriteRow(storage, m.Schema, m.Key, nil, m.Row)
	case protocol.MutationKind_MUTATION_PUT:
		return Result{1, 1}, e.WriteRow(storage, m.Schema, m.Key, current, m.Row)
	case protocol.MutationKind_MUTATION_REPLACE:
		return e.replaceRow(storage, m, current)
	case protocol.MutationKind_MUTATION_INSERT_IGNORE, protocol.MutationKind_MUTATION_UPSERT:
		return e.upsertRow(storage, m, current)
	case protocol.MutationKind_MUTATION_UPDATE, protocol.MutationKind_MUTATION_DELETE:
		return e.changeRow(storage, m, current)
	}
	return Result{}, sqlerror.New(sqlerror.NotSupported, "mutation kind %d is not supported", m.Kind)
}

func (e *Evaluator) changeRow(storage Storage, m *Mutation, current []byte) (Result, error) {
	if current == nil {
		return Result{}, nil
	}
	if matches, err := e.expressions.Match(m.Schema, m.Filter, current); err != nil || !matches {
		return Result{}, err
	}
	if m.Kind == protocol.MutationKind_MUTATION_DELETE {
		return Result{1, 1}, e.WriteRow(storage, m.Schema, m.Key, current, nil)
	}
	changed, err := e.assignRow(storage, m, m.Key, current)
	if !changed {
		return Result{0, 1}, err
	}
	return Result{1, 1}, err
}

func (e *Evaluator) upsertRow(storage Storage, m *Mutation, current []byte) (result Result, err error) {
	key := m.Key
	if current == nil {
		if key, current, err = e.findUniqueDuplicate(storage, m); err != nil {
			return Result{}, err
		}
	}
	if current == nil {
		return Result{1, 1}, e.WriteRow(storage, m.Schema, m.Key, nil, m.Row)
	}
	if m.Kind == protocol.MutationKind_MUTATION_INSERT_IGNORE {
		return Result{}, nil
	}
	changed, err := e.assignRow(storage, m, key, current)
	if !changed {
		return Result{0, 1}, err
	}
	return Result{2, 2}, err
}

func (e *Evaluator) replaceRow(storage Storage, m *Mutation, current []byte) (Result, error) {
	count := uint64(1)
	// MySQL overwrites a duplicate in place if it is in the last unique key,
	// and does not count it if that changes nothing.
	if current != nil && (HasAnyUniqueIndex(m.Schema) || !m.Schema.AreRowsIdentical(current, m.Row)) {
		count++
	}
	for {
		key, duplicate, err := e.findUniqueDuplicate(storage, m)
		if err != nil {
			return Result{}, err
		}
		if duplicate == nil {
			return Result{count, count}, e.WriteRow(storage, m.Schema, m.Key, current, m.Row)
		}
		if err := e.WriteRow(storage, m.Schema, key, duplicate, nil); err != nil {
			return Result{}, err
		}
		count++
	}
}

func (e *Evaluator) assignRow(storage Storage, m *Mutation, key, current []byte) (changed bool, err error) {
	updated, changed, err := e.expressions.Assign(e.row[:0], m.Schema, m.Assignments, current, m.Row)
	if err != nil || !changed {
		return false, err
	}
	e.row = updated
	return true, e.WriteRow(storage, m.Schema, key, current, bytes.Clone(updated))
}

// FindDuplicate returns the key of a row that an insert of m.Row would collide with, or nil.
func (e *Evaluator) FindDuplicate(storage Storage, m *Mutation) ([]byte, error) {
	if current, err := storage.Get(m.Schema, m.Key); err != nil || current != nil {
		return m.Key, err
	}
	key, row, err := e.findUniqueDuplicate(storage, m)
	if err == nil && key != nil && row == nil {
		err = ErrStaleEntry
	}
	return key, err
}

// findUniqueDuplicate returns the first row, other than the one at m.Key, that
// collides with m.Row in a unique index.
func (e *Evaluator) findUniqueDuplicate(storage Storage, m *Mutation) (key, row []byte, err error) {
	if e.MaintainsGlobalIndexes && len(m.Schema.GlobalIndexes) > 0 || e.DefersUnfinishedIndexes && HasUnfinishedUniqueIndex(m.Schema) {
		return findDuplicateInPublicIndexes(storage, m)
	}
	for _, indexKey := range e.AppendUniqueKeys(nil, m) {
		indexValue, err := storage.Get(m.Schema, indexKey)
		if err != nil {
			return nil, nil, err
		}
		if indexValue == nil {
			continue
		}
		if key = m.Schema.AppendRowKey(nil, indexKey, indexValue); !bytes.Equal(key, m.Key) {
			row, err = storage.Get(m.Schema, key)
			return key, row, err
		}
	}
	return nil, nil, nil
}

// AppendUniqueKeys appends the unique index entries with which m.Row could
// collide. It appends none for a malformed row, which WriteRow refuses.
func (e *Evaluator) AppendUniqueKeys(keys [][]byte, m *Mutation) [][]byte {
	if m.Row == nil || !HasUniqueIndex(m.Schema) {
		return keys
	}
	values, err := m.Schema.DecodeRow(e.newValues[:0], m.Row)
	if err != nil {
		return keys
	}
	for _, index := range m.Schema.Indexes {
		if key, isUnique := m.Schema.AppendIndexKey(nil, index, values); isUnique {
			keys = append(keys, key)
		}
	}
	return keys
}

// HasUniqueIndex reports whether the table has a unique local index.
func HasUniqueIndex(schema *rowcodec.Schema) bool {
	return slices.ContainsFunc(schema.Indexes, func(index *rowcodec.Index) bool { return index.Unique })
}

// HasUnfinishedUniqueIndex reports whether the table has a unique index that is being built or dropped.
func HasUnfinishedUniqueIndex(schema *rowcodec.Schema) bool {
	return slices.ContainsFunc(schema.AllIndexes, func(index *rowcodec.Index) bool { return index.Unique && !index.Public })
}

// NewDuplicateError returns error 1062 for the primary key of the encoded row.
func NewDuplicateError(schema *rowcodec.Schema, row []byte) error {
	values, err := schema.DecodeRow(nil, row)
	if err != nil {
		return sqlerror.From(err)
	}
	return schema.NewDuplicateError(schema.Primary, values)
}
