package dashboard_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/daemon/dashboard"
)

var inFirefox = flag.Bool("firefox", false, "run the page's tests in Firefox, not in Chromium")

// driver is one tab of a headless browser, which accepts any certificate as if the cluster's CA were
// trusted. An exception on its page, or a breach of the page's policy, fails the test.
type driver interface {
	navigate(ctx context.Context, url string) error
	// evaluate returns the value of an expression that yields a string.
	evaluate(ctx context.Context, expression string) (string, error)
	typeKeys(ctx context.Context, keys string) error
	// drag presses the mouse at one point of the window, and releases it at another of the same height.
	drag(ctx context.Context, fromX, toX, y int) error
	resize(ctx context.Context, width, height int) error
	// another opens another tab of the same browser.
	another(ctx context.Context) (driver, error)
}

const desktopWidth, desktopHeight = 1600, 1000

// tab is a page in a headless browser.
type tab struct {
	t testing.TB
	driver
}

func findBrowser(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skipf("no browser is on PATH: install %s to test the dashboard", names[0])
	return ""
}

// newTab starts a browser.
func newTab(t testing.TB) *tab {
	t.Helper()
	if *inFirefox {
		return &tab{t, startFirefox(t)}
	}
	return &tab{t, startChromium(t)}
}

func openGateway(t testing.TB, cluster pb.SplayClient) *dashboard.Gateway {
	t.Helper()
	gateway, err := dashboard.Open(cluster, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Close() })
	return gateway
}

// do takes a step that must succeed within a minute.
func (p *tab) do(step func(context.Context) error) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	if err := step(ctx); err != nil {
		p.t.Fatal(err)
	}
}

func (p *tab) open(url string) {
	p.t.Helper()
	p.do(func(ctx context.Context) error { return p.navigate(ctx, url) })
}

func (p *tab) keys(keys string) {
	p.t.Helper()
	p.do(func(ctx context.Context) error { return p.typeKeys(ctx, keys) })
}

// value returns that of a JavaScript expression.
func value[T any](p *tab, expression string) (result T) {
	p.t.Helper()
	p.do(func(ctx context.Context) error {
		text, err := p.evaluate(ctx, "JSON.stringify(("+expression+"))")
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(text), &result)
	})
	return result
}

// await waits for a JavaScript expression to be true.
func (p *tab) await(expression string) {
	p.t.Helper()
	p.awaitWithin(30*time.Second, expression)
}

// awaitWithin is await for what takes a simulated site many seconds.
func (p *tab) awaitWithin(patience time.Duration, expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if holds, _ := p.evaluate(p.t.Context(), "String(Boolean("+expression+"))"); holds == "true" {
			return
		}
	}
	p.t.Fatalf("never true: %s\nThe page says:\n%s", expression, value[string](p, "document.body.innerText"))
}

// see waits for a visible element that matches selector and holds text.
func (p *tab) see(selector, text string) {
	p.t.Helper()
	p.await(fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.checkVisibility() && e.textContent.includes(%q))", selector, text))
}

// count waits for selector to match n visible elements.
func (p *tab) count(selector string, n int) {
	p.t.Helper()
	p.await(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).length === %d", selector, n))
}

func (p *tab) goTo(hash string) {
	p.t.Helper()
	value[string](p, "location.hash = "+strconv.Quote(hash))
}

// press reaches an element with the Tab key alone, and types keys there.
func (p *tab) press(selector, keys string) {
	p.t.Helper()
	p.see(selector, "")
	for range 200 {
		if value[bool](p, fmt.Sprintf("document.activeElement.matches(%q)", selector)) {
			p.keys(keys)
			return
		}
		p.keys("\t")
	}
	p.t.Fatalf("Tab never reaches %s", selector)
}
