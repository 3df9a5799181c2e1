package dashboard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

const (
	ordersGroupID = 16
	cartsGroupID  = 17
	firstTime     = 1_800_000_000_000
	downAddress   = "db2:7000"
)

// fakeController serves overview. Its clock advances by one sample with each request, so tests
// do not depend on the speed of the machine.
type fakeController struct {
	mu       sync.Mutex // Guards the fields below.
	overview *protocol.Overview
	series   loadhistory.Series
	time     int64
	err      error
	isFrozen bool // The clock stands still.
}

// newFakeController describes a healthy, evenly loaded cluster.
func newFakeController(storeCount int) *fakeController {
	c := &fakeController{time: firstTime, overview: &protocol.Overview{
		PartitionCount: 24, GroupNames: map[uint32]string{ordersGroupID: "orders"},
		Sample: &protocol.LoadSample{
			HasLoad: true, WritesPerSecond: 6400, ReadsPerSecond: 3000, LoadRatio: 1.1, WriteP99: 7.5, ReadP99: 1.5,
			Groups: []*protocol.GroupLoad{newGroupLoad(ordersGroupID, 9400)},
		},
	}}
	for index := range storeCount {
		c.overview.Stores = append(c.overview.Stores, &protocol.StoreLoad{
			StoreId: uint64(index + 1), Address: fmt.Sprintf("db%d:7100", index+1), State: "up", Load: 900,
			ReplicaCount: 12, LeaderCount: 4,
		})
	}
	return c
}

func newGroupLoad(groupID uint32, requestsPerSecond float32) *protocol.GroupLoad {
	return &protocol.GroupLoad{
		GroupId: groupID, RequestsPerSecond: requestsPerSecond,
		BandStarts: []uint32{0, 1 << 15}, BandRates: []uint32{400, 500},
	}
}

func newHotValue(groupID uint32, hash byte, label string, share float32) *protocol.ValueLoad {
	return &protocol.ValueLoad{
		GroupId: groupID, Hashes: []byte{hash, 1}, Label: label, Share: share, PartitionCount: 16, StoreCount: 12,
	}
}

func (c *fakeController) changeState(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// recordSamples appends count copies of the current sample. Only the first has its events.
func (c *fakeController) recordSamples(count int) {
	for range count {
		c.overview.Sample.StartTime, c.overview.Sample.EndTime, c.time = c.time, c.time+1000, c.time+1000
		c.series, _ = c.series.Append(proto.CloneOf(c.overview.Sample))
		c.overview.Sample.Events = nil
	}
}

func (c *fakeController) GetOverview(context.Context) (*protocol.Overview, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isFrozen {
		c.recordSamples(1)
	}
	c.overview.MajorEvents = c.series.ListMajorEvents(100)
	return proto.CloneOf(c.overview), c.err
}

func (c *fakeController) ListLoadSamples(
	_ context.Context, request *protocol.ListLoadSamplesRequest,
) (*protocol.ListLoadSamplesResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &protocol.ListLoadSamplesResponse{Samples: c.series.List(request)}, c.err
}

func (c *fakeController) GetAddresses() []string { return []string{"db1:7000", downAddress} }

func (c *fakeController) ProbeController(
	_ context.Context, address string, _ *protocol.ProbeControllerRequest,
) (*protocol.ProbeControllerResponse, error) {
	if address == downAddress {
		return nil, errors.New("connection refused")
	}
	return &protocol.ProbeControllerResponse{}, nil
}

func newMux(controller Controller) *http.ServeMux {
	mux := http.NewServeMux()
	Register(mux, controller)
	return mux
}

func TestHistoryRefusesInvalidParameters(t *testing.T) {
	controller := newFakeController(3)
	controller.recordSamples(3)
	for query, expectedCode := range map[string]int{
		"start=0&end=9000000000000&step=0": http.StatusOK, "start=9000000000000&end=-1&step=-5": http.StatusOK,
		"start=x&end=1&step=1": http.StatusBadRequest, "": http.StatusBadRequest,
	} {
		recorder := httptest.NewRecorder()
		newMux(controller).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/dashboard/history?"+query, nil))
		require.Equal(t, expectedCode, recorder.Code, query)
	}
}

func (c *fakeController) CollectActivity(context.Context, *protocol.ActivityRequest) (*protocol.Activity, error) {
	return &protocol.Activity{Statements: []*protocol.StatementSummary{{
		Account: &protocol.AccountIdentity{User: "shop", Host: "%"}, Shape: "SELECT * FROM `" + markupText + "`", Count: 4, TotalMicroseconds: 6000,
	}}}, nil
}
