package query

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Invariant: an outcome that follows from a column's definition alone is returned only after a store has
// accepted the table's version. Otherwise a router that missed an ALTER TABLE would deny acknowledged rows.

// buildProbeKey returns a key of the table that no row has.
func buildProbeKey(schema *rowcodec.Schema) []byte {
	key := make([]byte, hashvector.GetVectorLength(schema.Table.Layout))
	copy(key, schema.AppendHashPrefix(nil, nil))
	return binary.BigEndian.AppendUint32(key, schema.Table.Id)
}

// confirmVersion stands in for the reads of the keys that the types of their columns exclude.
func (t *table) confirmVersion() error {
	if t.binding.isTemplate() {
		return scalar.ErrNoTemplate
	} else if t.isVersionConfirmed || t.isExplained {
		return nil
	} else if t.schema.Table.IsWideningKey { // The statement waits for the final definition.
		return fmt.Errorf("a key of table '%s' is being widened: %w", t.schema.Table.Name, kvclient.ErrStaleSchema)
	}
	var executor kvclient.Executor = t.Client
	if t.isValidated() {
		executor = t.Transaction
	}
	_, err := executor.GetMany(t.Context, t.schema, [][]byte{buildProbeKey(t.schema)})
	t.isVersionConfirmed = err == nil
	return err
}

// ConfirmError returns err, unless that refuses a value for its column and the statement's tables may have changed.
func (s *Statement) ConfirmError(err error) error {
	refusal, hasCode := errors.AsType[*sqlerror.Error](err)
	if !hasCode {
		return err
	}
	switch refusal.Code {
	case sqlerror.NullNotAllowed, sqlerror.OutOfRange, sqlerror.DataTruncated, sqlerror.DataTooLong,
		sqlerror.IncorrectTemporalValue, sqlerror.IncorrectValue, sqlerror.InvalidJSON, sqlerror.AutoIncrementExhausted, sqlerror.CheckViolated:
		for _, schema := range s.resolvedSchemas {
			if _, probeErr := s.Client.Get(s.Context, schema, buildProbeKey(schema)); probeErr != nil {
				return probeErr
			}
		}
	}
	return err
}
