package backup

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// addMissingCounters raises the counters that no checkpoint has above the backup's rows of all shares.
// The archive has then ended within a second of the ALTER TABLE that added AUTO_INCREMENT.
func (r *pointRows) addMissingCounters(ctx context.Context) error {
	counters := newCounterRaiser(r.point, r.selection)
	counters.catalogVersion = r.point.Plan.Start.CatalogVersion
	uncounted := &selection{tables: map[uint32]*rowcodec.Schema{}}
	for id := range counters.columnIndexes {
		if _, hasCounter := r.point.NextAutoIncrements[id]; !hasCounter {
			uncounted.tables[id] = r.selection.tables[id]
		}
	}
	layouts := uncounted.listLayouts()
	for spanIndex, span := range r.point.Plan.Spans {
		layout := layouts[hashvector.GetGroupID(span.Start)]
		if layout == nil {
			continue
		}
		cursor := &backupCursor{
			pointRows: &pointRows{point: r.point, selection: uncounted},
			span:      kvclient.KeySpan{Start: string(span.Start), End: string(span.End)}, spanIndex: spanIndex, hasSpan: true,
		}
		if err := cursor.open(ctx); err != nil {
			return err
		}
		err := cursor.visitUntil(ctx, span.End, func(key, row []byte) error {
			if schema := uncounted.findTable(layout, key); schema != nil {
				return counters.raiseCounter(ctx, schema, row)
			}
			return nil // visitRow reports it.
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// counterRaiser raises the AUTO_INCREMENT counters of a recovery point above its rows.
type counterRaiser struct {
	point *archive.RecoveryPoint
	// columnIndexes has the AUTO_INCREMENT column of each selected table that has one, by table id.
	columnIndexes map[uint32]int
	// catalogVersion is that of the next rows. catalog is loaded only when one of them needs it.
	catalogVersion uint64
	catalog        *catalog.Snapshot
}

func newCounterRaiser(point *archive.RecoveryPoint, selected *selection) *counterRaiser {
	c := &counterRaiser{point: point, columnIndexes: map[uint32]int{}}
	for id, schema := range selected.tables {
		if index := slices.IndexFunc(schema.Columns, func(column *rowcodec.Column) bool { return column.Definition.AutoIncrement }); index >= 0 {
			c.columnIndexes[id] = index
		}
	}
	return c
}

// raiseCounter takes the table's definition at the recovery point, and its row at c.catalogVersion, which may be nil.
func (c *counterRaiser) raiseCounter(ctx context.Context, schema *rowcodec.Schema, row []byte) error {
	id := schema.Table.Id
	columnIndex, hasCounter := c.columnIndexes[id]
	if !hasCounter || row == nil {
		return nil
	} else if isDecodable, err := c.hasSameEncoding(ctx, schema, columnIndex); err != nil || !isDecodable {
		return err
	}
	value, err := schema.DecodeColumn(row, columnIndex)
	if isPositive := value.Kind() == rowcodec.KindUint || value.Kind() == rowcodec.KindInt && value.Int() > 0; isPositive {
		if counters := c.point.NextAutoIncrements; value.Uint() >= counters[id] {
			counters[id] = max(value.Uint()+1, value.Uint())
		}
	}
	return err
}

// hasSameEncoding reports whether the column had its final kind of value at c.catalogVersion.
// Only an empty table can change that, so no row of another kind is restored.
func (c *counterRaiser) hasSameEncoding(ctx context.Context, schema *rowcodec.Schema, columnIndex int) (bool, error) {
	if c.catalogVersion == c.point.Catalog.Version {
		return true, nil
	}
	if c.catalog == nil || c.catalog.GetVersion() != c.catalogVersion {
		definition, err := c.point.ReadCatalog(ctx, c.catalogVersion)
		if err == nil {
			c.catalog, err = catalog.NewSnapshot(definition, c.catalog)
		}
		if err != nil {
			return false, err
		}
	}
	final, earlier := schema.Columns[columnIndex], c.catalog.GetTableByID(schema.Table.Id)
	return earlier != nil && slices.ContainsFunc(earlier.Columns, func(column *rowcodec.Column) bool {
		return column.Definition.Id == final.Definition.Id && column.ValueKind == final.ValueKind
	}), nil
}
