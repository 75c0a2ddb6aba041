// Overload measures a live lease plane that is short of processor. Three controllers share the
// first core that it may use, and it takes a part of that core from them at real-time priority.
// It finds the least part on which they need no pace, which is their capacity. At 90% of that it
// pauses and then starves them, and then it loads them to 150%.
//
// It needs root, six idle cores, and no other UDP traffic in its network namespace.
//
//	go run ./tools/overload SPLAY
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

var (
	nodes = flag.Int("nodes", 1480, "nodes, a multiple of 4, of which one core can serve a ninth more")
	dense = flag.Bool("dense", false, "give each node 64 jobs of one accelerator; a core can serve about 50 such nodes")
	out   = flag.String("out", "run", "the directory for the run's records and logs")
)

// The run lasts this long, which leaves 25 s to find the capacity in.
const seconds = 125

const scenario = `{"name": "overload", "duration_s": %d, "settle_s": 10,
	"site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": %d, "controllers": 3, "feeders": 3},
	"network": {"delay_ms": 0, "jitter_ms": 0, "telemetry_lag_ms": 0},
	"jobs": [%s]}`

// describe fills in the scenario.
func describe() []byte {
	cards := 8
	jobs := fmt.Sprintf(`{"name": "a", "accelerators": 8, "count": %d}, {"name": "b", "accelerators": 16, "count": %d}`, *nodes/2, *nodes/4)
	if *dense {
		cards = 64
		jobs = fmt.Sprintf(`{"name": "a", "accelerators": 1, "count": %d}`, cards**nodes)
	}
	return fmt.Appendf(nil, scenario, seconds, 1500*cards**nodes, *nodes, cards, jobs)
}

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: overload [-nodes N] [-dense] [-out DIR] SPLAY")
	}
	if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(splay string) error {
	dir := *out
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	site := filepath.Join(dir, "site.json")
	if err := os.WriteFile(site, describe(), 0o600); err != nil {
		return err
	}
	core, others, err := takeCore()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	bench := exec.CommandContext(ctx, "taskset", "-c", others, splay, "bench", site, "--out", dir, "--agents-per-process", "500")
	if err := bench.Start(); err != nil {
		return err
	}
	time.Sleep(8 * time.Second)
	controllers := descendants(bench.Process.Pid, "controller")
	if len(controllers) != 3 {
		return fmt.Errorf("`%s bench` has started %d controllers of 3", splay, len(controllers))
	}
	if err := core.pin(controllers); err != nil {
		return err
	}
	time.Sleep(6 * time.Second)
	marks, err := load(core, controllers)
	if err != nil {
		return err
	}
	_ = bench.Wait() // Its verdict is that leases lapsed.
	return report(filepath.Join(dir, "power.csv"), marks)
}

// marks are the instants, from the start of the pause, at which each step ended.
type marks struct{ pause, rest, starving, recovery, overload time.Duration }

func load(core *core, controllers []int) (m marks, err error) {
	needed, err := findCapacity(core)
	if err != nil {
		return m, err
	}
	fmt.Printf("%d nodes need %.0f%% of the core\n", *nodes, 100*needed)
	core.leave(needed / 0.9)
	time.Sleep(8 * time.Second)
	began := time.Now()
	step := func(load float64, length time.Duration) time.Duration {
		core.leave(needed / load)
		time.Sleep(length)
		return time.Since(began)
	}
	signal := func(signal syscall.Signal) {
		for _, pid := range controllers {
			err = errors.Join(err, syscall.Kill(pid, signal))
		}
	}
	signal(syscall.SIGSTOP)
	m.pause = step(0.9, 2*time.Second)
	signal(syscall.SIGCONT)
	m.rest = step(0.9, 15*time.Second)
	m.starving = step(5, 15*time.Second)
	m.recovery = step(0.9, 15*time.Second)
	m.overload = step(1.5, 28*time.Second)
	core.leave(1)
	return m, err
}

// findCapacity leaves the controllers less and less, until a pace has cut the datagrams by a tenth for two seconds running.
func findCapacity(core *core) (needed float64, err error) {
	free, err := datagramRate(3 * time.Second)
	paced := 0
	for part := 0.9; err == nil && paced < 2; part *= 0.93 {
		core.leave(part)
		var rate float64
		if rate, err = datagramRate(time.Second); rate < 0.9*free {
			paced++
		} else {
			needed, paced = part, 0
		}
	}
	if err == nil && needed == 0 {
		err = errors.New("one core is too little for these nodes: lower -nodes")
	}
	return needed, err
}
