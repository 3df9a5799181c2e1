package importer

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	maxChunkBytes = 32 << 20
	// chunksPerWorker evens out the workers of a batch.
	chunksPerWorker = 4
	// defaultRowBytes applies to a table without statistics.
	defaultRowBytes  = 200
	minChunkRowCount = 100
)

func (s *server) listChunks(state *copyState, schema *rowcodec.Schema) []*chunk {
	chunkCount, saved := state.ChunkCounts[schema.Table.Id], state.chunks[schema.Table.Id]
	if chunkCount == 0 || len(saved) < chunkCount {
		return nil
	}
	return saved[:chunkCount] // An interrupted plan may have had more.
}

// chunkPlanner divides a table by ascending bounds of its primary key. Any bounds are correct, so it needs no snapshot.
type chunkPlanner struct {
	source         *server
	tableReference string
	// columns are the leading ones of the primary key whose literals compare as the index does.
	columns  []*rowcodec.Column
	rowCount uint64 // Of a chunk.
}

// keyBound has a literal for each of some leading columns.
type keyBound []string

func (j *job) planChunks(ctx context.Context, opened *openInput, source *server, schema *rowcodec.Schema) (chunks []*chunk, _ error) {
	table := opened.definitions.findTable(schema.Table.Name)
	rowBytes := uint64(defaultRowBytes)
	if table.rowCount >= minChunkRowCount {
		rowBytes = max(1, table.sizeBytes/table.rowCount)
	}
	chunkBytes := min(maxChunkBytes, min(j.CheckpointBytes, max(table.sizeBytes, maxChunkBytes))/uint64(chunksPerWorker*j.Parallelism))
	p := &chunkPlanner{source: source, tableReference: formatTableReference(schema), rowCount: max(minChunkRowCount, chunkBytes/rowBytes)}
	for _, index := range schema.Primary.Columns {
		column := schema.Columns[index]
		if kind := column.ValueKind; schema.Table.HasRowID() || column.IsBit() || kind == rowcodec.KindEnum || !kind.IsExact() && !kind.IsString() && !kind.HasDate() {
			break
		}
		p.columns = append(p.columns, column)
	}
	bounds, err := p.findBounds(ctx, int(min(uint64(j.Parallelism), table.rowCount/p.rowCount/chunksPerWorker+1)))
	if err != nil {
		return nil, fmt.Errorf("divide table %s: %w", table.name, err)
	}
	for index := range len(bounds) - 1 {
		chunks = append(chunks, &chunk{
			tableID: schema.Table.Id, index: index, Condition: p.formatRange(bounds[index], bounds[index+1]),
			SizeBytes: max(table.sizeBytes/uint64(len(bounds)-1), p.rowCount*rowBytes/2*uint64(min(1, len(bounds)-2))),
		})
	}
	return chunks, nil
}

// findBounds returns bounds whose first and last are nil. It searches pieceCount ranges of an integer first column at once.
func (p *chunkPlanner) findBounds(ctx context.Context, pieceCount int) ([]keyBound, error) {
	if len(p.columns) == 0 {
		return make([]keyBound, 2), nil
	}
	ends, err := p.divideIntegers(ctx, pieceCount)
	if err != nil {
		return nil, err
	}
	pieces, indexes := make([][]keyBound, len(ends)-1), []int{}
	for index := range pieces {
		indexes = append(indexes, index)
	}
	err = parallel.ForEach(ctx, indexes, pieceCount, func(ctx context.Context, index int) error {
		for bound := ends[index]; ; {
			pieces[index] = append(pieces[index], bound)
			var err error
			if bound, err = p.findNextBound(ctx, bound, ends[index+1]); bound == nil {
				return err
			}
		}
	})
	return append(slices.Concat(pieces...), nil), err
}

func (p *chunkPlanner) divideIntegers(ctx context.Context, pieceCount int) ([]keyBound, error) {
	bounds := []keyBound{nil}
	if !p.columns[0].ValueKind.IsInteger() || pieceCount == 1 {
		return append(bounds, nil), nil
	}
	rows, err := p.source.queryTexts(ctx, fmt.Sprintf("SELECT COALESCE(MIN(%[1]s), 0), COALESCE(MAX(%[1]s), 0) FROM %[2]s", quoteName(p.columns[0].Name), p.tableReference))
	if err != nil {
		return nil, err
	}
	low, _ := new(big.Int).SetString(rows[0][0], 10)
	high, _ := new(big.Int).SetString(rows[0][1], 10)
	step := new(big.Int).Sub(high, low)
	step.Div(step, big.NewInt(int64(pieceCount))).Add(step, big.NewInt(1))
	for low.Add(low, step).Cmp(high) < 0 {
		bounds = append(bounds, keyBound{low.String()})
	}
	return append(bounds, nil), nil
}

// findNextBound returns the key that ends the chunk after lower, or nil if upper does.
func (p *chunkPlanner) findNextBound(ctx context.Context, lower, upper keyBound) (keyBound, error) {
	var names []string
	for _, column := range p.columns {
		names = append(names, quoteName(column.Name))
	}
	query := fmt.Sprintf("SELECT %[1]s FROM %[2]s", strings.Join(names, ", "), p.tableReference)
	if condition := p.formatRange(lower, upper); condition != "" {
		query += " WHERE " + condition
	}
	rows, err := p.source.queryTexts(ctx, fmt.Sprintf("%s ORDER BY %s LIMIT 1 OFFSET %d", query, strings.Join(names, ", "), p.rowCount))
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	bound := keyBound(rows[0])
	for index, column := range p.columns {
		switch {
		case column.ValueKind == rowcodec.KindBytes:
			bound[index] = fmt.Sprintf("X'%x'", bound[index])
		case column.ValueKind == rowcodec.KindString:
			bound[index] = fmt.Sprintf("_utf8mb4 X'%x'", bound[index])
		case column.ValueKind.HasDate():
			bound[index] = "'" + bound[index] + "'"
		}
	}
	if slices.Equal(bound, lower) { // Otherwise the search would never end.
		return nil, fmt.Errorf("the source does not exclude the key %v from a range above it", bound)
	}
	return bound, nil
}

// formatRange returns the condition for the keys above lower and up to upper.
func (p *chunkPlanner) formatRange(lower, upper keyBound) string {
	var conditions []string
	if lower != nil {
		conditions = append(conditions, formatComparison(p.columns, lower, ">", ">"))
	}
	if upper != nil {
		conditions = append(conditions, formatComparison(p.columns, upper, "<", "<="))
	}
	return strings.Join(conditions, " AND ")
}

// formatComparison expands a comparison of rows, for which MySQL uses no index.
func formatComparison(columns []*rowcodec.Column, bound keyBound, operator, lastOperator string) string {
	name := quoteName(columns[0].Name)
	if len(bound) == 1 {
		return fmt.Sprintf("%s %s %s", name, lastOperator, bound[0])
	}
	return fmt.Sprintf("(%[1]s %[2]s %[3]s OR %[1]s = %[3]s AND %[4]s)", name, operator, bound[0], formatComparison(columns[1:], bound[1:], operator, lastOperator))
}
