package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/power/lease"
	"splay/test/openbug"
)

// A busy node draws over sealedHighW, and one at its floor under sealedLowW.
const sealedHighW, sealedLowW = 10_000, 5500

type loggedDraw struct{ began, until, watts float64 }

func (d loggedDraw) high() bool { return d.watts > sealedHighW }

func loggedDraws(t *testing.T, dir string) (all []loggedDraw) {
	log, err := os.ReadFile(filepath.Join(dir, "draws"))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(log)) {
		var d loggedDraw
		if _, err := fmt.Sscan(line, &d.began, &d.until, &d.watts); err == nil && strings.HasSuffix(line, "\n") {
			all = append(all, d)
		}
	}
	return all
}

func restoredSealedSite(t *testing.T, window, jobFlags string) *single {
	s, _ := busySealedSite(t, window, jobFlags)
	s.restoreFromNow()
	return s
}

func (s *single) restoreFromNow() {
	s.run("backup saved")
	s.found("restore saved")
}

// busySealedSite has one busy node, and may swing by 4 kW in some window.
func busySealedSite(t *testing.T, window, jobFlags string) (*single, *daemon) {
	s := newSingle(t)
	return s, s.addBusySealedNode(window, jobFlags)
}

func (s *single) addBusySealedNode(window, jobFlags string) *daemon {
	t := s.T
	s.token("enrol", "enrol")
	s.run("swing set 1MW")
	agent := s.agent("n", "draw_log: draws", "allocation_log: allocations")
	s.shows("nodes", "ready")
	s.run("submit --gpus 8 --work 1h --period 300s --duty 0.99" + jobFlags)
	s.eventually("the job computes", func() bool { return slices.ContainsFunc(loggedDraws(t, s.dir), loggedDraw.high) })
	s.run("swing limit " + window + " 4kW")
	s.eventually("the node keeps to a corridor", func() bool {
		var low, high float64
		_, shown, _ := strings.Cut(s.run("swing"), "Corridor")
		_, err := fmt.Sscanf(strings.TrimLeft(shown, ": "), "%f kW to %f kW", &low, &high)
		return err == nil && high-low <= 4
	})
	// An agent that has started from the floor keeps no watts as its lease ends, until any pledge of an earlier agent must be over.
	// If it or its controller were stopped that soon, the node would be at its floor before the restore had begun.
	s.eventually("the node would keep its watts with no lease", func() bool { return keptFor(t, s.dir) > lease.Term })
	return agent
}

// keptFor returns for how long the node's log has said, without a break, that it would keep its whole allocation as its lease ended.
// The guard has been told so too once that exceeds a lease's term, or it would have run out of orders.
func keptFor(t *testing.T, dir string) (stretch time.Duration) {
	log, err := os.ReadFile(filepath.Join(dir, "allocations"))
	if err != nil {
		t.Fatal(err)
	}
	var since int64
	for line := range strings.Lines(string(log)) {
		var now, kept, allocation, other int64
		if _, err := fmt.Sscan(line, &now, &other, &other, &other, &kept, &other, &allocation); err != nil || !strings.HasSuffix(line, "\n") {
			continue
		}
		if since == 0 || allocation == 0 || kept < allocation {
			since = now
		}
		stretch = time.Duration(now - since)
	}
	return stretch
}

// restoreSealed runs some commands on such a site, and returns how long the draw then takes to fall.
func restoreSealed(t *testing.T, window string, commands ...string) time.Duration {
	s := restoredSealedSite(t, window, "")
	for _, command := range commands {
		s.run(command)
	}
	return s.timeFall()
}

// timeFall waits until the node has joined the restored cluster, and returns how long its draw took to fall.
func (s *single) timeFall() (took time.Duration) {
	t := s.T
	s.eventually("the draw falls", func() bool {
		draws := loggedDraws(t, s.dir)
		return !draws[len(draws)-1].high()
	})
	s.eventually("the node is at its floor", func() bool {
		var lastHigh float64
		took = -1
		for _, d := range loggedDraws(t, s.dir) {
			if d.high() {
				lastHigh, took = d.until, -1
			} else if d.watts < sealedLowW && took < 0 {
				took = time.Duration(max(d.began-lastHigh, 0))
			}
		}
		return took >= 0
	})
	s.shows("nodes", "ready")
	return took
}

func TestARestoreKeepsAGridsLimit(t *testing.T) {
	t.Parallel()
	if took := restoreSealed(t, "5s"); took < 5*time.Second {
		t.Errorf("the draw fell by %d W in %v", sealedHighW-sealedLowW, took)
	}
}

// The node would otherwise not begin to fall for ten minutes.
func TestAnOrderAfterARestoreWaitsForNoGridsLimit(t *testing.T) {
	t.Parallel()
	restoreSealed(t, "10m", "curtail to 6kW --in 10h --for 1h")
}

func TestASealedNodeThatDescendsKeepsAJobThatMayBeRequeued(t *testing.T) {
	t.Parallel()
	s := restoredSealedSite(t, "10m", " --requeue-after 20s")
	lost := false
	for end := time.Now().Add(30 * time.Second); !lost && time.Now().Before(end); time.Sleep(time.Second) {
		lost = !strings.Contains(s.run("jobs"), " running ")
	}
	if lost {
		t.Fatal(s.run("jobs"))
	}
	if shown := s.run("nodes"); strings.Contains(shown, " down ") {
		t.Error(shown)
	}
}

func TestACancellationReachesASealedNodeThatDescends(t *testing.T) {
	t.Parallel()
	cancelInDescent(t, false)
}

func TestACancellationReachesASealedNodeThatDescendsUnderANewAgent(t *testing.T) {
	t.Parallel()
	cancelInDescent(t, true)
}

func cancelInDescent(t *testing.T, restart bool) {
	s, agent := busySealedSite(t, "10m", "")
	if err := os.Chmod(s.dir, 0o777); err != nil { // under root, the job has another id
		t.Fatal(err)
	}
	exists := func(name string) func() bool {
		return func() bool { _, err := os.Stat(filepath.Join(s.dir, name)); return err == nil }
	}
	id := strings.TrimSpace(s.run("submit --parsable --gpus 0 -- sh -c", "cd "+s.dir+"; trap 'touch stopped; exit' TERM; touch began; sleep 600 & wait"))
	s.eventually("the command has begun", exists("began"))
	s.restoreFromNow()
	if restart {
		agent.stop()
		s.agent("n", "draw_log: draws")
	}
	s.shows("cancel "+id, "stopping")
	s.eventually("the command is stopped", exists("stopped"))
}

// A node reports only once it is at its floor, and this one should not begin to fall for ten minutes.
func TestASealedNodeWhoseAgentRestartsAfterARestoreComesDownInSteps(t *testing.T) {
	t.Parallel()
	s, agent := busySealedSite(t, "10m", "")
	s.restoreFromNow()
	agent.stop()
	s.agent("n", "draw_log: draws")
	fell := false
	for end := time.Now().Add(patience); !fell && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		shown, _ := s.try("nodes")
		fell = strings.Contains(shown, "ready")
	}
	if fell {
		t.Error("the node is at its floor")
	}
}

func TestASealedNodeWhoseAgentRestartsAfterARestoreReachesItsFloorAtTheGridsPace(t *testing.T) {
	t.Parallel()
	s, agent := busySealedSite(t, "5s", "")
	agent.stop()
	before := loggedDraws(t, s.dir)
	if last := before[len(before)-1]; !last.high() {
		t.Fatalf("the draw fell to %v W as the agent stopped", last.watts)
	}
	s.restoreFromNow()
	s.agent("n", "draw_log: draws")
	// Simulated accelerators live in their agent's process, so the new ones are idle until the guard has given them the last one's settings.
	s.eventually("the node draws as it did before", func() bool {
		return slices.ContainsFunc(loggedDraws(t, s.dir)[len(before):], loggedDraw.high)
	})
	if took := s.timeFall(); took < 5*time.Second {
		t.Errorf("the draw fell by %d W in %v", sealedHighW-sealedLowW, took)
	}
}

// The node should not begin to fall for ten minutes.
func TestASealedNodeThatIsNewerThanTheBackupComesDownInSteps(t *testing.T) {
	t.Parallel()
	s := newSingle(t)
	s.run("backup saved")
	s.addBusySealedNode("10m", "")
	s.found("restore saved")
	fell := false
	for end := time.Now().Add(patience); !fell && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		draws := loggedDraws(t, s.dir)
		fell = draws[len(draws)-1].watts < sealedLowW
	}
	openbug.Expect(t, "a disowned node gives up its allocation at once", fell, "the node is at its floor")
}
