package controller_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

// startLoad creates a table with a unique global index of the amounts, and returns its loader.
func (c *testCluster) startLoad(name string) (*rowcodec.Schema, *ingest.Loader) {
	request := newCreateTable(name, "", 2)
	table := request.GetCreateTable().Table
	table.LoadId, table.Indexes = 1, []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{3}, Unique: true, Global: &protocol.GlobalIndex{}}}
	require.NoError(c.t, c.changeSchema(request))
	config := ingest.Config{Client: c.rows.Reader, Catalog: c.watcher.Get(), Parallelism: 2, MemoryBytes: 8 << 10, FileBytes: 4 << 10, SpillDirectory: c.t.TempDir()}
	return c.getTable(name), ingest.NewLoader(config)
}

// newOrderSource yields 200 orders of a seller with distinct amounts, and then extraRows.
func newOrderSource(schema *rowcodec.Schema, sellerID int64, extraRows ...[3]int64) ingest.Source {
	var rows [][3]int64
	for orderID := range int64(200) {
		rows = append(rows, [3]int64{sellerID, orderID, 1000*sellerID + orderID})
	}
	rows = append(rows, extraRows...)
	return ingest.Source{Name: fmt.Sprint("seller ", sellerID), Read: func(_ context.Context, add func(*rowcodec.Schema, []byte) error) error {
		for _, row := range rows {
			encoded, err := schema.AppendRow(nil, []rowcodec.Value{rowcodec.NewInt(row[0]), rowcodec.NewInt(row[1]), rowcodec.NewInt(row[2])})
			if err := errors.Join(err, add(schema, encoded)); err != nil {
				return err
			}
		}
		return nil
	}}
}

func TestLoadNamesBothOriginsOfADuplicate(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		for index, testCase := range []struct {
			row       [3]int64
			loadCount int
			expected  string
		}{
			{[3]int64{1, 5, 1}, 1, "Duplicate entry '1-5' for key 't0.PRIMARY', in row 6 of seller 1 and row 201 of seller 2"},
			{[3]int64{1, 5, 1}, 2, "Duplicate entry '1-5' for key 't1.PRIMARY', in row 6 of seller 1 and row 201 of seller 2"},
			{[3]int64{3, 0, 1007}, 1, "Duplicate entry '1007' for key 't2.by_amount', in row 8 of seller 1 and row 201 of seller 2"},
			{[3]int64{3, 0, 1007}, 2, "Duplicate entry '1007' for key 't3.by_amount', in row 8 of seller 1 and row 201 of seller 2"},
			{[3]int64{2, 199, 2}, 2, "Duplicate entry '2-199' for key 't4.PRIMARY', in row 200 of seller 2 and row 201 of seller 2"},
		} {
			schema, loader := c.startLoad(fmt.Sprint("t", index))
			sources, counts := []ingest.Source{newOrderSource(schema, 1), newOrderSource(schema, 2, testCase.row)}, ingest.Counts{}
			var err error
			for start := 0; start < len(sources) && err == nil; start += len(sources) / testCase.loadCount {
				var added ingest.Counts
				added, err = loader.Load(c.ctx, sources[start:start+len(sources)/testCase.loadCount])
				counts.Add(added)
			}
			if err == nil {
				err = loader.Verify(c.ctx, []*rowcodec.Schema{schema}, counts, sources)
			}
			require.ErrorContains(c.t, err, testCase.expected)
			require.True(c.t, sqlerror.HasCode(err, sqlerror.DuplicateKey))
		}
	})
}

func TestPublicationEndsALoad(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		schema, loader := c.startLoad("orders")
		tables, sources := []*rowcodec.Schema{schema}, []ingest.Source{newOrderSource(schema, 1), newOrderSource(schema, 2)}
		firstCounts, err := loader.Load(c.ctx, sources[:1])
		require.NoError(c.t, err)
		counts, err := loader.Load(c.ctx, sources)
		require.NoError(c.t, err)
		require.ErrorContains(c.t, loader.Verify(c.ctx, tables, firstCounts, sources[:1]), "has 400 entries after the load, expected 200")
		require.NoError(c.t, loader.Verify(c.ctx, tables, counts, sources))

		publish := func(tableIDs ...uint32) error {
			return c.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_PublishTables{PublishTables: &protocol.PublishTables{TableIds: tableIDs}}})
		}
		require.True(c.t, sqlerror.HasCode(publish(schema.Table.Id, 9999), sqlerror.UnknownTable))
		require.NotZero(c.t, c.getTable("orders").Table.LoadId)
		for range 2 {
			require.NoError(c.t, publish(schema.Table.Id))
			require.EqualValues(c.t, 2, c.getTable("orders").Table.Version)
		}
		_, err = loader.Load(c.ctx, sources)
		require.ErrorContains(c.t, err, "dropped or published during the load")
		require.True(c.t, sqlerror.HasCode(c.insertRows(c.getTable("orders"), 1, 0, 1), sqlerror.DuplicateKey))
	})
}
