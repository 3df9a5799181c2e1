package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Invariant: an outcome that follows from a column's definition alone is returned only after a store has
// accepted the table's version. Otherwise a router that missed an ALTER TABLE would deny acknowledged rows.

// hasFixedDefinition reports whether the statement reads a snapshot whose definition of t cannot be outdated. Waiting for a later one would never end.
func (t *table) hasFixedDefinition() bool {
	return !t.binding.isTemplate() && t.HasSnapshotCatalog && !t.IsLocking
}

// confirmVersion stands in for the reads of the keys that the types of their columns exclude.
func (t *table) confirmVersion() error {
	if t.binding.isTemplate() {
		return scalar.ErrNoTemplate
	} else if t.isVersionConfirmed || t.isExplained || t.hasFixedDefinition() {
		return nil
	} else if t.schema.Table.IsWideningKey { // The statement waits for the final definition.
		return fmt.Errorf("a key of table '%s' is being widened: %w", t.schema.Table.Name, kvclient.ErrStaleSchema)
	}
	var executor txn.Executor = t.Client
	if t.isValidated() {
		executor = t.Transaction
	}
	_, err := executor.GetMany(t.Context, t.schema, [][]byte{t.schema.BuildProbeKey()})
	t.isVersionConfirmed = err == nil
	return err
}

// versionChecks records whether the requests of an execution have let the stores check the versions of its tables.
type versionChecks struct {
	hasSentRequest bool
	// hasSkippedRead says that a table was not read because its key range is empty under its definition.
	hasSkippedRead bool
	// mayHaveCommitted forbids a later check, whose failure would repeat the write.
	mayHaveCommitted bool
}

// ConfirmOutcome follows an execution that has ended with err. It returns err, unless the outcome may
// follow from an outdated definition of the statement's tables. ctx must not record reads.
func (s *Statement) ConfirmOutcome(ctx context.Context, err error) error {
	checks := s.versionChecks
	isUnchecked := s.ReadsStoredTables() && !checks.mayHaveCommitted && (!checks.hasSentRequest || checks.hasSkippedRead)
	if err == nil && isUnchecked || isValueRefusal(err) {
		return cmp.Or(s.ConfirmVersions(ctx), err)
	}
	return err
}

// ConfirmVersions returns kvclient.ErrStaleSchema if a table of the statement has changed.
func (s *Statement) ConfirmVersions(ctx context.Context) error {
	for _, schema := range s.resolvedSchemas {
		if _, err := s.Client.Get(ctx, schema, schema.BuildProbeKey()); err != nil {
			return err
		}
	}
	return nil
}

// isValueRefusal reports whether err refuses a value for its column.
func isValueRefusal(err error) bool {
	refusal, hasCode := errors.AsType[*sqlerror.Error](err)
	return hasCode && slices.Contains([]sqlerror.Code{
		sqlerror.NullNotAllowed, sqlerror.OutOfRange, sqlerror.DataTruncated, sqlerror.DataTooLong, sqlerror.IncorrectTemporalValue,
		sqlerror.IncorrectValue, sqlerror.InvalidLiteral, sqlerror.InvalidJSON, sqlerror.AutoIncrementExhausted, sqlerror.CheckViolated,
	}, refusal.Code)
}
