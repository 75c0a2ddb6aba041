package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/lab/record"
	"splay/internal/lab/testbed"
)

const eventful = `{
  "duration_s": 9,
  "site": {"cap_w": 40000, "nodes": 6, "accelerators_per_node": 4, "feeders": 2},
  "jobs": [
    {"name": "gangs", "count": 2, "accelerators": 8, "hook": true},
    {"name": "doomed", "count": 1, "accelerators": 2},
    {"name": "late", "count": 2, "accelerators": 2, "submit_s": [1, 2]}
  ],
  "events": [
    {"at_s": 1.5, "do": "wipe", "target": "leader", "for_s": 1},
    {"at_s": 3, "do": "cancel", "group": "doomed"},
    {"at_s": 4, "do": "isolate", "target": "nodes:1", "for_s": 1.5},
    {"at_s": 6, "do": "kill", "target": "nodes:1", "for_s": 1.5},
    {"at_s": 8, "do": "pause", "target": "follower"}
  ]
}`

func (sh shell) checkEventful() {
	sh.Helper()
	var summary record.Summary
	data, err := os.ReadFile(filepath.Join(sh.dir, "run", "summary.json"))
	if err == nil {
		err = json.Unmarshal(data, &summary)
	}
	if err != nil {
		sh.Fatal(err)
	}
	if jobs := summary.Jobs; jobs[record.Cancelled] != 1 || jobs[record.Running] < 2 || jobs[record.Running]+jobs[record.Queued] != 4 {
		sh.Errorf("jobs: %v", jobs)
	}
	if summary.MostLapsedNodes == 0 || summary.Goodput == 0 {
		sh.Errorf("the meter saw %d lapses and a goodput of %v", summary.MostLapsedNodes, summary.Goodput)
	}
}

func TestBenchKeepsThePromisesThroughFaults(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", eventful)
	t.Log(sh.run("bench s.json --out run --record-grants"))
	if left := sh.processes(); len(left) > 0 {
		t.Errorf("left running: %v", left)
	}
	sh.checkEventful()
}

func TestBenchSpansMachines(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", eventful)
	sh.run("init keys")
	var machines []string
	for range 2 {
		address := fmt.Sprint("127.0.0.1:", freePort(t))
		plant := sh.start("plant --credentials keys --listen " + address)
		sh.eventually("the plant listens", func() bool { return strings.Contains(plant.output(), "waiting") })
		machines = append(machines, address)
	}
	sh.run("init strangers")
	if output, code := sh.try("bench s.json --out run --credentials strangers --machines " + machines[0]); code != 1 {
		t.Errorf("with other credentials: exit code %d\n%s", code, output)
	}
	t.Log(sh.run("bench s.json --out run --credentials keys --machines " + strings.Join(machines, ",")))
	sh.checkEventful()
}

func TestBenchOutlivesAControllersMachine(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 7, "site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4},
		"jobs": [{"name": "early", "count": 4, "accelerators": 4}, {"name": "late", "count": 20, "accelerators": 4, "submit_s": [0, 5]}]}`)
	sh.run("init keys")
	t.Setenv("TMPDIR", sh.dir)
	var plants []*daemon
	var machines []string
	lend := func(address string) *daemon {
		plant := sh.start("plant --credentials keys --listen " + address)
		sh.eventually("the plant listens", func() bool { return strings.Contains(plant.output(), "waiting") })
		return plant
	}
	for i := range 4 {
		machines = append(machines, fmt.Sprint("127.0.0.1:", freePort(t)))
		plants = append(plants, lend(machines[i]))
	}
	bench := sh.start("bench s.json --out run --credentials keys --agents-per-process 4 --allocators 2 --reads --clients 2 --machines " +
		machines[0] + " --controller-machines " + strings.Join(machines[1:], ","))
	sh.eventually("the run is under way", func() bool { return sh.controllersReady() == 3 })
	time.Sleep(time.Second)
	_ = plants[1].end(syscall.SIGKILL)
	sh.eventually("its controller has gone, and its plant's process", func() bool {
		return sh.controllersReady() < 3 && strings.Count(strings.Join(sh.processes(), ""), "plant machine") == 3
	})
	lend(machines[1])
	if err := bench.cmd.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, finding := range []string{"machine lost +that of controller-1", "allocator +[0-9.]+% of a core", "rejoin +p50", "round trip +p50", "in the server +p50", "telemetry age +p50", "20 in all"} {
		if !regexp.MustCompile(finding).MatchString(bench.output()) {
			t.Errorf("no %q", finding)
		}
	}
}

// controllersReady counts the controllers on lent machines whose logs say that they are ready.
func (sh shell) controllersReady() (count int) {
	logs, _ := filepath.Glob(filepath.Join(sh.dir, "splay-plant-*", "controller-*.log"))
	for _, path := range logs {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), "ready=true") {
			count++
		}
	}
	return count
}

func TestAFrozenOrKilledGuardIsReplaced(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 8, "site": {"cap_w": 16000, "nodes": 2, "accelerators_per_node": 4, "controllers": 1},
		"jobs": [{"name": "steady", "count": 2, "accelerators": 4, "duty": 1}],
		"events": [{"at_s": 4, "do": "pause", "target": "nodes:2"}, {"at_s": 6, "do": "kill", "target": "nodes:2"}]}`)
	output := sh.run("bench s.json --out run --hit-guards")
	// The second fault is a trial only if a new guard had raised the limits after the first.
	for _, fault := range []string{"frozen", "killed"} {
		if !regexp.MustCompile("guard " + fault + " +at the floor in [0-9]+ ms.* 2 trials").MatchString(output) {
			t.Errorf("no two trials of a %s guard in\n%s", fault, output)
		}
	}
}

func TestAGuardsCrashFailsABenchOfJobsThatCallTheHookAtOnce(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 15, "site": {"cap_w": 16000, "nodes": 1, "accelerators_per_node": 8, "controllers": 1},
		"jobs": [{"name": "locked", "count": 4, "accelerators": 2, "hook": true, "start": "locked"}]}`)
	bench := sh.start("bench s.json --out run")
	sh.eventually("the guard runs", func() bool { return strings.Contains(strings.Join(sh.processes(), ""), "splay guard") })
	// A process that has only just begun dies of the signal with no word, so each new guard gets one.
	sh.eventually("the run fails", func() bool {
		sh.signalOne("splay guard", syscall.SIGABRT)
		time.Sleep(time.Second)
		return strings.Contains(bench.output(), "its guard crashed")
	})
}

func TestAKilledBenchLeavesNoProcess(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", strings.Replace(eventful, `"duration_s": 9`, `"duration_s": 900`, 1))
	bench := sh.start("bench s.json --out run")
	sh.eventually("the guards run", func() bool { return strings.Count(strings.Join(sh.processes(), ""), "splay guard") == 6 })
	if bench.end(syscall.SIGKILL) == nil {
		t.Error("it was not running")
	}
	sh.eventually("no process is left", func() bool { return len(sh.processes()) == 0 })
}

// freePort returns the first of a pair of free ports.
func freePort(t *testing.T) (port int) {
	t.Helper()
	if err := new(testbed.Machine).Ports(true, &port); err != nil {
		t.Fatal(err)
	}
	return port
}
