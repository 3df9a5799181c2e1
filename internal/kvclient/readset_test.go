package kvclient

import "testing"

func TestPartitionLimitCountsDistinctPartitions(t *testing.T) {
	for partitionCount, expected := range map[uint64]bool{1: false, maxQueryPartitions: false, maxQueryPartitions + 1: true} {
		var reads ReadSet
		for index := range uint64(4 * maxQueryPartitions) {
			reads.addRead(recordedRead{version: partitionVersion{partitionID: index % partitionCount, appliedIndex: index + 1}}, 1, 0)
		}
		if actual := reads.exceedsPartitionLimit(); actual != expected {
			t.Errorf("exceedsPartitionLimit() = %v for %d partitions, expected %v", actual, partitionCount, expected)
		}
	}
}
