package dashboard_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// firefox is a tab that is driven by WebDriver BiDi, which Firefox speaks with no driver program.
type firefox struct {
	*session
	id string
}

// session makes one call at a time, and reads events while it waits for the answer.
type session struct {
	t     testing.TB
	conn  *websocket.Conn
	calls int
}

type object = map[string]any

func startFirefox(t testing.TB) driver {
	t.Helper()
	profile := t.TempDir()
	browser := exec.Command(findBrowser(t, "firefox-esr", "firefox"), "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	browser.Env, browser.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	if err := browser.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = syscall.Kill(-browser.Process.Pid, syscall.SIGKILL), browser.Wait() })

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var server struct {
		Port int `json:"ws_port"`
	}
	for ; server.Port == 0 && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		text, _ := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json")) // it appears once Firefox listens
		_ = json.Unmarshal(text, &server)
	}
	conn, _, err := websocket.Dial(ctx, fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port), nil) //nolint:bodyclose // Dial closes it
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.CloseNow() })
	conn.SetReadLimit(-1)
	s := &session{t: t, conn: conn}
	err = cmp.Or(
		s.call(ctx, "session.new", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true}}}, nil),
		s.call(ctx, "session.subscribe", object{"events": []string{"log.entryAdded"}}, nil),
		s.call(ctx, "script.addPreloadScript", object{"functionDeclaration": reportBreaches, "sandbox": "breaches"}, nil))
	first, tabErr := s.another(ctx)
	if err = cmp.Or(err, tabErr); err != nil {
		t.Fatal(err)
	}
	return first
}

// reportBreaches logs the breaches of a page's policy, for which BiDi has no event. Firefox 140 runs it only in a sandbox.
const reportBreaches = `() => addEventListener("securitypolicyviolation", (e) => console.error("breach of", e.violatedDirective))`

func (s *session) call(ctx context.Context, method string, params object, result any) error {
	s.calls++
	err := wsjson.Write(ctx, s.conn, object{"id": s.calls, "method": method, "params": params})
	for err == nil {
		var message struct {
			ID             int
			Error, Message string
			Result         json.RawMessage
			Params         struct{ Level, Text string }
		}
		switch err = wsjson.Read(ctx, s.conn, &message); {
		case message.Params.Level == "error":
			s.t.Errorf("the console says: %s", message.Params.Text)
		case message.ID != s.calls:
		case message.Error != "":
			return fmt.Errorf("%s: %s: %s", method, message.Error, message.Message)
		case result == nil:
			return nil
		default:
			return json.Unmarshal(message.Result, result)
		}
	}
	return err
}

func (s *session) another(ctx context.Context) (driver, error) {
	var created struct{ Context string }
	if err := s.call(ctx, "browsingContext.create", object{"type": "tab"}, &created); err != nil {
		return nil, err
	}
	f := firefox{s, created.Context}
	return f, f.resize(ctx, desktopWidth, desktopHeight)
}

func (f firefox) navigate(ctx context.Context, url string) error {
	return f.call(ctx, "browsingContext.navigate", object{"context": f.id, "url": url, "wait": "complete"}, nil)
}

func (f firefox) evaluate(ctx context.Context, expression string) (string, error) {
	var answer struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	err := f.call(ctx, "script.evaluate", object{"expression": expression, "target": object{"context": f.id}, "awaitPromise": false}, &answer)
	if answer.ExceptionDetails != nil {
		return "", fmt.Errorf("%s: %s", expression, answer.ExceptionDetails.Text)
	}
	return answer.Result.Value, err
}

func (f firefox) typeKeys(ctx context.Context, keys string) error {
	named := map[string]string{"\t": "\uE004", enter: "\uE007", kb.ArrowLeft: "\uE012", kb.ArrowRight: "\uE014"} // WebDriver's codes
	actions := []object{}
	for _, r := range keys {
		key := cmp.Or(named[string(r)], string(r))
		actions = append(actions, object{"type": "keyDown", "value": key}, object{"type": "keyUp", "value": key})
	}
	return f.call(ctx, "input.performActions", object{"context": f.id, "actions": []object{{"type": "key", "id": "keyboard", "actions": actions}}}, nil)
}

func (f firefox) drag(ctx context.Context, fromX, toX, y int) error {
	actions := []object{
		{"type": "pointerMove", "x": fromX, "y": y},
		{"type": "pointerDown", "button": 0},
		{"type": "pointerMove", "x": toX, "y": y},
		{"type": "pointerUp", "button": 0},
	}
	return f.call(ctx, "input.performActions", object{"context": f.id, "actions": []object{{"type": "pointer", "id": "mouse", "actions": actions}}}, nil)
}

func (f firefox) resize(ctx context.Context, width, height int) error {
	return f.call(ctx, "browsingContext.setViewport", object{"context": f.id, "viewport": object{"width": width, "height": height}}, nil)
}
