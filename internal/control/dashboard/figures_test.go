package dashboard

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func testLinkOfASplit(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.startSale("name = 'A  B'")
	value := c.overview.Sample.Values[0]
	value.Share, value.PartitionCount = 0.9, 1
	c.recordSamples(5)
	value.Share, value.PartitionCount, c.overview.Sample.ReadP99 = 0.3, 16, 10_000
	c.recordSamples(100)
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#read-latency", "over 10 s")
	p.pressTabUntil("#major-events a")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#hot-values", "90%", "16 partitions")
	require.Contains(t, evaluateScript[string](p, `document.getElementById("hot-values").innerText`), "A  B")
	p.pressTabUntil("#live")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#group", "orders (automatic)")
}

func testLongQuery(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Sample, c.overview.RunningStatementCount, c.overview.Feed = &protocol.LoadSample{HasLoad: true}, 1, &protocol.FeedStatus{}
	p := openPage(ctx, t, newMux(c))
	p.waitForText("#headline", "1 statement is running.")
	p.waitForText("#alert", "the change feed has no collector")
	c.changeState(func() { c.overview.RunningStatementCount = 0 })
	p.waitForText("#headline", "The cluster is idle.")
}

func testUnsampledGroup(ctx context.Context, t *testing.T) {
	c := newFakeController(3)
	c.overview.Sample.Groups = nil
	for index := range uint32(16) {
		c.overview.Sample.Groups = append(c.overview.Sample.Groups, newGroupLoad(100+index, 900))
	}
	openPage(ctx, t, newMux(c)).waitForText("#busiest-partition", "only the 16 busiest table groups have data")
}
