package archive

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// MaxStreamCount is the most streams of an epoch.
const MaxStreamCount = 32

// GetStreamIndex returns the stream of the row at key, which is in a table of known. It depends only on the hash
// vector, so the rows of one order share a stream, and a row stays in its stream. It is part of the archive's format.
func GetStreamIndex(known *catalog.Snapshot, key []byte, streamCount int) int {
	if streamCount == 1 {
		return 0
	}
	layout := known.GetGroupByID(hashvector.GetGroupID(key)).GetLayout()
	return int(xxh3.Hash(key[hashvector.GroupPrefixLength:hashvector.GetVectorLength(layout)]) % uint64(streamCount))
}

// BuildStreams joins the commits of batches, which are a result of changefeed.DivideParts, and divides them
// among streamCount streams. It builds the batches in parallel. The result is in the order of CreateSegment.
// Without newZoneFinder, the changes get no ChangeForm.
func BuildStreams(known *catalog.Snapshot, batches [][]changefeed.Commit, streamCount int, newZoneFinder func() ZoneFinder) ([]*SegmentBuilder, error) {
	var builders []*SegmentBuilder
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, parts := range batches {
		streams := make([]*SegmentBuilder, streamCount)
		for index := range streams {
			streams[index] = &SegmentBuilder{Catalog: known, StreamIndex: index}
		}
		builders = append(builders, streams...)
		workers.Go(func() error {
			chooser := &formChooser{catalog: known}
			if newZoneFinder != nil {
				chooser.findZone = newZoneFinder()
			}
			return buildBatch(known, parts, streams, chooser)
		})
	}
	slices.SortStableFunc(builders, func(left, right *SegmentBuilder) int { return cmp.Compare(left.StreamIndex, right.StreamIndex) })
	return builders, workers.Wait()
}

func buildBatch(known *catalog.Snapshot, parts []changefeed.Commit, streams []*SegmentBuilder, chooser *formChooser) error {
	sorter, streamChanges := changefeed.Sorter{Catalog: known}, make([][]changefeed.Change, len(streams))
	streamForms := make([][]ChangeForm, len(streams))
	var usedIndexes []int
	var idAndCount []byte
	err := changefeed.JoinParts(parts, func(timestamp hlc.Timestamp, id []byte, changes []changefeed.Change) error {
		changes, err := sorter.SortChanges(changes)
		if err != nil {
			return err
		} else if len(streams) == 1 {
			changes, streamForms[0], err = chooser.chooseForms(changes, streamForms[0][:0])
			streams[0].AddCommit(timestamp, id, changes, streamForms[0]...)
			return err
		}
		usedIndexes = usedIndexes[:0]
		for _, change := range changes {
			index := GetStreamIndex(known, change.Key, len(streams))
			if streamChanges[index] = append(streamChanges[index], change); len(streamChanges[index]) == 1 {
				usedIndexes = append(usedIndexes, index)
			}
		}
		var sentCount byte
		for _, index := range usedIndexes {
			if streamChanges[index], streamForms[index], err = chooser.chooseForms(streamChanges[index], streamForms[index][:0]); err != nil {
				return err
			} else if isSent(streamForms[index]) {
				sentCount++
			}
		}
		idAndCount = append(append(idAndCount[:0], id...), sentCount) // See Segment.CutStreamCount.
		for _, index := range usedIndexes {
			streams[index].AddCommit(timestamp, idAndCount, streamChanges[index], streamForms[index]...)
			streamChanges[index] = streamChanges[index][:0]
		}
		return nil
	})
	streams[0].unmatchedTables = chooser.unmatchedTables
	for _, stream := range streams {
		stream.endBlock()
		stream.pending = nil
	}
	return err
}

// CutStreamCount returns the id of a commit of ListParts, and the number of streams that have rows of it.
// In an epoch with several streams, that number is the last byte of the stored id.
func (s Segment) CutStreamCount(part changefeed.Commit) (id []byte, streamCount int) {
	if last := len(part.ID) - 1; len(s.End.TransactionCounts) > 1 && last >= 0 {
		return part.ID[:last], int(part.ID[last])
	}
	return part.ID, 1
}
