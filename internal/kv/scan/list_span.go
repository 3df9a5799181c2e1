package scan

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// listSpan is the keys of one table under one hash prefix, divided by the routes.
type listSpan struct {
	client  *Reader
	span    *protocol.Selection
	spanEnd string
	pieces  []*listPiece
}

// newListSpan retains selection.
func (c *Reader) newListSpan(selection *protocol.Selection) listSpan {
	return listSpan{client: c, span: selection, spanEnd: string(selection.End)}
}

// updatePieces divides the span by the cached routes.
func (s *listSpan) updatePieces() error {
	op, count := s.client.NewOperation(s.client.Background), 0
	for start := s.span.Start; bytes.Compare(start, s.span.End) < 0; count++ {
		entry, err := s.client.FindRoute(&op, start)
		if err != nil {
			return err
		}
		for count < len(s.pieces) && bytes.Compare(s.pieces[count].start, start) < 0 {
			s.pieces = slices.Delete(s.pieces, count, count+1)
		}
		end := min(entry.End, s.spanEnd)
		if count == len(s.pieces) || !bytes.Equal(s.pieces[count].start, start) || string(s.pieces[count].end) != end {
			piece := &listPiece{pieceCursor: pieceCursor{start: start, end: []byte(end)}}
			piece.share = getSpanShare(s.span.Start, piece.start, piece.end)
			s.pieces = slices.Insert(s.pieces, count, piece)
		}
		_, s.pieces[count].term = entry.GetLeader()
		start, s.pieces[count].generation = s.pieces[count].end, entry.Generation
	}
	s.pieces = s.pieces[:count]
	return nil
}

// findPiece returns the index of the piece that has key.
func (s *listSpan) findPiece(key []byte) int {
	return sort.Search(len(s.pieces)-1, func(index int) bool { return bytes.Compare(key, s.pieces[index].end) < 0 })
}

// readPiece sends request until it is answered. If its piece has split since the route of generation, it
// learns the routes of the parts and returns errStalePieces. It is safe for concurrent use.
func (s *listSpan) readPiece(op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, generation uint64) (*protocol.ReadResponse, error) {
	response, piece := &protocol.ReadResponse{}, request.Scan.Selection
	for start := piece.Start; bytes.Compare(start, piece.End) < 0; response.Reset() {
		entry, err := s.client.FindRoute(&op, start)
		if err != nil {
			return nil, err
		}
		end := []byte(min(entry.End, string(piece.End)))
		if bytes.Equal(start, piece.Start) && bytes.Equal(end, piece.End) {
			if _, err = s.client.ReadInto(op, schema, request, response); err == nil {
				return response, nil
			}
		} else if entry.Generation == generation {
			// A part with a newer route is not probed: a store that has just split a hot seller has long queues.
			_, err = s.client.ReadInto(op, schema, newListRequest(s.span, start, end), response)
		}
		if err == nil {
			start = end
		} else if response.Failure.GetCode() != protocol.FailureCode_SPANS_PARTITIONS {
			return nil, err
		}
	}
	return nil, errStalePieces
}
