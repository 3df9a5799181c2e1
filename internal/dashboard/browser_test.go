package dashboard

import (
	"context"
	"errors"
	"html"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

// renderPage lets the dashboard run in Chromium for 2 s of the browser's virtual
// time, and returns the document and the path of a screenshot.
func renderPage(t *testing.T, controller Controller) (document, screenshotPath string) {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH; run scripts/install-test-dependencies.sh")
	}
	mux := newMux(controller)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Virtual time skips the page's delay between polls, so the server waits.
		if strings.HasSuffix(request.URL.Path, "/snapshot") {
			time.Sleep(minPollInterval)
		}
		mux.ServeHTTP(writer, request)
	}))
	defer server.Close()
	// Chromium's child processes may still write here after it has exited.
	profileDirectory, err := os.MkdirTemp("", "hotsplit-chromium")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(profileDirectory)

	screenshotPath = filepath.Join(t.TempDir(), "dashboard.png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + profileDirectory,
		"--window-size=1440,900", "--virtual-time-budget=2000", "--dump-dom", "--screenshot=" + screenshotPath,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, program, append(arguments, server.URL)...)
	var standardError strings.Builder
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, standardError.String())
	}
	return string(output), screenshotPath
}

func checkText(t *testing.T, document string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(html.UnescapeString(document), expected) {
			t.Errorf("document lacks %q:\n%s", expected, document)
		}
	}
}

func TestBrowserShowsASale(t *testing.T) {
	document, screenshotPath := renderPage(t, newFakeController(300, 2000))
	checkText(t, document, "seller = "+markupText+"</b> has 35% of the load. It is split into 16 partitions on 12 stores.",
		"300/300", "6,400", "write 7.5 ms", "move "+markupText, "25%", "split "+markupText, `<p id="alert" role="alert" hidden="">`)
	if strings.Contains(document, "<img") {
		t.Errorf("a string from the cluster became an element:\n%s", document)
	}

	file, err := os.Open(screenshotPath)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	screenshot, err := png.Decode(file)
	if err != nil {
		t.Fatal(err)
	}
	// The seller's strip is orange. Left of the side panels, little else is.
	orangeRowCount := 0
	for y := range screenshot.Bounds().Dy() {
		for x := 200; x < 980; x++ {
			if red, green, blue, _ := screenshot.At(x, y).RGBA(); red>>8 == 255 && green>>8 == 148 && blue>>8 == 71 {
				orangeRowCount++
				break
			}
		}
	}
	if orangeRowCount < 100 {
		t.Errorf("%d rows of the screenshot are orange, expected a magnified strip", orangeRowCount)
	}
}

func TestBrowserShowsAnEmptyCluster(t *testing.T) {
	document, _ := renderPage(t, &fakeController{clusterState: clusterState{status: &protocol.ClusterStatus{}}})
	checkText(t, document, "No tables yet.", "Nothing has happened yet.", `<p id="alert" role="alert" hidden="">`)
}

func TestBrowserShowsAnUnreachableController(t *testing.T) {
	document, _ := renderPage(t, &fakeController{err: errors.New("no leader")})
	checkText(t, document, "Not updating: cannot read the controller: no leader")
}
