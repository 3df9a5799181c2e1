package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	saleGroupID = hashvector.FirstUserGroupID
	idleGroupID = saleGroupID + 1
	pieceCount  = 16
	// markupText stands in every string that a user or operator can choose.
	markupText = `<img id="injected" src=x>`
)

// fakeController describes a sale: one seller in pieceCount partitions of 400
// writes/s each, among ordinary partitions of 10 reads/s.
type fakeController struct {
	clusterState
	err         error
	statusCount atomic.Int64
}

func newFakeController(storeCount, ordinaryCount int) *fakeController {
	layout := hashvector.NewLayout(2)
	groupStart, groupEnd := hashvector.GetGroupSpan(saleGroupID)
	prefix := hashvector.AppendHash(slices.Clone(groupStart), layout, 0, 0x7123456789abcdef)
	boundaries := slices.Concat([][]byte{groupStart, prefix, hashvector.GetPrefixEnd(prefix), groupEnd},
		hashvector.DividePrefix(layout, groupStart, 0, ordinaryCount-1), hashvector.DividePrefix(layout, prefix, 1, pieceCount))
	slices.SortFunc(boundaries, slices.Compare)

	hot := &protocol.HotValue{GroupId: saleGroupID, Prefix: prefix, Share: 0.35, StoreCount: 12, ColumnNames: []string{"seller"}, ColumnValues: []string{markupText}}
	c := &fakeController{clusterState: clusterState{
		status: &protocol.ClusterStatus{Operators: []*protocol.OperatorStatus{
			{Description: "move " + markupText, Reason: markupText, Progress: []*protocol.CopyProgress{{CopiedBytes: 1, TotalBytes: 4}}},
		}},
		catalog:   &protocol.Catalog{Groups: []*protocol.TableGroup{{Id: idleGroupID, Name: "idle"}, {Id: saleGroupID, Name: markupText}}},
		hotValues: []*protocol.HotValue{hot},
		events:    []*protocol.ClusterEvent{{EventId: 1, Kind: "split", GroupId: saleGroupID, Description: "split " + markupText, Reason: markupText}},
	}}
	for index := range storeCount {
		c.status.Stores = append(c.status.Stores, &protocol.StoreStatus{StoreId: uint64(index + 1), Address: markupText})
	}
	for index, start := range boundaries {
		descriptor := &protocol.Descriptor{PartitionId: uint64(index + 1), Start: start, Layout: layout}
		for offset := range 3 {
			descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{StoreId: uint64((index+offset)%storeCount + 1)})
		}
		partition := &protocol.PartitionStatus{Route: &protocol.Route{Partition: descriptor, LeaderStoreId: descriptor.Replicas[0].StoreId}}
		if strings.HasPrefix(string(start), string(prefix)) {
			partition.Load, hot.PartitionIds = &protocol.PartitionLoad{WritesPerSecond: 400}, append(hot.PartitionIds, descriptor.PartitionId)
		} else if hashvector.GetGroupID(start) == saleGroupID {
			partition.Load = &protocol.PartitionLoad{ReadsPerSecond: 10}
		}
		c.partitions = append(c.partitions, partition)
	}
	return c
}

func (c *fakeController) GetStatus(context.Context) (*protocol.ClusterStatus, error) {
	c.statusCount.Add(1)
	return c.status, c.err
}

func (c *fakeController) GetCatalog(context.Context) (*protocol.Catalog, error) {
	return c.catalog, nil
}

func (c *fakeController) ListPartitions(context.Context, uint32) ([]*protocol.PartitionStatus, error) {
	return c.partitions, nil
}

func (c *fakeController) ListHotValues(context.Context, uint32, int) ([]*protocol.HotValue, error) {
	return c.hotValues, nil
}

func (c *fakeController) ListEvents(context.Context, *protocol.ListEventsRequest) ([]*protocol.ClusterEvent, error) {
	return c.events, nil
}

func newMux(controller Controller) *http.ServeMux {
	mux := http.NewServeMux()
	Register(mux, controller, func() Latency { return Latency{ReadP99Milliseconds: 1.5, WriteP99Milliseconds: 7.5} })
	return mux
}

func sendGet(mux *http.ServeMux, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func fetchSnapshot(t *testing.T, mux *http.ServeMux, query string) (result snapshot) {
	t.Helper()
	response := sendGet(mux, "/dashboard/snapshot"+query)
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil {
		t.Fatalf("status %d, body %q: %v", response.Code, response.Body, err)
	}
	return result
}

func TestSnapshotSumsTheLoad(t *testing.T) {
	result := fetchSnapshot(t, newMux(newFakeController(12, 24)), "")
	var load, hotLoad float64
	for _, store := range result.Stores {
		load, hotLoad = load+store.Load, hotLoad+store.HotLoad
	}
	// A write costs 3.5 units over its replicas, and a read 0.5.
	if expected := pieceCount * 400 * 3.5; math.Abs(hotLoad-expected) > 1e-6 || math.Abs(load-hotLoad-24*10*0.5) > 1e-6 {
		t.Errorf("stores have load %v, of which %v is hot; expected %v hot and 120 more", load, hotLoad, expected)
	}
	if result.GroupID != saleGroupID || len(result.Bands) != 24+pieceCount || result.Operators[0].Progress != 0.25 {
		t.Errorf("got group %d with %d bands and operators %v", result.GroupID, len(result.Bands), result.Operators)
	}
}

func TestSnapshotOfALargeClusterIsSmall(t *testing.T) {
	controller := newFakeController(300, 60_000)
	controller.partitions[5].Load.ReadsPerSecond = 999
	mux := newMux(controller)
	if size := sendGet(mux, "/dashboard/snapshot").Body.Len(); size > 100<<10 {
		t.Errorf("snapshot has %d bytes, expected at most 100 KiB", size)
	}
	bands := fetchSnapshot(t, mux, "").Bands
	partitionCount, hotBandCount := 0, 0
	for _, band := range bands {
		partitionCount += band.PartitionCount
		if band.RequestsPerSecond == 400 {
			hotBandCount++
		}
	}
	if partitionCount != 60_000+pieceCount || hotBandCount != pieceCount || bands[0].RequestsPerSecond != 999 || bands[0].Start != "" {
		t.Errorf("bands hold %d partitions and %d pieces, and the first is %+v", partitionCount, hotBandCount, bands[0])
	}
}

func TestGroupSelection(t *testing.T) {
	mux := newMux(newFakeController(3, 6))
	for query, expected := range map[string]uint32{"?group=": saleGroupID, "?group=17": idleGroupID, "?group=99": saleGroupID} {
		if actual := fetchSnapshot(t, mux, query).GroupID; actual != expected {
			t.Errorf("%s shows group %d, expected %d", query, actual, expected)
		}
	}
	if code := sendGet(mux, "/dashboard/snapshot?group=x").Code; code != http.StatusBadRequest {
		t.Errorf("invalid group has status %d, expected 400", code)
	}
}

func TestPagesShareOneReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newFakeController(3, 6)
		mux := newMux(controller)
		for range 10 {
			fetchSnapshot(t, mux, "")
		}
		time.Sleep(minPollInterval)
		controller.err = errors.New("no leader")
		if response := sendGet(mux, "/dashboard/snapshot"); response.Code != http.StatusServiceUnavailable || controller.statusCount.Load() != 2 {
			t.Errorf("got status %d after %d readings, expected 503 after 2", response.Code, controller.statusCount.Load())
		}
	})
}
