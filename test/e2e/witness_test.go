package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// beating is a site with a job that notes its attempt and its node in one file, ten times a second.
type beating struct {
	*single
	agents map[string]*daemon
}

// beat is one line of that file.
type beat struct{ attempt, node string }

func newBeating(t *testing.T, nodes int, settings, jobFlags string) *beating {
	s := &beating{single: newSingle(t), agents: map[string]*daemon{}}
	s.token("enrol", "enrol")
	if settings != "" {
		s.write("c.yaml", fmt.Sprintf("{id: 1, listen: %q, data_dir: c, credentials: splay, peers: {1: %[1]q}, %s}", s.address, settings))
		s.controller.stop()
		s.controller = s.start("controller --config c.yaml")
	}
	s.run("cap set 200kW")
	s.run("swing set 1MW")
	for i := range nodes {
		name := fmt.Sprint("node", i)
		s.agents[name] = s.agent(name)
	}
	s.awaitReady()
	s.write("job", `until [ -e end ]; do echo "$SPLAY_ATTEMPT $SPLAY_HOOK" >>beats; sleep 0.1; done`)
	s.write("beats", "")
	for _, name := range []string{"job", "beats"} { // for jobs that run under another id
		if err := os.Chmod(filepath.Join(s.dir, name), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { s.write("end", "") })
	s.run("submit " + jobFlags + " -- sh job")
	s.eventually("the job runs", func() bool { return len(s.beats()) > 0 })
	return s
}

func (s *beating) beats() (beats []beat) {
	text := must(os.ReadFile(filepath.Join(s.dir, "beats")))
	for _, match := range regexp.MustCompile(`(?m)^(\d+) \S*(node\d)\n`).FindAllStringSubmatch(string(text), -1) {
		beats = append(beats, beat{match[1], match[2]})
	}
	return beats
}

// kill ends a node's agent at once. Its task runs on, as it would behind a partition.
func (s *beating) kill(node string) { _ = s.agents[node].end(syscall.SIGKILL) }

func (s *beating) revive(node string) {
	s.agents[node] = s.start("agent --config " + node + ".yaml")
}

// awaitReady waits until no node is silent.
func (s *beating) awaitReady() {
	s.Helper()
	s.eventually("every node is ready", func() bool { return strings.Count(s.run("nodes"), " ready ") == len(s.agents) })
}

// goesOn waits for as many more beats as fit a span.
func (s *beating) goesOn(span time.Duration) {
	s.Helper()
	for range span / time.Second {
		enough := len(s.beats()) + 10
		s.eventually("the job runs on", func() bool { return len(s.beats()) >= enough })
	}
}

func TestAJobOutlivesTheControllersAndThenItsNodeWithNoPerson(t *testing.T) {
	s := newBeating(t, 5, "", "--gpus 1 --requeue-after 16s")
	s.shows("describe 1", "nodes vouch for each task")
	first := s.beats()[0]

	s.controller.stop()
	s.goesOn(10 * time.Second)
	// A new agent finds the witnesses on its disk.
	s.kill(first.node)
	s.revive(first.node)
	s.goesOn(10 * time.Second)
	s.controller = s.start("controller --config c.yaml")
	s.shows("describe 1", "running")
	s.awaitReady()
	s.goesOn(2 * time.Second)
	if attempts := slices.Compact(s.beats()); len(attempts) != 1 {
		t.Fatalf("after an outage of the controller, the job has run as %v", attempts)
	}

	died := time.Now()
	s.kill(first.node)
	s.eventually("the job runs again", func() bool { return len(slices.Compact(s.beats())) > 1 })
	t.Logf("the next attempt began %v after the node's death", time.Since(died))
	s.revive(first.node)
	s.awaitReady()
	s.goesOn(time.Second)
	if attempts := slices.Compact(s.beats()); len(attempts) != 2 || attempts[1].attempt != "2" || attempts[1].node == first.node {
		t.Errorf("the job has run as %v", attempts)
	}
}

// A revoked node gets no word from the controllers, and still reaches its witnesses. Only their dismissal ends its task.
func TestATaskThatReachesOnlyItsWitnessesEndsBeforeTheNextAttempt(t *testing.T) {
	s := newBeating(t, 4, "", "--gpus 1 --requeue-after 10s")
	s.run("nodes revoke " + s.beats()[0].node)
	revoked := time.Now()
	s.eventually("the job runs again", func() bool { return len(slices.Compact(s.beats())) > 1 })
	t.Logf("the next attempt began %v after the node was cut off", time.Since(revoked))
	s.goesOn(time.Second)
	if attempts := slices.Compact(s.beats()); len(attempts) != 2 {
		t.Errorf("the job has run as %v", attempts)
	}
}

// The job begins with no witnesses, then gets three, and then five. It loses two of the first three, one of them its own node.
func TestAJobGetsWitnessesAsItsSiteGrowsAndOutlivesMostOfItsFirst(t *testing.T) {
	s := newBeating(t, 2, "", "--gpus 1 --requeue-after 16s")
	first := s.beats()[0]
	s.agents["node2"] = s.agent("node2")
	s.shows("describe 1", "3 nodes vouch for each task")
	s.agents["node3"] = s.agent("node3")
	s.agents["node4"] = s.agent("node4")
	s.shows("describe 1", "5 nodes vouch for each task")
	// A new agent reads its task's panel at once, where this one might wait for minutes.
	s.kill(first.node)
	s.revive(first.node)
	s.eventually("the task confirms its panel", func() bool { return strings.Contains(s.agents[first.node].output(), "confirmed the task's witnesses") })

	s.kill("node2")
	s.kill(first.node)
	s.eventually("the job runs again", func() bool { return len(slices.Compact(s.beats())) > 1 })
	s.revive("node2")
	s.revive(first.node)
	s.awaitReady()
	if attempts := slices.Compact(s.beats()); len(attempts) != 2 {
		t.Errorf("the job has run as %v", attempts)
	}
}

func TestASiteOfTwoNodesSaysThatItHasNoWitnesses(t *testing.T) {
	s := newBeating(t, 2, "", "--gpus 1 --requeue-after 1h")
	s.shows("describe 1", "none, so an outage of the controllers restarts it")
}

func TestAJobThatHasNotConsentedFreesItsSoundNodeAndWaitsForAPerson(t *testing.T) {
	s := newBeating(t, 3, "stuck_after_s: 10", "--gpus 16 --nodes 2")
	dead := s.beats()[0].node
	s.kill(dead)
	s.shows("describe 1", "splay nodes remove "+dead+" --powered-off")
	s.run("submit --gpus 16 --nodes 2 --wait -- true")
	if slices.ContainsFunc(s.beats(), func(b beat) bool { return b.attempt != "1" }) {
		t.Error("it has started again beside its task on the silent node")
	}
	s.revive(dead)
	s.awaitReady()
}
