package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
)

// A full site has four queued jobs for each node, and its nodes stand in racks of 18 on feeders of 28 racks.
const fullQueued, fullRack, fullFeeder = state.MaxQueued / state.MaxNodes, 18, 28 * 18

// fullState returns the state of a full site. At state.MaxNodes, its queue has room for neither a job nor its
// spec, and the events of changes have filled their part of the log.
func fullState(nodes int) ([]byte, error) {
	g := genesis.Site{At: site.Time(time.Now().UnixNano()), Cap: site.Watts(nodes) * 7000}
	for i := range nodes {
		g.Nodes = append(g.Nodes, state.NodeSpec{
			Name: fmt.Sprint("gpu", i), Feeder: site.FeederID(i / fullFeeder), Hardware: site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600, Idle: 300},
		})
	}
	s, err := genesis.Build(g)
	if err != nil {
		return nil, err
	}
	for i := range fullQueued * nodes {
		spec := state.Spec{User: fmt.Sprint("user-", i%1000), Accelerators: 4, Dir: strings.Repeat("/", state.MaxActiveBytes/state.MaxQueued)}
		result, _ := s.Apply(&state.Command{At: g.At, Submit: &state.Submit{Spec: spec, Key: fmt.Sprintf("%032x", i)}, Roomy: true})
		if result.Refusal != nil {
			return nil, result.Refusal
		}
	}
	for i := range nodes / 7 {
		s.Apply(&state.Command{At: g.At, By: "root", SetCap: &state.SetCap{Watts: g.Cap + site.Watts(i+1), Reason: strings.Repeat("x", state.MaxTextBytes)}})
	}
	return s.Encode(), nil
}

// fullWiring gives each rack two cords, an NVLink domain and a leaf, with names as long as a real site's.
func fullWiring(nodes int) []byte {
	racks, limits := []byte("racks:\n"), []byte("limits:\n")
	for first := 0; first < nodes; first += fullRack {
		name := fmt.Sprintf("hall-%03d-rack-%05d", first/fullFeeder, first/fullRack)
		racks = fmt.Appendf(racks, "  - {name: %s, nodes: 'gpu[%d-%d]', feeder: %d, node_peak: 8kW, hard: 150kW, nvlink: %[1]s, leaf: %[1]s, cords: [%[1]s-a, %[1]s-b]}\n",
			name, first, min(first+fullRack, nodes)-1, first/fullFeeder)
		limits = fmt.Appendf(limits, "  - {name: %s-a, hard: 150kW}\n  - {name: %[1]s-b, hard: 150kW}\n", name)
	}
	return append(limits, racks...)
}

// kill ends a controller, and returns the most memory that it has had, in GB.
func (l *largeSite) kill(id site.ControllerID) float64 {
	cmd := l.controllers[id]
	status := must(must(procfs.NewProc(cmd.Process.Pid)).NewStatus())
	l.must(cmd.Process.Kill())
	_ = cmd.Wait() // which reports the signal
	return float64(status.VmHWM) / 1e9
}

// BenchmarkFullSites has three controllers keep, send, back up and restore states up to the stated limits. Use -benchtime 1x.
func BenchmarkFullSites(b *testing.B) {
	for _, nodes := range []int{2000, 50_000, 125_000, state.MaxNodes} {
		b.Run(fmt.Sprint("nodes=", nodes), func(b *testing.B) {
			l := startSiteOf(b, func() ([]byte, error) { return fullState(nodes) }, 3)
			wiring, backup := filepath.Join(l.dir, "wiring.yaml"), filepath.Join(l.dir, "backup")
			l.must(os.WriteFile(wiring, fullWiring(nodes), 0o600))
			if nodes == state.MaxNodes {
				l.refusesMore()
			}
			l.succeeds("s-wiring", "wiring", "apply", wiring)
			l.succeeds("s-backup", "backup", backup)
			b.ReportMetric(float64(must(os.Stat(backup)).Size())/1e6, "MB-backup")

			leader, _ := l.leader()
			follower := leader%3 + 1
			memory := l.kill(follower)
			l.must(os.RemoveAll(l.data(follower)))
			l.comeUp("s-from-empty", follower)
			memory = max(memory, l.kill(follower))
			l.comeUp("s-restart", follower)

			for id := range l.controllers {
				memory = max(memory, l.kill(id))
				l.must(os.RemoveAll(l.data(id)))
			}
			b.ReportMetric(memory, "GB-memory")
			l.succeeds("s-restore", "controller", "restore", backup, "--wiring", wiring, "--config", l.data(1)+".yaml")
			l.comeUp("s-after-restore", 1, 2, 3)
			l.timed("s-describe", `"user-999"`, 1, "describe", fmt.Sprint(fullQueued*nodes), "-o", "json")
		})
	}
}

// succeeds times a command that must not fail.
func (l *largeSite) succeeds(unit string, args ...string) {
	began := time.Now()
	output, err := l.command(nil, args...).CombinedOutput()
	if err != nil {
		l.Fatalf("splay %v: %v:\n%.1000s", args, err, output)
	}
	l.ReportMetric(time.Since(began).Seconds(), unit)
}

// comeUp times some controllers from their start until all are ready.
func (l *largeSite) comeUp(unit string, ids ...site.ControllerID) {
	began := time.Now()
	for _, id := range ids {
		l.start(id)
	}
	for _, id := range ids {
		l.awaitReady(id)
	}
	l.ReportMetric(time.Since(began).Seconds(), unit)
}

// refusesMore times single calls. The clients would take a full site for a busy one, and ask until their time was up.
func (l *largeSite) refusesMore() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(l.config.CA)
	over := &http.Client{Transport: client.Transport(&tls.Config{RootCAs: roots})}
	for _, call := range []struct{ unit, procedure, body, want string }{
		{"s-refuse-job", pb.SplaySubmitProcedure, `{"spec": {"gpus": 4, "command": ["true"]}}`, "the queue is full"},
		{"s-refuse-node", pb.SplayEnrolProcedure, `{"name": "more", "secret": "` + strings.Repeat("s", 32) + `",
			"hardware": {"gpus": 4, "peak_w": 2000, "floor_w": 600, "idle_w": 300}}`, "already has 250000 nodes"},
	} {
		request := must(http.NewRequestWithContext(l.Context(), http.MethodPost, "https://"+l.config.Controllers[0]+call.procedure, strings.NewReader(call.body)))
		request.Header.Set("Authorization", "Bearer "+l.config.Token)
		request.Header.Set("Content-Type", "application/json")
		began := time.Now()
		response, err := over.Do(request)
		l.must(err)
		text := string(must(io.ReadAll(response.Body)))
		l.must(response.Body.Close())
		if !strings.Contains(text, call.want) {
			l.Fatalf("%s: %s", call.procedure, text)
		}
		l.ReportMetric(time.Since(began).Seconds(), call.unit)
	}
}
