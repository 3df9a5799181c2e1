package dashboard

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func testHotRow(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	row := newHotValue(ordersGroupID, 0x70, "seller_id = 88, order_id = 5", 0.98)
	row.Hashes, row.IsUnsplittable, row.PartitionCount = append(row.Hashes, 9), true, 1
	c.overview.Sample.Values = []*protocol.ValueLoad{newHotValue(ordersGroupID, 0x70, "seller_id = 88", 0.99), row}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "seller_id = 88, order_id = 5 has 98% of the load. It is a whole partition key and cannot be split.")
	c.changeState(func() { row.Share = 0.2 })
	p.waitForText("#headline", "seller_id = 88 has 99% of the load. It is split")
}

func testHotValueOfAQuieterGroup(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.recordSamples(200)
	c.overview.GroupNames[cartsGroupID], c.overview.Sample.Groups = "carts", []*protocol.GroupLoad{newGroupLoad(cartsGroupID, 10)}
	c.overview.Sample.Values = []*protocol.ValueLoad{newHotValue(cartsGroupID, 1, "cart_id = 5", 0.9)}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#hot-values", "cart_id = 5")
	require.Contains(t, p.getText("#group"), "carts (automatic)")
}

func testDroppedGroup(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Sample.Groups[0].Name = "orders"
	c.startSale("seller_id = 88")
	c.recordSamples(100)
	c.overview.GroupNames = map[uint32]string{cartsGroupID: "orders"}
	c.overview.Sample.Values, c.overview.Sample.Groups = nil, []*protocol.GroupLoad{newGroupLoad(cartsGroupID, 10)}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#group", "orders (automatic)")
	p.pressTabUntil("#major-events a")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#hot-values", "seller_id = 88")
	require.Equal(t, "orders (dropped)", evaluateScript[string](p, `document.getElementById("group").selectedOptions[0].text`))
}

func testZoneOutage(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.overview.Zones = []*protocol.ZoneStatus{
		{Name: markupText, StoreCount: 2, IsDown: true, RebuildDelayNanoseconds: int64(time.Hour)},
		{Name: "b", StoreCount: 2, RunningCount: 2, CriticalCount: 21},
	}
	c.overview.StoreRiskCount, c.overview.ZoneRiskCount, c.overview.Stores[0].Fault = 20, 21, "keeps failing"
	c.overview.Sample.UnavailableCount, c.overview.UnavailableGroups = 3, []string{"orders", "carts"}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#alert", "zone "+markupText+" is down, with 0 of 2 stores running; its replicas are kept until 2027-01-1",
		"3 partitions of orders, carts without", "20 partitions would not survive the loss of one more store",
		"21 partitions would not survive the loss of one more zone", "store 1 at db1:7100 keeps failing")
	p.waitForText("#zones", "zone b", "2/2 up, needed by 21 partitions")
	require.Greater(t, evaluateScript[int](p, `document.getElementById("major-events").parentNode.clientHeight`), 100, "the alerts and zones leave the events no space")
	require.Regexp(t, `^until 2027-01-1\d \d\d:\d\d:\d\d \S+$`, p.getText("#period-end"))
	require.Zero(t, evaluateScript[int](p, "document.images.length"), "a string from the cluster became an element")
}

func testDelayedFeed(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Feed = &protocol.FeedStatus{LagNanoseconds: int64(12 * time.Second), Collector: "pid 7", CollectorError: markupText}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#feed", "12.0 s")
	p.waitForText("#alert", "the change feed is 12.0 s behind: "+markupText)
}

func testBusiestPartition(ctx context.Context, t *testing.T) {
	c := newFakeController(6)
	c.overview.Sample.Groups[0].BusiestPartitions = []*protocol.BusyPartition{
		{PartitionId: 4711, Start: 40_000, Rate: 500, LeaderStoreId: 5, VoterStoreIds: []uint64{2, 5, 6}},
	}
	c.recordSamples(300)
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "No value is hot.")
	p.waitForText("#busiest-partition", "500 requests/s on p4711, stores 2, 5, 6; store 5 leads")
	readTooltip := func(heightFraction string) string {
		return evaluateScript[string](p, `(() => {
			const canvas = document.getElementById("heat-map");
			canvas.onpointermove({ offsetX: canvas.clientWidth / 2, offsetY: canvas.clientHeight * `+heightFraction+` });
			return document.getElementById("tooltip").textContent;
		})()`)
	}
	require.Contains(t, readTooltip("0.9"), "500 requests/s on p4711\nstores 2, 5, 6; store 5 leads")
	require.Contains(t, readTooltip("0.2"), "400 requests/s on the stripe's busiest partition")
}

func testFailingStatements(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Sample = &protocol.LoadSample{HasLoad: true, WritesPerSecond: 177, ErrorsPerSecond: 176}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "176 failed statements a second.")
	p.waitForText("#error-rate", "176")
}

func testFocusBesideNewEvents(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.startSale("seller_id = 88")
	c.overview.Sample.Events[0].EventId = 1
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#major-events", "seller_id = 88")
	p.pressTabUntil("#major-events a")
	c.changeState(func() {
		c.startSale("seller_id = 99")
		c.overview.Sample.Events[0].EventId = 2
	})
	p.waitForText("#major-events", "seller_id = 99")
	require.Equal(t, "split p7 for seller_id = 88", evaluateScript[string](p, "document.activeElement.innerText"))
}
