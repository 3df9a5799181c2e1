package dashboard

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// markupText stands in every string that a user or operator can choose.
	markupText      = `<img id="injected" src=x>`
	firstUUIDLabel  = "cart_id = 018f3c5e-7b1a-7c00-8000-00000000000a"
	secondUUIDLabel = "cart_id = 018f3c5e-7b1a-7c00-8000-00000000000b"
)

func TestBrowser(t *testing.T) {
	ctx := startBrowser(t)
	for name, test := range map[string]func(context.Context, *testing.T){
		"Sale": testSale, "EmptyCluster": testEmptyCluster, "ControllerFailover": testControllerFailover,
		"DownNodes": testDownNodes, "StoppedRouter": testStoppedRouter, "PastSale": testPastSale,
		"EquallyBusyGroups": testEquallyBusyGroups, "LongValues": testLongValues, "NarrowWindow": testNarrowWindow,
		"HotRow": testHotRow, "HotValueOfAQuieterGroup": testHotValueOfAQuieterGroup, "DroppedGroup": testDroppedGroup,
		"ZoneOutage": testZoneOutage, "BusiestPartition": testBusiestPartition, "FailingStatements": testFailingStatements,
		"FocusBesideNewEvents": testFocusBesideNewEvents, "DelayedFeed": testDelayedFeed, "LinkOfASplit": testLinkOfASplit,
		"LongQuery": testLongQuery, "UnsampledGroup": testUnsampledGroup,
	} {
		t.Run(name, func(t *testing.T) { test(ctx, t) })
	}
}

// startSale makes a value hot, and adds its split to the next sample.
func (c *fakeController) startSale(label string) {
	c.overview.Sample.Values = []*protocol.ValueLoad{newHotValue(ordersGroupID, 0x70, label, 0.35)}
	c.overview.Sample.Events = []*protocol.ClusterEvent{{
		Kind: "split", GroupId: ordersGroupID, IsValueSplit: true, UnixNanoseconds: c.time * 1e6,
		Description: "split p7 for " + label, Reason: label,
	}}
}

func testSale(ctx context.Context, t *testing.T) {
	c := newFakeController(300)
	c.startSale(markupText)
	c.overview.LatestEvents = []*protocol.ClusterEvent{{Description: markupText, Error: "duplicate key \xff"}}
	c.overview.GroupNames[ordersGroupID], c.overview.Stores[0].Address = markupText, markupText
	c.overview.Operators = []*protocol.OperatorStatus{
		{Description: "move " + markupText, Progress: []*protocol.CopyProgress{{CopiedBytes: 1, TotalBytes: 4}}},
	}
	c.recordSamples(100)
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", markupText+" has 35% of the load. It is split into 16 partitions on 12 stores.")
	p.waitForText("body", "300/300", "6,400", "write 7.5 ms", "move "+markupText, "25%", "split p7 for "+markupText)
	p.waitForText("#events", "duplicate key \uFFFD")
	p.waitForText("#statements", "SELECT * FROM `"+markupText, "shop@%, 4 calls, 1.5 ms each")
	p.waitUntil(`document.getElementById("alert").hidden && ` + newColorCondition("heat-map", "hot", 0.9))
	require.Zero(t, evaluateScript[int](p, "document.images.length"), "a string from the cluster became an element")
}

func testEmptyCluster(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Sample, c.overview.GroupNames = &protocol.LoadSample{HasLoad: true}, map[uint32]string{}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("body", "No tables yet.", "Nothing has happened yet.")
	c.changeState(func() { c.overview.GroupNames[ordersGroupID] = "orders" })
	p.waitForText("#headline", "The cluster is idle.")
}

func (p *page) requireUnknownLoad() {
	p.t.Helper()
	require.Equal(p.t, "–", p.getText("#write-rate"))
	require.Equal(p.t, "–", p.getText("#store-count"))
	require.Equal(p.t, "Unknown.", p.getText("#hot-values"))
}

func testControllerFailover(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.startSale("seller_id = 88")
	saleSample := c.overview.Sample
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "seller_id = 88")

	c.changeState(func() { c.isFrozen = true })
	p.waitForText("#alert", "Not updating since")
	c.changeState(func() { c.isFrozen, c.err = false, errors.New("no leader") })
	p.waitForText("#alert", "Controller "+downAddress+" is unreachable.")
	require.Equal(t, "The cluster's state is unknown.", p.getText("#headline"))
	p.requireUnknownLoad()

	c.changeState(func() {
		c.err, c.overview.IsCollectingReports, c.overview.Sample = nil, true, &protocol.LoadSample{}
	})
	p.waitForText("#headline", "The controller is collecting the stores' reports.")
	p.requireUnknownLoad()

	c.changeState(func() { c.overview.IsCollectingReports, c.overview.Sample = false, saleSample })
	p.waitForText("#headline", "seller_id = 88")
}

func testDownNodes(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.overview.Sample = &protocol.LoadSample{HasLoad: true, UnavailableCount: 12}
	for _, store := range c.overview.Stores[:3] {
		store.State = "down"
	}
	c.overview.DownNodes = []*protocol.NodeLiveness{
		{Kind: "store", Name: "store 3 at db3:7100"}, {Kind: "controller", Name: "controller db2:7000"},
		{Kind: "router", Name: "router app9:4000"},
	}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("header", "12 of 24 partitions cannot serve.", "3/6")
	p.waitForText("#alert", "3 nodes are down")
	p.waitForText("#alert", "store 3 at db3:7100 is down", "controller db2:7000 is down", "router app9:4000 is down")

	c.changeState(func() { c.overview.Sample.UnavailableCount = 0 })
	p.waitForText("#headline", "The cluster is idle, and 3 nodes are down.")
	c.changeState(func() {
		c.overview.Sample.HasLoad = false
		for _, store := range c.overview.Stores {
			store.State = "down"
		}
	})
	p.waitForText("header", "No store is running.", "0/6")
	require.Equal(t, "–", p.getText("#write-rate"))
}

func testStoppedRouter(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.recordSamples(300)
	var pause sync.RWMutex
	mux := newMux(c)
	p := openPage(ctx, t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		pause.RLock()
		defer pause.RUnlock()
		mux.ServeHTTP(writer, request)
	}))
	p.waitForText("#headline", "No value is hot.")
	func() {
		pause.Lock()
		defer pause.Unlock()
		p.waitForText("#alert", "Not updating since")
		p.waitForText("#write-rate", "–")
		// The controllers miss 150 s too, which is 40% to 90% of the time axis.
		c.changeState(func() {
			c.time += 150_000
			c.recordSamples(30)
		})
	}()
	p.waitUntil(newColorCondition("heat-map", "gap", 0.5))
	for canvasID, colorName := range map[string]string{"rate-chart": "write", "latency-chart": "read"} {
		p.waitUntil(newColorCondition(canvasID, colorName, 0.05) + "&&" + newColorCondition(canvasID, colorName, 0.95))
		require.False(t, evaluateScript[bool](p, newColorCondition(canvasID, colorName, 0.5)), "a line crosses the gap")
	}
}

func testPastSale(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.recordSamples(300)
	c.startSale("seller_id = 88")
	c.overview.Sample.WriteP99 = 42
	c.recordSamples(300)
	c.overview.Sample.Values, c.overview.Sample.WriteP99 = nil, 5
	c.recordSamples(2 * 3600)
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#major-events", "split p7 for seller_id = 88")
	p.pressTabUntil("#major-events a")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#hot-values", "seller_id = 88", "35%")

	p.runActions(chromedp.Reload())
	p.waitForText("body", "No value is hot.", "peak write 42.0 ms")
	// The split is at a third of the minute.
	p.waitUntil(newColorCondition("heat-map", "hot", 0.36))
	require.False(t, evaluateScript[bool](p, newColorCondition("heat-map", "hot", 0.3)))
	p.pressTabUntil("#live")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#hot-values", "No value has a noticeable share.")
}

func testEquallyBusyGroups(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.overview.GroupNames[cartsGroupID] = "carts"
	carts := newGroupLoad(cartsGroupID, 9399)
	c.overview.Sample.Groups = append(c.overview.Sample.Groups, carts)
	c.overview.Sample.Values = []*protocol.ValueLoad{
		newHotValue(cartsGroupID, 1, "cart_id = 5", 0.3), newHotValue(ordersGroupID, 2, "seller_id = 88", 0.2),
	}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "seller_id = 88 has 20%")
	c.changeState(func() { carts.RequestsPerSecond, c.overview.PartitionCount = 12_000, 25 })
	p.waitForText("#partition-count", "25")
	require.Contains(t, p.getText("#group"), "orders (automatic)")

	p.pressTabUntil("#group")
	p.runActions(chromedp.KeyEvent("c"))
	p.waitForText("#headline", "cart_id = 5 has 30%")
	require.NotContains(t, p.getText("#hot-values"), "seller_id")
	c.changeState(func() { c.overview.Sample.Values = c.overview.Sample.Values[1:] })
	p.waitForText("#headline", "No value of carts is hot. See orders.")
}

func newUUIDController(storeCount int) *fakeController {
	c := newFakeController(storeCount)
	c.recordSamples(100)
	c.startSale(firstUUIDLabel)
	c.overview.Sample.Values = append(c.overview.Sample.Values, newHotValue(ordersGroupID, 0xff, secondUUIDLabel, 0.3))
	c.recordSamples(100)
	return c
}

func testLongValues(ctx context.Context, t *testing.T) {
	c := newUUIDController(6)
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#hot-values", firstUUIDLabel, secondUUIDLabel)
	require.True(t, evaluateScript[bool](p, `(() => {
		const labels = [...document.querySelectorAll("#hot-values span:first-child")];
		getSelection().selectAllChildren(labels[0]);
		Date.now = () => 0; // A stall of the machine would otherwise empty the list.
		return labels.every((label) => label.scrollWidth <= label.clientWidth);
	})()`), "a label is truncated")
	c.changeState(func() { c.overview.Sample.Values[1].Share = 0.41 })
	p.waitForText("#hot-values", "41%")
	require.Equal(t, firstUUIDLabel, evaluateScript[string](p, "getSelection().toString()"))
}

func testNarrowWindow(ctx context.Context, t *testing.T) {
	p := openPage(ctx, t, newMux(newUUIDController(300)))
	p.runActions(chromedp.EmulateViewport(375, 700))
	p.waitForText("#headline", firstUUIDLabel)
	require.Empty(t, p.listOverlappingLabels())
	require.LessOrEqual(t, evaluateScript[int](p, "document.documentElement.scrollWidth"), 375)
	require.NotContains(t, p.getText("details"), "store 300")
	p.pressTabUntil("summary")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("details", "store 300 at db300:7100 is up", "12 replicas")
}
