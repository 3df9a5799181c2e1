package scan

import (
	"bytes"
	"context"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxSampledPartitions limits the pages that EstimateSizes reads.
const maxSampledPartitions = 32

// SizeEstimate describes the rows of one table or the entries of one index, before compression and replication.
type SizeEstimate struct{ KeyCount, ByteCount float64 }

// partitionSample is a partition that stands for weight times its own content.
type partitionSample struct {
	*protocol.PartitionStatus
	weight float64
}

// EstimateSizes divides the reported sizes of partitions among table and index ids, in the proportions
// of the first page of some of them. It is exact if those pages hold all keys. schema is any table in
// the partitions.
func (c *Reader) EstimateSizes(
	ctx context.Context, schema *rowcodec.Schema, partitions []*protocol.PartitionStatus,
) (map[uint32]SizeEstimate, error) {
	var mu sync.Mutex
	estimates, samples := map[uint32]SizeEstimate{}, samplePartitions(partitions)
	err := kvclient.RunUntilError(len(samples), func(index int) error {
		sample, partition := samples[index], samples[index].Route.Partition
		scan := &protocol.ScanRequest{Selection: kvclient.SelectRows(schema, partition.Start, partition.End), IsSample: true}
		request := &protocol.ReadRequest{Key: partition.Start, Scan: scan}
		page, err := c.ReadInto(c.NewOperation(ctx), schema, request, &protocol.ReadResponse{})
		if err != nil {
			return err
		}
		var rows []protocol.PackedRow
		var pageBytes uint64
		err = protocol.VisitPackedRows(page.Rows, func(row protocol.PackedRow) {
			rows, pageBytes = append(rows, row), pageBytes+uint64(len(row.Key)+len(row.Value))
		})
		if bytes.Compare(page.ResumeKey, partition.End) < 0 {
			sample.weight *= float64(max(sample.SizeBytes, pageBytes)) / float64(pageBytes)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, row := range rows {
			id, _ := rowcodec.GetIndexID(partition.Layout, row.Key)
			estimates[id] = SizeEstimate{
				KeyCount:  estimates[id].KeyCount + sample.weight,
				ByteCount: estimates[id].ByteCount + sample.weight*float64(len(row.Key)+len(row.Value)),
			}
		}
		return err
	})
	return estimates, err
}

// samplePartitions returns all of few partitions, or else those at evenly spaced offsets into their bytes.
func samplePartitions(partitions []*protocol.PartitionStatus) (samples []partitionSample) {
	getSize := func(partition *protocol.PartitionStatus) float64 { return float64(max(partition.SizeBytes, 1)) }
	var interval float64
	for _, partition := range partitions {
		interval += getSize(partition) / maxSampledPartitions
	}
	offset := interval / 2
	for _, partition := range partitions {
		sample := partitionSample{PartitionStatus: partition}
		for offset -= getSize(partition); offset < 0; offset += interval {
			sample.weight += interval / getSize(partition)
		}
		if len(partitions) <= maxSampledPartitions {
			sample.weight = 1
		}
		if sample.weight > 0 {
			samples = append(samples, sample)
		}
	}
	return samples
}

// CountFirstRows returns the number of rows in ranges, or maxRowCount if that is less. No query validates it.
func (c *Reader) CountFirstRows(ctx context.Context, schema *rowcodec.Schema, ranges []rowcodec.Range, maxRowCount int) (rowCount int, err error) {
	for index := 0; index < len(ranges) && rowCount < maxRowCount && err == nil; index++ {
		tableScan := Scan{Schema: schema, Range: ranges[index], Limit: maxRowCount - rowCount}
		if global := tableScan.findGlobalIndex(); global != nil {
			tableScan.Schema = global.Global.Entries
		}
		scanner := c.Scan(DetachReadSet(ctx), tableScan)
		for _, hasRow := scanner.Next(); hasRow; _, hasRow = scanner.Next() {
			rowCount++
		}
		err = scanner.Err()
		scanner.Close()
	}
	return rowCount, err
}
