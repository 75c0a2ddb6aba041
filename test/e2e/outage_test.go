package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// The last release begins a job, and the upgrade ends with an outage so long that the leader cannot count it.
func TestUpgradeAfterALongOutageKeepsAnOldJobsLimit(t *testing.T) {
	if *release == "" {
		t.Skip("it needs -release")
	}
	const limit, outage = 80 * time.Second, 95 * time.Second
	s := &single{shell: newShell(t), address: fmt.Sprint("127.0.0.1:", freePort(t))}
	old := func(line string) *exec.Cmd {
		cmd := s.command(context.Background(), line)
		cmd.Path, cmd.Args[0] = *release, *release
		return cmd
	}
	runOld := func(line string) string {
		output, err := old(line).CombinedOutput()
		if err != nil {
			t.Fatalf("the old splay %s: %v\n%s", line, err, output)
		}
		return string(output)
	}
	runOld("init splay --controllers " + s.address)
	s.write("c.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c, credentials: splay, peers: {1: %[1]q}}", s.address))
	runOld("controller found --swing auto --cap 50kW --config c.yaml")
	s.controller = s.launch(old("controller --config c.yaml"))
	s.shows("status", "50 kW")
	s.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(runOld("token create enrol --role enrol")))
	s.agent("n")
	s.shows("nodes", "ready")
	s.run(fmt.Sprint("submit --gpus 1 --time ", limit, " -- sh -c"), "echo began; exec sleep 1000")
	s.shows("logs 1", "began")

	s.controller.stop()
	time.Sleep(outage)
	s.controller = s.start("controller --config c.yaml")
	s.shows("status", "50 kW")
	back := time.Now()
	s.shows("describe 1", "failed")
	if took := time.Since(back); took > limit/2 {
		t.Errorf("it ran on for %v", took)
	}
	if job := s.run("describe 1"); !strings.Contains(job, "time limit") || strings.Contains(job, "attempt 2") {
		t.Errorf("it did not fail for time at its first attempt:\n%s", job)
	}
}
