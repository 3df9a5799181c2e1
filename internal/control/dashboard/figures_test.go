package dashboard

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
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
