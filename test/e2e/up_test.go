package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

func TestUpRunsJobsAndSurvivesARestart(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 1, "site": {"cap_w": 30000, "nodes": 3, "accelerators_per_node": 4},
		"jobs": [{"name": "fleet", "count": 2, "accelerators": 2}]}`)
	start := func(flags string) *daemon {
		up := sh.start("up " + flags)
		sh.eventually("it is up", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
		return up
	}
	up := start(fmt.Sprint("--scenario s.json --port ", freePort(t)))
	if output, code := sh.try("up"); code != 2 || !strings.Contains(output, "already running") {
		t.Errorf("a second up: exit code %d\n%s", code, output)
	}
	sh.run("submit --gpus 8 --wait -- sh -c", "echo rank $NODE_RANK of $NNODES")
	sh.shows("logs 3 --rank 1", "rank 1 of 2")
	sh.run("lock")
	sh.run("stall --for 1s")
	sh.shows("events", "simulation.lock")
	sh.shows("events", "simulation.stall")
	sh.run("submit --gpus 1 -- sleep 600")
	sh.eventually("the command runs", func() bool { return strings.Contains(strings.Join(sh.processes(), ""), "sleep 600") })
	up.stop()
	if left := sh.processes(); len(left) > 0 {
		t.Errorf("left running: %v", left)
	}

	start("")
	sh.shows("describe 3", "done")
	sh.shows("logs 3", "rank 0 of 2")
	sh.eventually("the command runs again", func() bool { return strings.Contains(strings.Join(sh.processes(), ""), "sleep 600") })
}

func TestUpGivesTheUsualGraceAndStopsAndStartsWithPartsMissing(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 1, "site": {"cap_w": 30000, "nodes": 1, "accelerators_per_node": 4},
		"jobs": [{"name": "fleet", "count": 1, "accelerators": 2}]}`)
	up := sh.start(fmt.Sprint("up --scenario s.json --port ", freePort(t)))
	sh.eventually("it is up", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
	sh.run("submit --gpus 1 -- sh -c", "trap 'sleep 3; echo saved; exit' TERM; echo began; sleep 600 & wait")
	sh.eventually("the command runs", func() bool {
		output, _ := sh.try("logs 2")
		return strings.Contains(output, "began")
	})
	sh.run("controllers remove 3")
	sh.signalOne("plant agent", syscall.SIGKILL)
	up.stop()
	if left := strings.Join(sh.processes(), ""); strings.Contains(left, "sleep 600") {
		t.Errorf("left running: %v", left)
	}

	up = sh.start("up")
	sh.eventually("it is up again", func() bool { return strings.Contains(up.output(), "Ctrl-C") })
	sh.eventually("the first attempt has saved itself", func() bool {
		output, _ := sh.try("logs 2 --attempt 1")
		return strings.Contains(output, "saved")
	})
}
