package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"splay/internal/base/auth"
	"splay/internal/base/version"
)

// scrape returns a controller's metrics.
func (sh shell) scrape(address string) []byte {
	token := must(os.ReadFile(filepath.Join(sh.dir, "splay", auth.TokenFile)))
	secure := must(auth.Client(must(os.ReadFile(filepath.Join(sh.dir, "splay", auth.CAFile)))))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
	request := must(http.NewRequestWithContext(sh.Context(), http.MethodGet, "https://"+address+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := web.Do(request)
	if err != nil {
		sh.Fatal(err)
	}
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}

// TestAnOperatorAddsAllocatorsAndARating follows docs/tasks/controllers.md and caps.md on one machine.
func TestAnOperatorAddsAllocatorsAndARating(t *testing.T) {
	sh := newShell(t)
	addresses, flags := sh.prepareControllers()
	sh.run("controller found --swing auto --cap 20kW --surge 1.25x10s" + flags(1))
	startControllers := func() []*daemon {
		return []*daemon{sh.start("controller" + flags(1)), sh.start("controller" + flags(2)), sh.start("controller" + flags(3))}
	}
	controllers := startControllers()
	sh.shows("status", "1.25× for 10s")
	sh.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(sh.run("token create nodes --role enrol")))
	sh.write("agent.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n1, data_dir: n1,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, simulate: true, hardware: {gpus: 4}}`, addresses[0], freePort(t), filepath.Base(filepath.Dir(sh.dir))))
	agent := sh.start("agent --config agent.yaml")
	sh.shows("nodes", version.String())

	sh.write("allocator.yaml", fmt.Sprintf("{credentials: splay, controllers: {2: %q}}", addresses[1]))
	if output, code := sh.try("allocators add 3 127.0.0.1:7620"); code == 0 || !strings.Contains(output, "a controller's") {
		t.Errorf("an allocator with a controller's id: exit code %d\n%s", code, output)
	}
	allocators := map[string]*daemon{}
	for _, id := range []string{"101", "102", "103"} {
		address := fmt.Sprint("127.0.0.1:", freePort(t))
		allocators[id] = sh.start("allocator --config allocator.yaml --id " + id + " --listen " + address)
		if id == "101" {
			sh.eventually("it says what is missing", func() bool { return strings.Contains(allocators[id].output(), "splay allocators add") })
		}
		sh.run("allocators add", id, address)
	}
	// served waits until an allocator other than not has the node, and returns it.
	served := func(not string) (id string) {
		sh.eventually("an allocator serves the node", func() bool {
			output, _ := sh.try("allocators")
			row := regexp.MustCompile(`(?m)^(\d+) +\S+ +up +1 +0 `).FindStringSubmatch(output)
			if row != nil {
				id = row[1]
			}
			return row != nil && id != not
		})
		return id
	}
	first := served("")
	sh.eventually("the leader's metrics have that allocator's time for a request", func() bool {
		counted := regexp.MustCompile(`splay_allocator_request_duration_seconds_bucket\{allocator="` + first + `",le="0.1"\} [1-9]`)
		return slices.ContainsFunc(addresses, func(address string) bool { return counted.Match(sh.scrape(address)) })
	})
	sh.run("submit --gpus 4 --wait -- true")
	_ = allocators[first].end(syscall.SIGKILL)
	second := served(first)
	sh.shows("status", "allocator "+second)
	sh.run("allocators remove", second)
	sh.run("submit --gpus 4 --wait -- true")

	if output := sh.run("cap set 18kW"); !strings.Contains(output, "1.25× for 10s went with the old cap") {
		t.Errorf("a cut with no rating: %s", output)
	}
	sh.run("cap set 18kW --surge 1.1x2m")
	sh.run("swing set 3kW")
	sh.run("swing ballast off")
	if status := sh.run("status"); !strings.Contains(status, "1.1× for 2m0s\n") || !strings.Contains(status, "3 kW a minute") || !strings.Contains(status, "turned off") {
		t.Errorf("the status is:\n%s", status)
	}
	sh.run("swing second 1.5 kW")
	sh.run("swing band 0.1-2 Hz 800 W")
	if swing := sh.run("swing"); !strings.Contains(swing, "1.5 kW") || !strings.Contains(swing, "0.1 to 2 Hz") || !strings.Contains(swing, "800 W") {
		t.Errorf("the swing is:\n%s", swing)
	}
	sh.run("swing band none")
	if swing := sh.run("swing"); strings.Contains(swing, "Hz") || !strings.Contains(swing, "1.5 kW") {
		t.Errorf("with no band the swing is:\n%s", swing)
	}
	sh.run("swing limit 5s 2 kW")
	sh.run("swing limit 20s 0.2-0.5Hz 700W")
	sh.run("swing seal on")
	sh.run("swing limit 5s none")
	if swing := sh.run("swing"); !strings.Contains(swing, "from 0.2 to 0.5 Hz in 20 s of at most 700 W") || strings.Contains(swing, "in 5 s") || !strings.Contains(swing, "feedback") {
		t.Errorf("with a grid's limit and no ballast the swing is:\n%s", swing)
	}
	sh.run("swing limit 20s 0.2-0.5Hz none")
	for _, line := range []string{
		"swing limit 5s 0", "swing limit 7s none", "swing limit 1h 1kW", "swing limit 20s 0.5-0.2Hz 1kW", "swing seal maybe",
		"swing band 0.1-2Hz", "swing band 1Hz 2kW", "swing second 0", "stall --for 0s",
		"cap set 18kW --surge 0.9x10s", "cap set 18kW --surge 1.25", "cap set 18kW --surge 2x0s", "swing set 0", "swing ballast maybe",
	} {
		if output, code := sh.try(line); code != 2 {
			t.Errorf("splay %s: exit code %d\n%s", line, code, output)
		}
	}

	// The allocator that is left follows the site into a restored cluster.
	sh.run("allocators remove", first)
	sh.run("backup saved")
	for i, controller := range controllers {
		controller.stop()
		if err := os.RemoveAll(filepath.Join(sh.dir, fmt.Sprint("c", i+1))); err != nil {
			t.Fatal(err)
		}
	}
	sh.run("controller restore saved" + flags(1))
	controllers = startControllers()
	sh.shows("allocators", " up ")
	sh.shows("nodes", "ready")

	sh.run("nodes revoke n1")
	sh.eventually("both sides say why the node is refused", func() bool {
		const why = "revoked or removed"
		return strings.Contains(agent.output(), why) && slices.ContainsFunc(controllers, func(c *daemon) bool { return strings.Contains(c.output(), why) })
	})
}

func TestAnAllocatorServesARestoredClusterThatLacksTheControllersOfItsFile(t *testing.T) {
	sh := newShell(t)
	addresses, flags := sh.prepareControllers()
	sh.run("controller found --swing auto --cap 20kW" + flags(1))
	controllers := []*daemon{sh.start("controller" + flags(1)), sh.start("controller" + flags(2)), sh.start("controller" + flags(3))}
	address := fmt.Sprint("127.0.0.1:", freePort(t))
	sh.write("allocator.yaml", fmt.Sprintf("{id: 101, listen: %q, credentials: splay, controllers: {1: %q}}", address, addresses[0]))
	sh.start("allocator --config allocator.yaml")
	sh.run("allocators add 101", address)
	sh.matches("allocators", `101 +\S+ +up`)
	sh.run("backup saved")
	for i, controller := range controllers {
		_ = controller.end(syscall.SIGKILL)
		if err := os.RemoveAll(filepath.Join(sh.dir, fmt.Sprint("c", i+1))); err != nil {
			t.Fatal(err)
		}
	}
	sh.write("controller.yaml", fmt.Sprintf("{credentials: splay, peers: {2: %q}}", addresses[1]))
	sh.run("controller restore saved" + flags(2))
	sh.start("controller" + flags(2))
	sh.matches("allocators", `101 +\S+ +up`)
}
