package e2e

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/lab/freeze"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

var hitless = flag.Bool("hitless", false, "run the test that needs a machine with cores to spare; .ci/run sets it")

// lapses lists, by the plant's meter, when each lease ran out before it was renewed.
type lapses struct {
	mu sync.Mutex
	at []time.Duration
}

func (*lapses) Flow(*plant.Flow)      {}
func (*lapses) List([]byte)           {}
func (*lapses) Floor(liveplant.Floor) {}

func (l *lapses) Step(step record.Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at = append(l.at, slices.Repeat([]time.Duration{step.At}, max(step.Lapsed, 0))...)
}

// take returns the lapses since it was last called.
func (l *lapses) take() (at []time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, l.at = l.at, nil
	return at
}

func TestOperationsCostNoLease(t *testing.T) {
	if !*hitless {
		t.Skip("needs -hitless")
	}
	sh := newShell(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Parse([]byte(`{"duration_s": 3600, "site": {"cap_w": 600000, "nodes": 50, "accelerators_per_node": 8, "feeders": 4},
		"jobs": [{"name": "load", "count": 100, "accelerators": 4}]}`))
	must(err)
	freezes := freeze.Watch(t.Context())
	meter, keys := new(lapses), filepath.Join(sh.dir, "splay")
	bed, err := testbed.Start(t.Context(), testbed.Config{Scenario: s, Dir: sh.dir, Credentials: keys, Meter: meter})
	must(err)
	defer func() { must(bed.Close()) }()
	tellClients := func() {
		profile := client.Profile{CAFile: auth.CAFile, TokenFile: auth.TokenFile}
		for _, address := range bed.Addresses() {
			profile.Controllers = append(profile.Controllers, address)
		}
		must(profile.Write(filepath.Join(keys, client.ProfileFile)))
	}
	// step does an operation, gives its effects time to show, and returns the lapses.
	step := func(what string, do func()) []time.Duration {
		t.Helper()
		tellClients()
		meter.take()
		began := time.Now()
		do()
		took := time.Since(began)
		time.Sleep(3 * time.Second)
		renewals := bed.Quality().Renewals
		time.Sleep(time.Second)
		if renewals = bed.Quality().Renewals - renewals; renewals < 8*s.Site.Nodes {
			t.Errorf("after %s: only %d renewals a second", what, renewals)
		}
		lapsed := meter.take()
		t.Logf("%-34s %5d ms, %d leases lapsed", what, took.Milliseconds(), len(lapsed))
		return lapsed
	}
	// harmless requires that an operation costs no lease, but for one that the whole machine stood still in.
	harmless := func(what string, do func()) {
		t.Helper()
		zero := clock.Now().Add(-bed.Now())
		if slices.ContainsFunc(step(what, do), func(at time.Duration) bool { return !freezes.SoFar().Explain(zero.Add(at)) }) {
			t.Errorf("%s cost a lease", what)
		}
	}
	join := func(id site.ControllerID, command string) func() {
		return func() {
			address, err := bed.Seat(id)
			must(err)
			must(bed.Start(testbed.ControllerName(id)))
			sh.run(command, fmt.Sprint(id), address)
			must(bed.AwaitReady(t.Context(), id))
		}
	}
	retire := func(id site.ControllerID) {
		must(bed.Signal(syscall.SIGTERM, testbed.ControllerName(id)))
		bed.Unseat(id)
	}

	time.Sleep(30 * time.Second) // power returns on a ramp
	harmless("rolling restart", func() {
		for id := range bed.Addresses() {
			must(bed.Signal(syscall.SIGTERM, testbed.ControllerName(id)))
			must(bed.Start(testbed.ControllerName(id)))
			must(bed.AwaitReady(t.Context(), id))
			sh.eventually("all vote again", func() bool { return !strings.Contains(sh.run("controllers"), "learner") })
		}
	})
	harmless("step down", func() { sh.run("controllers step-down") })
	harmless("add a controller", join(4, "controllers add"))
	harmless("remove the leader", func() {
		leader := bed.Leader()
		sh.run("controllers remove", fmt.Sprint(leader))
		retire(leader)
	})
	harmless("replace a dead controller", func() {
		dead := bed.Leader()
		must(bed.Signal(syscall.SIGKILL, testbed.ControllerName(dead)))
		bed.Unseat(dead)
		join(5, fmt.Sprint("controllers replace ", dead))()
	})
	for id := range site.ControllerID(4) {
		if old := id + 1; bed.Addresses()[old] != "" {
			harmless("replace a live controller", func() {
				join(old+10, fmt.Sprint("controllers replace ", old))()
				retire(old)
			})
		}
	}
	harmless("drain a node", func() { sh.run("drain node-1 --reason test") })
	harmless("back up", func() { sh.run("backup saved") })

	// No lease can outlast every controller. This step shows too that the meter can see a lapse.
	if lapsed := step("lose every controller, and restore", func() {
		var ids []site.ControllerID
		for id := range bed.Addresses() {
			ids = append(ids, id)
			must(bed.Signal(syscall.SIGKILL, testbed.ControllerName(id)))
			must(bed.Wipe(testbed.ControllerName(id)))
		}
		peers := "credentials: splay\npeers:\n"
		for id, address := range bed.Addresses() {
			peers += fmt.Sprintf("  %d: %s\n", id, address)
		}
		sh.write("controller.yaml", peers)
		sh.run(fmt.Sprintf("controller restore saved --config controller.yaml --id %d --data-dir %s", ids[0], testbed.ControllerName(ids[0])))
		time.Sleep(time.Second)
		for _, id := range ids {
			must(bed.Start(testbed.ControllerName(id)))
		}
		must(bed.AwaitReady(t.Context(), ids...))
		sh.run("cap confirm 600kW --force --nodes none") // these agents only take leases, and never report through the API
		sh.run("release")
	}); len(lapsed) < s.Site.Nodes {
		t.Errorf("the meter saw only %d lapses", len(lapsed))
	}
	sh.shows("status", "100 running")
}
