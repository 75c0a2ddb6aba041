package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"splay/internal/base/auth"
)

// A busy machine can only lower the processor time that a controller gets, so it cannot fail this test.
func TestReadersLeaveAControllerWithOneProcessorTimeForItsOwnWork(t *testing.T) {
	sh := newShell(t)
	address := fmt.Sprint("127.0.0.1:", freePort(t))
	sh.run("init splay --controllers " + address)
	sh.write("controller.yaml", fmt.Sprintf("{id: 1, credentials: splay, data_dir: c1, listen: %q, peers: {1: %[1]q}}", address))
	sh.run("controller found --swing auto --cap 20kW --config controller.yaml")
	command := sh.command(context.Background(), "controller --config controller.yaml")
	command.Env = append(command.Env, "GOMAXPROCS=1")
	controller := must(procfs.NewProc(sh.launch(command).cmd.Process.Pid))
	sh.shows("status", "20 kW")
	sh.write("agent.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: splay/operator.token, name: n1, data_dir: n1,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true}`, address, freePort(t), filepath.Base(filepath.Dir(sh.dir))))
	sh.start("agent --config agent.yaml")
	sh.shows("nodes", "ready")
	sh.run("drain n1 --reason idle")
	sh.run("submit --gpus 1 --array 1-1000 -- true")
	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(sh.dir, "splay", auth.TokenFile)))))
	secure := must(auth.Client(must(os.ReadFile(filepath.Join(sh.dir, "splay", auth.CAFile)))))

	for _, flood := range []struct {
		name, method, path, body string
		reconnects               bool
	}{
		{"wide pages", http.MethodPost, "/splay.v1.Splay/ListJobs", `{"page_size": 1000}`, false},
		{"scrapes", http.MethodGet, "/metrics", "", false},
		{"handshakes", http.MethodGet, "/healthz", "", true},
	} {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: flood.reconnects, MaxIdleConnsPerHost: 100}}
		ctx, stop := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		var answered atomic.Int64
		for range 100 {
			readers.Go(func() {
				for ctx.Err() == nil {
					request := must(http.NewRequestWithContext(ctx, flood.method, "https://"+address+flood.path, strings.NewReader(flood.body)))
					request.Header.Set("Authorization", "Bearer "+token)
					request.Header.Set("Content-Type", "application/json")
					if succeeds(web, request) {
						answered.Add(1)
					}
				}
			})
		}
		sh.eventually(flood.name+" are answered", func() bool { return answered.Load() > 0 })
		before, began := must(controller.Stat()).CPUTime(), time.Now()
		sh.run("cap set 21kW")
		time.Sleep(1500 * time.Millisecond)
		used := (must(controller.Stat()).CPUTime() - before) / time.Since(began).Seconds()
		stop()
		readers.Wait()
		web.CloseIdleConnections()
		t.Logf("%s: %d answers, on %.2f of a processor", flood.name, answered.Load(), used)
		if used > 0.9 {
			t.Errorf("%s took %.2f of the controller's one processor", flood.name, used)
		}
	}
}

func succeeds(web *http.Client, request *http.Request) bool {
	response, err := web.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
