package history

import (
	"context"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

var screenshot = flag.String("screenshot", "", "write pictures of the report's page to files that begin so")

// tab is one of Chromium's.
type tab struct {
	*testing.T
	ctx context.Context
}

func do[T any](b tab, action chromedp.Action[T]) T {
	b.Helper()
	result, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.Fatal(err)
	}
	return result
}

func (b tab) holds(what, expression string) {
	b.Helper()
	for began := time.Now(); !do(b, chromedp.Evaluate[bool](expression)); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			b.Fatal("it is not so that", what)
		}
	}
}

func (b tab) show(name string, width, height int64) {
	do(b, chromedp.EmulateViewport(width, height))
	b.holds("the page fits a "+name, `document.documentElement.scrollWidth <= innerWidth`)
	if *screenshot != "" {
		must(0, os.WriteFile(*screenshot+name+".png", do(b, chromedp.FullScreenshot(100)), 0o600))
	}
}

func open(t *testing.T, page string) tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("it needs chromium")
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) }))
	t.Cleanup(server.Close)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser() })
	b := tab{t, ctx}
	do(b, chromedp.Navigate(server.URL))
	return b
}

func TestThePageInABrowser(t *testing.T) {
	r := newRig(t)
	eventful(r)
	b := open(t, must(r.reader().HTML(r.report())))
	b.show("desktop", 1280, 800)
	b.holds("it needs nothing else", `!document.querySelector('script, link, [src]') && document.compatMode == 'CSS1Compat'`)
	b.holds("a reason stays text", `curtailments.textContent.includes('<script>')`)
	b.holds("it names the excursion", `/the site's draw\s*1\.1\d* MW\s*1 MW/.test(excursions.textContent)`)
	// The draw is over the cap at 31 s of 125, and there is a gap at 52 s.
	b.holds("the plot has the excursion above the cap, and nothing in the gap", `(() => {
		const path = name => document.querySelector('[data-series=site] .' + name)
		const heights = (name, x) => [...Array(200).keys()].filter(y => path(name).isPointInFill(new DOMPoint(x, y)))
		return heights('over', 248).length > 0 && heights('range', 248)[0] < path('limit').getBBox().y &&
			heights('gap', 416).length > 0 && heights('range', 416).length == 0
	})()`)

	b.show("phone", 360, 740)
	b.holds("a plot is wide enough to read", `document.querySelector('figure svg').getBoundingClientRect().width > 220`)
	do(b, chromedp.KeyEvent("\t\r"))
	b.holds("the first link leads to the limits", `location.hash == '#limits'`)
	do(b, chromedp.KeyEvent("\t"+kb.ArrowRight))
	b.holds("the keys move their table", `limits.contains(document.activeElement) && document.activeElement.scrollLeft > 0`)
	do(b, chromedp.KeyEvent("\t\r"))
	b.holds("the keys show the rest", `limits.querySelector('details').open && limits.innerText.includes('limit pdu0')`)
}
