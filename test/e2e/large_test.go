package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/controllerd"
	"splay/internal/lab/testbed"
)

// The large site's jobs have their ids in this order.
const largeNodes, largeRunning, largeEnded, largeQueued = 125_000, 75_000, 100_000, 250_000

var largeState = sync.OnceValues(func() ([]byte, error) {
	g := genesis.Site{At: site.Time(time.Now().UnixNano()), Cap: largeNodes * 12_000}
	for i := range largeNodes {
		g.Nodes = append(g.Nodes, state.NodeSpec{
			Name: fmt.Sprint("n", i+1), Feeder: site.FeederID(i * 128 / largeNodes), Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300},
		})
	}
	spec := func(i int) state.Spec {
		return state.Spec{User: fmt.Sprint("user-", i%1000), Accelerators: []int{8, 16, 16}[i%3], Command: []string{"python", "train.py"}}
	}
	for i := range largeRunning {
		g.Jobs = append(g.Jobs, spec(i))
	}
	s, err := genesis.Build(g)
	if err != nil {
		return nil, err
	}
	for i := range largeEnded + largeQueued {
		result, _ := s.Apply(&state.Command{At: g.At, Submit: &state.Submit{Spec: spec(i)}})
		if result.Refusal != nil {
			return nil, result.Refusal
		}
		if i < largeEnded {
			s.Apply(&state.Command{At: g.At, Cancel: &state.Cancel{Job: result.Job}})
		}
	}
	return s.Encode(), nil
})

// largeSite is the controllers of a site of 125,000 nodes, each a process of its own. No agent runs.
type largeSite struct {
	*testing.B
	dir         string
	config      client.Config
	controllers map[site.ControllerID]*exec.Cmd
}

func (l *largeSite) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// startLargeSite starts each controller through a command such as taskset, if one is given.
func startLargeSite(b *testing.B, controllers site.ControllerID, through ...string) *largeSite {
	return startSiteOf(b, largeState, controllers, through...)
}

func startSiteOf(b *testing.B, build func() ([]byte, error), controllers site.ControllerID, through ...string) *largeSite {
	l := &largeSite{B: b, dir: b.TempDir(), controllers: map[site.ControllerID]*exec.Cmd{}}
	first, err := build()
	l.must(err)
	cluster, err := auth.LoadOrCreate(l.dir)
	l.must(err)
	l.config = client.Config{CA: cluster.CA(), Token: cluster.Sign(auth.Founder), Timeout: patience}
	peers, listed := map[site.ControllerID]string{}, ""
	for id := range controllers {
		var port int
		l.must(new(testbed.Machine).Ports(true, &port))
		peers[id+1] = fmt.Sprint("127.0.0.1:", port)
		l.config.Controllers, listed = append(l.config.Controllers, peers[id+1]), listed+fmt.Sprintf("%d: %q, ", id+1, peers[id+1])
	}
	profile := client.Profile{Controllers: l.config.Controllers, CAFile: auth.CAFile, TokenFile: auth.TokenFile}
	l.must(profile.Write(filepath.Join(l.dir, client.ProfileFile)))
	founding := controllerd.NewFounding(first)
	for id, address := range peers {
		data := l.data(id)
		l.must(controllerd.Found(&controllerd.Config{ID: id, Peers: peers, DataDir: data}, founding))
		l.must(os.WriteFile(data+".yaml", fmt.Appendf(nil, "{id: %d, peers: {%s}, listen: %q, data_dir: %q, credentials: %q}", id, listed, address, data, l.dir), 0o600))
		l.start(id, through...)
	}
	for id := range peers {
		l.awaitReady(id)
	}
	time.Sleep(5 * time.Second)
	b.ReportMetric(0, "ns/op")
	return l
}

func (l *largeSite) data(id site.ControllerID) string { return filepath.Join(l.dir, fmt.Sprint(id)) }

func (l *largeSite) start(id site.ControllerID, through ...string) {
	log, err := os.Create(l.data(id) + ".log")
	l.must(err)
	cmd := l.command(through, "controller", "--config", l.data(id)+".yaml")
	cmd.Stderr, l.controllers[id] = log, cmd
	l.must(cmd.Start())
	l.Cleanup(func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), log.Close() })
}

func (l *largeSite) awaitReady(id site.ControllerID) {
	for deadline := time.Now().Add(3 * patience); !strings.Contains(l.log(id), "ready=true"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.Fatalf("controller %d is not ready:\n%s", id, l.log(id))
		}
	}
}

func (l *largeSite) command(through []string, args ...string) *exec.Cmd {
	program, err := os.Executable()
	l.must(err)
	line := slices.Concat(through, []string{program}, args)
	cmd := exec.CommandContext(l.Context(), line[0], line[1:]...)
	cmd.Env = append(os.Environ(), "SPLAY_CONFIG="+filepath.Join(l.dir, client.ProfileFile))
	return cmd
}

func (l *largeSite) log(id site.ControllerID) string {
	text, _ := os.ReadFile(filepath.Join(l.dir, fmt.Sprint(id, ".log")))
	return string(text)
}

var standing = regexp.MustCompile(`leader=([1-9]\d*) term=(\d+)`)

// leader returns the latest that any controller has logged.
func (l *largeSite) leader() (leader site.ControllerID, term int) {
	for id := range l.controllers {
		for _, match := range standing.FindAllStringSubmatch(l.log(id), -1) {
			who, _ := strconv.Atoi(match[1])
			if in, _ := strconv.Atoi(match[2]); in > term {
				leader, term = site.ControllerID(who), in
			}
		}
	}
	return leader, term
}

func (l *largeSite) client(config client.Config) *client.Client {
	c, err := client.New(config)
	l.must(err)
	l.Cleanup(c.Close)
	return c
}

// BenchmarkLargeSiteOnTwoCores counts the elections in the 20 s after the leader is killed, with five controllers on
// the first two cores and jobs being submitted. Other programs may crowd those cores, as serving leases would.
// Like the other benchmarks here, run it with -benchtime 1x.
func BenchmarkLargeSiteOnTwoCores(b *testing.B) {
	for _, rivals := range []int{0, 12} {
		b.Run(fmt.Sprint("rivals=", rivals), func(b *testing.B) { countElections(b, rivals) })
	}
}

func countElections(b *testing.B, rivals int) {
	l := startLargeSite(b, 5, "taskset", "-c", "0,1")
	load := startLoad(b, l.client(l.config))
	defer load.stop()
	time.Sleep(failoverSteady)
	leader, first := l.leader()
	for range rivals {
		rival := exec.CommandContext(b.Context(), "taskset", "-c", "0,1", "sh", "-c", "while :; do :; done")
		l.must(rival.Start())
		b.Cleanup(func() { _ = rival.Wait() })
	}
	lost := time.Now()
	l.must(l.controllers[leader].Process.Signal(syscall.SIGKILL))
	time.Sleep(20 * time.Second)
	ended := time.Now()
	load.stop()
	_, last := l.leader()
	b.ReportMetric(float64(first), "term-before")
	b.ReportMetric(float64(last-first), "elections")
	b.ReportMetric(load.longestGap(lost, ended).Seconds(), "s-gap")
	b.ReportMetric(load.perSecond(lost, ended), "jobs/s")
}

// timed times a command, which must print some text so many times.
func (l *largeSite) timed(unit, each string, want int, args ...string) {
	began := time.Now()
	output, _ := l.command(nil, args...).CombinedOutput()
	if got := strings.Count(string(output), each); got != want {
		l.Fatalf("splay %v printed %q %d times, want %d:\n%.1000s", args, each, got, want, output)
	}
	l.ReportMetric(time.Since(began).Seconds(), unit)
}

func BenchmarkLargeSiteWaitForEndedJobs(b *testing.B) {
	startLargeSite(b, 3).timed("s-wait", "cancelled (", largeEnded, "wait", fmt.Sprintf("%d-%d", largeRunning+1, largeRunning+largeEnded))
}

func BenchmarkLargeSiteListNodes(b *testing.B) {
	startLargeSite(b, 3).timed("s-nodes", " down ", largeNodes, "nodes", "--limit", "0")
}

// BenchmarkLargeSiteWaiters measures the leader's processor time, before and while 5,000 callers wait on it.
func BenchmarkLargeSiteWaiters(b *testing.B) {
	l := startLargeSite(b, 3)
	leader, _ := l.leader()
	cores := func(span time.Duration) float64 {
		used := func() float64 {
			process, err := procfs.NewProc(l.controllers[leader].Process.Pid)
			l.must(err)
			stat, err := process.Stat()
			l.must(err)
			return stat.CPUTime()
		}
		before := used()
		time.Sleep(span)
		return (used() - before) / span.Seconds()
	}
	b.ReportMetric(cores(10*time.Second), "cores-idle")
	config := l.config
	config.Controllers, config.Timeout = config.Controllers[leader-1:leader], client.DefaultTimeout
	c := l.client(config)
	ctx, cancel := context.WithCancel(b.Context())
	var waiters sync.WaitGroup
	for id := range uint64(5000) {
		waiters.Go(func() {
			if job, err := c.Wait(ctx, id+1); ctx.Err() == nil {
				b.Errorf("a wait for a running job returned %v, %v", job, err)
			}
		})
		time.Sleep(time.Millisecond)
	}
	// The waiters cost more on a busy site, whose state is new each time that they look.
	waiters.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = c.Submit(ctx, &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 8, Command: []string{"true"}}})
		}
	})
	b.ReportMetric(cores(time.Minute), "cores-5000-waiters") // in which each calls again
	cancel()
	waiters.Wait()
}
