package dashboard_test

import (
	"cmp"
	"context"
	"os"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

// chromium is a tab that is driven by the DevTools protocol.
type chromium struct{ tab context.Context }

func startChromium(t testing.TB) chromium {
	t.Helper()
	path := findBrowser(t, "chromium", "chromium-browser", "google-chrome")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(desktopWidth, desktopHeight),
		chromedp.DisableGPU, chromedp.IgnoreCertErrors, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // it will not start as root otherwise
	ctx, stopBrowser := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, drained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(drained)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("the console says: %s", message)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); stopBrowser(); <-drained })
	return chromium{ctx}
}

// run performs an action in the tab, and gives up when ctx ends.
func run[T any](ctx context.Context, c chromium, action chromedp.Action[T]) (T, error) {
	bounded, cancel := context.WithCancel(c.tab)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return chromedp.Run(bounded, action)
}

func (c chromium) navigate(ctx context.Context, url string) error {
	_, err := run(ctx, c, chromedp.Navigate(url))
	return err
}

func (c chromium) evaluate(ctx context.Context, expression string) (string, error) {
	return run(ctx, c, chromedp.Evaluate[string](expression))
}

func (c chromium) typeKeys(ctx context.Context, keys string) error {
	_, err := run(ctx, c, chromedp.KeyEvent(keys))
	return err
}

func (c chromium) drag(ctx context.Context, fromX, toX, y int) error {
	mouse := func(kind input.DispatchMouseEventType, x int) error {
		_, err := run(ctx, c, chromedp.MouseEvent(kind, float64(x), float64(y), chromedp.ButtonLeft, chromedp.ClickCount(1)))
		return err
	}
	return cmp.Or(mouse("mousePressed", fromX), mouse("mouseMoved", toX), mouse("mouseReleased", toX))
}

func (c chromium) resize(ctx context.Context, width, height int) error {
	_, err := run(ctx, c, chromedp.EmulateViewport(int64(width), int64(height)))
	return err
}

func (c chromium) another(ctx context.Context) (driver, error) {
	tab, _ := chromedp.NewContext(c.tab) // it closes with the first
	_, err := chromedp.Run(tab, chromedp.Navigate("about:blank"))
	return chromium{tab}, cmp.Or(err, ctx.Err())
}
