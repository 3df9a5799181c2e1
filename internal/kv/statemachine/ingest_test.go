package statemachine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// startLoad gives the orders a load id, and returns an ingest of three of them.
func (f *fixture) startLoad() *protocol.WriteRequest {
	table := f.orders.Table.CloneVT()
	table.Version, table.LoadId = 2, 1
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: table}})
	rows := []*protocol.Mutation{newInsert(f.orders, 1, 1, 0), newInsert(f.orders, 2, 1, 0), newInsert(f.orders, 3, 1, 0)}
	slices.SortFunc(rows, func(left, right *protocol.Mutation) int { return bytes.Compare(left.Key, right.Key) })
	step := &protocol.IngestStep{LastKey: rows[2].Key, Indexes: []*protocol.IngestedIndex{{TableId: table.Id, TableVersion: 2, IndexId: table.Id}}}
	writer := storage.NewTableWriter(blocksummary.NewCollector(func(uint32) *protocol.KeyLayout { return table.Layout }))
	for _, row := range rows {
		require.NoError(f, writer.Add(row.Key, row.Row))
		step.SizeBytes += uint64(len(row.Key) + len(row.Row))
	}
	var err error
	step.File, err = writer.Finish()
	require.NoError(f, err)
	return &protocol.WriteRequest{Key: rows[0].Key, Command: &protocol.WriteRequest_Ingest{Ingest: step}}
}

func TestRepeatedIngestHasNoChanges(t *testing.T) {
	f := newFixture(t, 1<<20)
	request, changeCount := f.startLoad(), 0
	f.applier.OnChanges = func(set *ChangeSet) { changeCount += len(set.Changes) }
	for range 2 {
		require.Nil(t, f.write(request).Failure)
		require.Equal(t, 3, changeCount)
	}
}

// A linked file would put its keys.
func TestIngestOfDeletionsIsNeverLinked(t *testing.T) {
	f := newFixture(t, 1<<20)
	request, changeCount := f.startLoad(), 0
	require.Nil(t, f.write(request).Failure)
	request.GetIngest().DeletesKeys = true
	require.False(t, f.state.MayLinkFile(f.partition, request))
	f.applier.OnChanges = func(set *ChangeSet) {
		for _, change := range set.Changes {
			require.Nil(t, change.NewValue)
			changeCount++
		}
	}
	for range 2 {
		require.Nil(t, f.write(request).Failure)
		require.Equal(t, 3, changeCount)
	}
}

func TestIngestIsRefusedAfterASplitOrAPublication(t *testing.T) {
	f := newFixture(t, 1<<20)
	request, end := f.startLoad(), f.partition.End
	expectRefusal := func(code protocol.FailureCode) {
		require.False(t, f.state.MayLinkFile(f.partition, request))
		require.Equal(t, code, f.write(request).Failure.GetCode())
	}
	require.True(t, f.state.MayLinkFile(f.partition, request))
	f.partition.End = request.GetIngest().LastKey
	expectRefusal(protocol.FailureCode_SPANS_PARTITIONS)

	table := f.orders.Table.CloneVT()
	f.partition.End, table.Version = end, 3
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: table}})
	expectRefusal(protocol.FailureCode_SCHEMA_STALE)
	request.GetIngest().Indexes[0].TableVersion = 3
	expectRefusal(protocol.FailureCode_INVALID_REQUEST)
}

func TestValidateIngestRefusesWrongDeclarations(t *testing.T) {
	f := newFixture(t, 1<<20)
	valid := f.startLoad()
	require.NoError(t, ValidateIngest(f.partition.Layout, valid, func() {}))
	for name, change := range map[string]func(*protocol.WriteRequest, *protocol.IngestStep){
		"first key":  func(request *protocol.WriteRequest, _ *protocol.IngestStep) { request.Key = f.partition.Start },
		"request id": func(request *protocol.WriteRequest, _ *protocol.IngestStep) { request.Session = 1 },
		"last key":   func(request *protocol.WriteRequest, step *protocol.IngestStep) { step.LastKey = request.Key },
		"prefix": func(request *protocol.WriteRequest, step *protocol.IngestStep) {
			step.LastKey, step.SizeBytes = request.Key, step.SizeBytes/3
		},
		"larger size":  func(_ *protocol.WriteRequest, step *protocol.IngestStep) { step.SizeBytes++ },
		"smaller size": func(_ *protocol.WriteRequest, step *protocol.IngestStep) { step.SizeBytes-- },
		"other table":  func(_ *protocol.WriteRequest, step *protocol.IngestStep) { step.Indexes[0].IndexId = f.items.Table.Id },
		"damaged row":  func(_ *protocol.WriteRequest, step *protocol.IngestStep) { step.File[20]++ },
		"truncated":    func(_ *protocol.WriteRequest, step *protocol.IngestStep) { step.File = step.File[:len(step.File)-1] },
	} {
		request := valid.CloneVT()
		change(request, request.GetIngest())
		require.Error(t, ValidateIngest(f.partition.Layout, request, func() {}), name)
	}
}

// A file that passes the validation must be one that every replica can apply.
func FuzzValidateIngest(fuzzer *testing.F) {
	fuzzer.Add(newFixture(fuzzer, 1<<20).startLoad().GetIngest().File)
	fuzzer.Fuzz(func(t *testing.T, file []byte) {
		f := newFixture(t, 1<<20)
		request := f.startLoad()
		if request.GetIngest().File = file; ValidateIngest(f.partition.Layout, request, func() {}) == nil {
			require.Nil(t, f.write(request).Failure)
		}
	})
}
