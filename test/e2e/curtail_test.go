package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// isUnderFloors checks that a cap is found to be under the floors, and then puts the standing one back.
func (sh shell) isUnderFloors(watts, standing string) {
	sh.Helper()
	if output, _ := sh.try("cap set " + watts); !strings.Contains(output, "under the floors, so it is not in force") {
		sh.Errorf("a cap of %s gave: %s", watts, output)
	}
	sh.run("cap set " + standing)
}

func TestARestartedAgentShedsAJobOnTimeWithNoController(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.token("bms", "facility")
	agent := s.agent("n")
	s.shows("nodes", "ready")
	path := func(name string) string { return filepath.Join(s.dir, name) }
	if err := errors.Join(os.Mkdir(path("out"), 0o700), os.Chmod(path("out"), 0o777)); err != nil { // the job may run under another id
		t.Fatal(err)
	}
	holds := func(name, text string) func() bool {
		return func() bool {
			data, err := os.ReadFile(path(name))
			return err == nil && strings.Contains(string(data), text)
		}
	}
	s.run("submit --gpus 8 --preemptible --grace 1s -- sh -c", `trap "touch `+path("out/stopped")+`; exit 1" TERM; touch `+path("out/began")+`; sleep 600 & wait`)
	s.eventually("the job begins", holds("out/began", ""))
	s.shows("flex", "2.4 kW")

	ordered := time.Now()
	s.shows("curtail to 3kW --in 10s --key k --token-file bms.token", "preemptible jobs to stop: 1")
	s.shows("status", "Curtailment 1")
	s.eventually("the node keeps the schedule", holds("n/meters.json", "NoBallast"))
	s.controller.stop()
	_ = agent.end(syscall.SIGKILL)
	s.start("agent --config n.yaml")
	s.eventually("the job is stopped", holds("out/stopped", ""))
	if took := must(os.Stat(path("out/stopped"))).ModTime().Sub(ordered); took < 6*time.Second {
		t.Errorf("it was stopped after only %v", took)
	}

	s.controller = s.start("controller --config c.yaml")
	s.shows("describe 1", "shed for curtailment 1")
	s.shows("curtail", "; met")
	s.run("curtail end 1 --token-file bms.token")
	s.shows("describe 1", "attempt 2")
	s.run("cancel 1 --now")
	s.shows("status", "8 free")
}
