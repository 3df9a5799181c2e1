package scan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// maxRelayedRows limits the row limits of a relay's lists together, and so its CPU time and memory.
	maxRelayedRows = 32_000
	// viewRowsPerGroupRow discounts the lists that a view can answer, which cost nothing while they wait.
	viewRowsPerGroupRow = 16
	// maxRelayedListBytes limits one list's rows. Copying more costs the relay more than shared rounds save.
	maxRelayedListBytes = 512 << 10
	// A list above maxBackloggedListBytes is not added to a connection's backlog of replies.
	maxBackloggedListBytes = 16 << 10
	// minRelayViewBytes holds the loads of a wide view and a few of its rounds.
	minRelayViewBytes = 1 << 20
	// relayRoutePeriod is the interval at which a relay asks the routers for a span's routes again.
	relayRoutePeriod = time.Second
)

var errNoDirectory = errors.New("a list relay learns routes only from routers and stores")

// ListRelay runs, on a store, the lists that routers forward. A thousand routers with one list of
// a hot seller each would otherwise send a thousand rounds to every piece. A router repeats by
// itself any list that a relay fails.
type ListRelay struct {
	client   *Reader
	rowCount atomic.Int64

	mu        sync.Mutex
	schemas   map[listGroupID]*rowcodec.Schema // Of the spans whose routes are known. Guarded by mu.
	resetTime time.Time                        // Guarded by mu.
}

type emptyDirectory struct{}

func (emptyDirectory) ListRoutes(context.Context, []byte, []byte, int) ([]*protocol.Route, error) {
	return nil, errNoDirectory
}

func (emptyDirectory) GetCatalog(context.Context) (*protocol.Catalog, error) {
	return nil, errNoDirectory
}

// NewListRelay returns a relay that the caller must close before pool. Its views hold at most twice memoryBytes of rows, and its groups memoryBytes more.
func NewListRelay(pool *transport.Pool, now func() time.Time, memoryBytes int64) *ListRelay {
	client := kvclient.New(kvclient.Config{
		Pool: pool, Directory: emptyDirectory{}, Now: now, Memory: memorybudget.New(memoryBytes),
		ListMemory: memorybudget.New(max(2*memoryBytes, minRelayViewBytes)),
	})
	reader := NewReader(client, nil)
	reader.ViewPolicy = ViewsAlways // It gets only frequent lists, and those of many pieces.
	return &ListRelay{client: reader, schemas: map[listGroupID]*rowcodec.Schema{}}
}

// Close ends the lists in progress.
func (r *ListRelay) Close() { r.client.Close() }

// ServeList handles protocol.MethodRelayList.
func (r *ListRelay) ServeList(
	ctx context.Context,
	request *protocol.RelayListRequest,
) (*protocol.RelayListResponse, error) {
	if request.IsProbe && isListSelection(request.Selection) {
		if len(request.Routes) > 0 {
			r.client.Routes.Insert(request.Routes)
		}
		return &protocol.RelayListResponse{ViewHealth: r.client.probeView(ctx, request.Selection)}, nil
	}
	rowCount := int64(request.RowLimit)
	if request.UsesTimestamp {
		rowCount = rowCount/viewRowsPerGroupRow + 1
	}
	defer r.rowCount.Add(-rowCount)
	if r.rowCount.Add(rowCount) > maxRelayedRows {
		return nil, fmt.Errorf("the relay's lists have more than %d rows", maxRelayedRows)
	}
	if request.RowLimit == 0 || !isListSelection(request.Selection) {
		return nil, fmt.Errorf(
			"a list needs a row limit and one index under one hash prefix, not %v",
			request.Selection,
		)
	}
	schema, err := r.getSchema(request)
	if schema == nil {
		return &protocol.RelayListResponse{NeedsRoutes: true}, err
	}
	l := &list{
		selection: request.Selection, limit: int(request.RowLimit), byteLimit: maxRelayedListBytes, done: make(chan error, 1),
		startTime: time.Now(), usesTimestamp: request.UsesTimestamp, isRelayed: true,
	}
	l.startScan()
	r.client.submitList(schema, l)
	if err := l.waitForResult(new(r.client.NewOperation(ctx)), nil); err != nil {
		if locked, isLocked := errors.AsType[*lockError](err); isLocked {
			return &protocol.RelayListResponse{ExpiredLocks: locked.holders}, nil
		} else if sqlerror.HasCode(err, sqlerror.Retryable) && l.isDelayedByChanges() {
			return &protocol.RelayListResponse{IsDelayedByChanges: true}, nil
		}
		return nil, err
	}
	if byteCount := countRowBytes(l.rows); byteCount > maxBackloggedListBytes && transport.IsBacklogged(ctx) {
		return nil, fmt.Errorf("a list of %d bytes would queue behind earlier replies", byteCount)
	}
	return encodeRelayedList(l, request.OmitsCursors), nil
}

func isListSelection(s *protocol.Selection) bool {
	return len(s.GetStart()) > hashvector.GroupPrefixLength && bytes.Equal(s.End, hashvector.GetPrefixEnd(s.Start)) &&
		len(s.Lower) >= rowcodec.IndexIDLength
}

// getSchema returns nil if request must be sent again with its table and routes.
func (r *ListRelay) getSchema(request *protocol.RelayListRequest) (schema *rowcodec.Schema, err error) {
	if request.Table != nil {
		if schema, err = rowcodec.NewSchema(request.Table.CloneVT()); err != nil {
			return nil, err
		}
		r.client.Routes.Insert(request.Routes)
	}
	id := getListGroupID(request.Selection)
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.resetTime) > relayRoutePeriod {
		clear(r.schemas)
		r.resetTime = time.Now()
	}
	if schema != nil {
		r.schemas[id] = schema
	}
	return r.schemas[id], nil
}

func encodeRelayedList(l *list, omitsCursors bool) *protocol.RelayListResponse {
	response := &protocol.RelayListResponse{IsShared: l.isShared, HasApplyTimestamps: !l.hasOldStore}
	for index, row := range l.rows {
		if index == 0 {
			response.Rows = make([]byte, 0, countRowBytes(l.rows)+(len(l.rows)+2)*(len(row.Key)+4))
		}
		packed := protocol.PackedRow{Key: row.Key, Value: row.Value}
		if index == len(l.rows)-1 {
			packed.IndexKey = row.sortKey
		}
		response.Rows = protocol.AppendPackedRow(response.Rows, packed)
	}
	if response.HasResult = omitsCursors; omitsCursors {
		return response
	}
	for index, piece := range l.firstPieces {
		last := piece.cursor
		if index < len(l.lastPieces) && l.lastPieces[index].cursor.GetLogId() == last.GetLogId() {
			last = l.lastPieces[index].cursor
		}
		response.LastPositions = append(response.LastPositions, last.GetPosition())
		response.PieceEnds, response.LogIds = append(
			response.PieceEnds,
			piece.end,
		), append(
			response.LogIds,
			piece.cursor.GetLogId(),
		)
		response.Positions = append(response.Positions, piece.cursor.GetPosition())
	}
	return response
}
