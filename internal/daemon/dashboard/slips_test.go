package dashboard_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/wait"
	"splay/internal/lab/apitest"
)

func TestAForbiddenPageSignsNobodyOut(t *testing.T) {
	t.Parallel()
	p, site := newTab(t), apitest.Start(t)
	must(site.Client(auth.Founder).SetPrivacy(t.Context(), &pb.SetPrivacyRequest{Private: true}))
	p.open(openGateway(t, site.Client(auth.NewClaims(auth.User, "ada"))).Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
	p.see("#notice", "Cannot show this")
	p.goTo("#/")
	p.see("#tiles", "")
}

// manageJob opens the page of job 1 for somebody who may manage it.
func manageJob(t *testing.T, p *tab) {
	cluster := &withNodes{SplayClient: apitest.Start(t).Client(auth.Founder)}
	cluster.output.Store(new("step 1\n"))
	gateway := openGateway(t, cluster)
	gateway.LetManage(cluster)
	p.open(gateway.Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
}

func TestAHeldKeyCancelsNoJob(t *testing.T) {
	t.Parallel()
	browser := startChromium(t) // only its protocol can say that a key repeats
	p := &tab{t, browser}
	manageJob(t, p)
	p.see("#cancel-job", "Cancel job")
	value[int](p, `(window.presses = 0, document.querySelector("#cancel-job").addEventListener("click", () => window.presses++), 0)`)
	p.press("#cancel-job", enter)
	p.do(func(ctx context.Context) error {
		_, err := run(ctx, browser, chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
			repeat := input.DispatchKeyEventParams{Type: input.DispatchKeyEventTypeKeyDown, Key: "Enter", Text: "\r", WindowsVirtualKeyCode: 13, AutoRepeat: new(true)}
			_, err := cdp.Call(ctx, target, input.DispatchKeyEvent, repeat)
			return err
		}))
		return err
	})
	if presses := value[int](p, "window.presses"); presses != 1 {
		t.Errorf("the button was pressed %d times", presses)
	}
}

func TestTheOutputSaysWhoseItIs(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	manageJob(t, p)
	p.press("#output-rank", "9")
	p.see("#output-panel h2", "rank 0, attempt 1")
	p.onPhone()
	p.see(`#ranks td.labelled[data-heading="Limit"]`, "900 W")
	p.fitsPhone()
}

// withSilentNode answers for output only after longer than the gateway gives any other call.
type withSilentNode struct{ pb.SplayClient }

func (withSilentNode) ReadLogs(ctx context.Context, _ *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	if !wait.For(ctx, 3*time.Second) {
		return nil, ctx.Err()
	}
	return nil, &client.Error{Code: connect.CodeUnavailable, Message: "node-0 is silent"}
}

func TestTheOutputNamesItsSilentNode(t *testing.T) {
	t.Parallel()
	p, cluster := newTab(t), withSilentNode{apitest.Start(t).Client(auth.Founder)}
	gateway := openGateway(t, cluster)
	gateway.LetManage(cluster)
	p.open(gateway.Link)
	p.see("#link", "live")
	p.goTo("#/job/1")
	p.see("#output-note", "node-0 is silent")
}
