package sqlengine

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

var errMixedTimes = sqlerror.New(sqlerror.NotSupported,
	"AS OF TIMESTAMP requires a SELECT without a locking clause, in which every table has that clause with the same time")

func (x *execution) isPastQuery() bool { return x.parsed != nil && x.parsed.PastTimes != nil }

// evaluatePastTime sets pastTimestamp for a statement with AS OF TIMESTAMP.
func (x *execution) evaluatePastTime() error {
	if _, isQuery := x.parsed.Node.(ast.Query); !isQuery || slices.ContainsFunc(x.parsed.PastTimes, ast.ContainsSubquery) {
		return errMixedTimes
	}
	values, _, err := x.evaluateAll(x.parsed.PastTimes...)
	if err != nil {
		return err
	}
	for index, value := range values {
		timestamp, err := x.convertPastTime(value)
		if err != nil {
			return err
		} else if index > 0 && timestamp != x.pastTimestamp {
			return errMixedTimes
		}
		x.pastTimestamp = timestamp
	}
	return nil
}

func (x *execution) convertPastTime(value rowcodec.Value) (hlc.Timestamp, error) {
	var instant time.Time
	isValid := false
	if !value.IsNull() {
		if dateTime, status := value.ReadDateTime(x.settings.location); status < temporal.Truncated {
			instant, isValid = dateTime.ToInstant(x.settings.location)
		}
	}
	switch {
	case !isValid:
		return 0, sqlerror.New(sqlerror.InvalidLiteral, "Incorrect TIMESTAMP value: '%.64s'", value.String())
	case instant.After(time.Now()):
		return 0, sqlerror.New(sqlerror.WrongArguments, "AS OF TIMESTAMP '%s' is in the future", value.String())
	case instant.Before(time.Unix(1, 0)):
		return 0, sqlerror.New(sqlerror.WrongArguments,
			"AS OF TIMESTAMP '%s' is older than the cluster setting history-retention", value.String())
	}
	return hlc.FromTime(instant), nil
}

// checkPastTable refuses a table that a statement with AS OF TIMESTAMP cannot read with its current definition.
func (x *execution) checkPastTable(name ast.TableName, table *protocol.Table) error {
	switch since := hlc.Timestamp(x.snapshot.Catalog.VersionTimestamps[table.Id]); {
	case !x.isPastQuery():
	case slices.Contains(x.parsed.CurrentTables, name):
		return errMixedTimes
	case since == 0:
		return sqlerror.New(sqlerror.TableDefinitionChanged,
			"AS OF TIMESTAMP: table %s has no history until all partitions have had a leader at cluster version 4; retry with a later time", table.FormatName())
	case x.pastTimestamp < since:
		return sqlerror.New(sqlerror.TableDefinitionChanged, "AS OF TIMESTAMP: table %s was created or changed at %s UTC; choose a later time",
			table.FormatName(), since.ToTime().UTC().Format(hlc.TimeLayout))
	}
	return nil
}
