package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

const browserTimeout = time.Minute

// page drives a tab of Chromium.
type page struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser returns the context of a tab.
func startBrowser(t *testing.T) context.Context {
	program, err := exec.LookPath("chromium")
	if err != nil {
		testenv.SkipOutsideCI(t, "chromium is not on PATH; run scripts/install-test-dependencies.sh")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserTimeout),
		// The browser's own services must not reach the network.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-proxy-server", true))
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	require.NoError(t, chromedp.Do(ctx))
	return ctx
}

func openPage(ctx context.Context, t *testing.T, handler http.Handler) *page {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	p := &page{t, ctx}
	p.runActions(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(server.URL))
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func evaluateScript[Result any](p *page, expression string) Result {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[Result](expression))
	require.NoError(p.t, err, expression)
	return result
}

func (p *page) getText(selector string) string {
	p.t.Helper()
	return evaluateScript[string](p, fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func (p *page) waitUntil(condition string) {
	p.t.Helper()
	for startTime := time.Now(); !evaluateScript[bool](p, condition); time.Sleep(20 * time.Millisecond) {
		if time.Since(startTime) > browserTimeout {
			p.t.Fatalf("timed out waiting until %s; the page has:\n%s", condition, p.getText("body"))
		}
	}
}

func (p *page) waitForText(selector string, expectedTexts ...string) {
	p.t.Helper()
	for _, expected := range expectedTexts {
		p.waitUntil(fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, expected))
	}
}

// pressTabUntil moves the focus with the keyboard to an element that matches selector.
func (p *page) pressTabUntil(selector string) {
	p.t.Helper()
	for range 30 {
		p.runActions(chromedp.KeyEvent(kb.Tab))
		if evaluateScript[bool](p, fmt.Sprintf("document.activeElement.matches(%q)", selector)) {
			return
		}
	}
	p.t.Fatalf("the Tab key does not reach %s", selector)
}

// newColorCondition returns a script that tests whether a canvas has the CSS colour colorName
// at the given fraction of its time axis.
func newColorCondition(canvasID, colorName string, fraction float64) string {
	return fmt.Sprintf(`(() => {
		const canvas = document.getElementById(%q), axisWidth = 56;
		const color = getComputedStyle(canvas).getPropertyValue("--%s").match(/\w\w/g).map((hex) => parseInt(hex, 16));
		const x = axisWidth + %f * (canvas.width - axisWidth);
		const { data } = canvas.getContext("2d").getImageData(x, 0, 1, canvas.height);
		const isNear = (offset) => color.every((channel, index) => Math.abs(data[offset + index] - channel) < 4);
		return data.some((_, offset) => offset %% 4 === 0 && isNear(offset));
	})()`, canvasID, colorName, fraction)
}

// listOverlappingLabels redraws the canvases and returns the texts that overlap another or an edge.
func (p *page) listOverlappingLabels() []string {
	return evaluateScript[[]string](p, `(() => {
		const labels = [], { prototype } = CanvasRenderingContext2D, { fillText } = prototype;
		prototype.fillText = function (text, x, y) {
			const { actualBoundingBoxLeft, actualBoundingBoxRight } = this.measureText(text);
			const [left, right] = [x - actualBoundingBoxLeft, x + actualBoundingBoxRight];
			labels.push({ canvas: this.canvas, text, y, left, right });
		};
		dispatchEvent(new Event("resize"));
		prototype.fillText = fillText;
		if (labels.length === 0) return ["no label was drawn"];
		const overlaps = (a, b) => a.left < b.right && b.left < a.right && Math.abs(a.y - b.y) < 10;
		return labels.filter((a) => a.left < -1 || a.right > a.canvas.clientWidth + 1 ||
			labels.some((b) => a !== b && a.canvas === b.canvas && overlaps(a, b))).map(({ text }) => text);
	})()`)
}
