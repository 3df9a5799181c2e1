package follow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	maxSuspectCount = 20_000
	// confirmationCount is how often a row must differ. One comparison can meet a referential
	// action, which the binlog omits, or a commit that is in the binlog but not yet visible.
	confirmationCount = 3
)

func refuseStaleSchema(err error) error {
	if errors.Is(err, kvclient.ErrStaleSchema) || errors.As(err, new(*schemaChange)) {
		return newPermanentError("a table was altered meanwhile (%w); run the command again", err)
	}
	return err
}

// addSuspects confirms the suspects once there are minCount.
func (v *verifier) addSuspects(ctx context.Context, shards []sourceTable, rows [][]rowcodec.Value, minCount int) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, row := range rows {
		v.suspects[string(shards[0].schema.AppendKey(nil, row))] = row
	}
	if len(v.suspects) < minCount {
		return nil
	}
	var differences map[string]string
	for round := 0; round < confirmationCount && len(v.suspects) > 0; round++ {
		err := v.retryTransientErrors(ctx, "verify", func() (err error) {
			differences, err = v.confirmSuspects(ctx, shards)
			return refuseStaleSchema(err)
		})
		if err != nil {
			return err
		}
		maps.DeleteFunc(v.suspects, func(key string, _ []rowcodec.Value) bool { return differences[key] == "" })
	}
	for _, difference := range slices.Sorted(maps.Values(differences)) {
		v.reportDifference("%s", difference)
	}
	clear(v.suspects)
	return nil
}

// confirmSuspects describes the suspects that differ. It reads the checkpoints, then both sides, and then the binlogs
// from those checkpoints on. A row that these change must equal one of its versions there, and any other the source's row.
func (v *verifier) confirmSuspects(ctx context.Context, shards []sourceTable) (differences map[string]string, err error) {
	schema := shards[0].schema
	starts := map[*Source]checkpoint{}
	for _, source := range v.Sources {
		if start, isFollowed, err := v.waitForImporter(ctx, source); err != nil {
			return nil, err
		} else if isFollowed {
			starts[source] = start
		}
	}
	var keys [][]byte
	var keyRows [][]rowcodec.Value
	for key, row := range v.suspects {
		keys, keyRows = append(keys, []byte(key)), append(keyRows, row)
	}
	storedRows, err := v.readTargetRows(ctx, schema, keys)
	if err != nil {
		return nil, err
	}
	sourceRows, sourceNames := map[string]sourceRow{}, map[string][]string{}
	for _, table := range shards {
		err := table.visitRowsByKey(ctx, listVisibleColumnIndexes(schema), keyRows, func(row sourceRow) error {
			key := string(schema.AppendKey(nil, row.values))
			sourceRows[key], sourceNames[key] = row, append(sourceNames[key], table.source.Name)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}

	storedByKey := map[string][]rowcodec.Value{}
	for index, key := range keys {
		storedByKey[string(key)] = storedRows[index]
	}
	// matchesVersion has the suspects that the binlogs change.
	matchesVersion := map[string]bool{}
	addVersion := func(keyRow, version []rowcodec.Value) {
		key := string(schema.AppendKey(nil, keyRow))
		if stored, isSuspect := storedByKey[key]; isSuspect {
			matchesVersion[key] = matchesVersion[key] || areRowsIdentical(stored, version)
		}
	}
	for source, start := range starts {
		if err := v.visitVersions(ctx, source, start, schema, addVersion); err != nil {
			return nil, err
		}
	}

	differences = map[string]string{}
	for key, stored := range storedByKey {
		if !matchesVersion[key] {
			if description := describeDifference(schema, sourceRows[key], sourceNames[key], stored); description != "" {
				differences[key] = formatRowName(schema, schema.Primary, v.suspects[key]) + " " + description
			}
		}
	}
	return differences, nil
}

// visitVersions calls visit with each version that the key of keyRow has had since start. A nil version is an absent row.
func (v *verifier) visitVersions(ctx context.Context, source *Source, start checkpoint, schema *rowcodec.Schema, visit func(keyRow, version []rowcodec.Value)) error {
	end, err := readBinlogEnd(ctx, source, source.DB)
	if err != nil {
		return err
	}
	catalog := v.Target.Watcher.Get()
	getSchema := func(table string) *rowcodec.Schema { return catalog.GetTable(v.Target.Database, table) }
	return readChangesAfter(ctx, source, start, end, getSchema, func(change Change) error {
		if change.Schema.Table.Id != schema.Table.Id {
			return nil
		} else if len(change.Schema.Columns) != len(schema.Columns) {
			return kvclient.ErrStaleSchema
		}
		keepsKey := change.Before != nil && change.After != nil && slices.Equal(schema.AppendKey(nil, change.Before), schema.AppendKey(nil, change.After))
		for _, row := range [][]rowcodec.Value{change.Before, change.After} {
			if row == nil {
				continue
			}
			if visit(row, row); !keepsKey {
				visit(row, nil)
			}
		}
		return nil
	})
}

// describeDifference returns "" if there is none. sourceNames has the sources that have the row.
func describeDifference(schema *rowcodec.Schema, expected sourceRow, sourceNames []string, stored []rowcodec.Value) string {
	switch {
	case len(sourceNames) > 1:
		return "is in the sources " + strings.Join(sourceNames, " and ")
	case expected.err != nil:
		return fmt.Sprintf("of %s cannot be stored: %v", sourceNames[0], expected.err)
	case areRowsIdentical(expected.values, stored):
		return ""
	case stored == nil:
		return "of " + sourceNames[0] + " is missing in the cluster"
	case expected.values == nil:
		return "is only in the cluster"
	}
	var columns []string
	for index, column := range schema.Columns {
		if !areValuesIdentical(expected.values[index], stored[index]) {
			columns = append(columns, fmt.Sprintf("%s is %s, and %s in the cluster", column.Name, formatValue(expected.values[index]), formatValue(stored[index])))
		}
	}
	return "of " + sourceNames[0] + ": " + strings.Join(columns, "; ")
}

// waitForImporter returns the checkpoint once it has reached the present end of the binlog. It waits without a timeout,
// because a checkpoint also stands still during a schema change. A source is not followed before its first importer, or after the cutover.
func (v *verifier) waitForImporter(ctx context.Context, source *Source) (saved checkpoint, isFollowed bool, err error) {
	if source.Start.File == "" {
		return saved, false, nil
	}
	end, err := readBinlogEnd(ctx, source, source.DB)
	if err != nil {
		return saved, false, err
	}
	for reportTime := time.Now().Add(reportInterval); ; {
		if _, err := v.Target.Watcher.Refresh(ctx); err != nil {
			return saved, false, err
		}
		if saved, err = v.Target.readCheckpoint(ctx, v.Target.KV, source); err != nil || saved.IsCutOver {
			return saved, false, err
		} else if saved.Position.hasReached(source, end) {
			return saved, true, nil
		} else if saved.Version == 0 && !v.Follows {
			return saved, false, nil
		}
		if time.Now().After(reportTime) {
			v.OnMessage(fmt.Sprintf("verify: waiting until %s is applied from %s to %s; that needs a running --follow", source.Name, saved.Position, end))
			reportTime = time.Now().Add(reportInterval)
		}
		if err := wait.Sleep(ctx, minRetryDelay); err != nil {
			return saved, false, err
		}
	}
}
