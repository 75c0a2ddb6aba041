package runner

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

var gangs = flag.Uint64("gangs", 5000, "how many gangs TestBarrierSearch starts")

// TestBarrierSearch starts gangs in virtual time, with the real applier and the real [release]. Messages are held up, lost
// and repeated, agents restart, nodes stall and reboot, the site clock steps, and the leader's orders come late.
//
// No command may begin before every rank is ready, and all must begin within one window. No gang may be stopped for its
// limit before a command has run that long. A rank's own failure must stand, and no other may use a retry.
func TestBarrierSearch(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for seed := range *gangs {
		for _, limit := range []time.Duration{20 * time.Second, 5 * time.Minute} { // whose windows are 3 s and 15 s
			g := newGangTrial(t, seed, limit)
			g.run()
			outcomes[g.judge()]++
		}
	}
	t.Log(outcomes)
	if len(outcomes) < 4 {
		t.Error("some outcome never came about")
	}
}

type gangTrial struct {
	t      *testing.T
	seed   uint64
	limit  time.Duration
	window time.Duration
	random *rand.Rand
	rough  float64 // the chance that any one step goes wrong
	state  *state.State
	ranks  []*trialRank

	now, stepped time.Duration // the true time, and how far the site clock is from it
	agenda       []trialEvent
}

type trialEvent struct {
	at time.Duration
	do func()
}

type trialRank struct {
	node   site.NodeID
	booted mono.Time // its clock at the true time 0
	agent  int       // counts the restarts
	known  release

	ready, told bool          // told to stop
	began       time.Duration // 0 if its command has not
	ended       wire.TaskState
	ownFailure  time.Duration // how long it had run when it failed by itself
}

func newGangTrial(t *testing.T, seed uint64, limit time.Duration) *gangTrial {
	g := &gangTrial{t: t, seed: seed, limit: limit, random: rand.New(rand.NewPCG(seed, 1)), rough: float64(seed%5) / 20, state: state.New(state.DefaultLeast), now: time.Second}
	g.apply(state.Command{SetCap: &state.SetCap{Watts: 1e6}})
	start := state.Start{Job: 1, Attempt: 1}
	for i := range 2 + g.random.IntN(3) {
		hardware := site.Hardware{Accelerators: 8, Peak: 700, Floor: 200, Idle: 100}
		node := g.apply(state.Command{Enrol: &state.NodeSpec{Name: fmt.Sprint("n", i), Hardware: hardware}}).Node
		g.ranks = append(g.ranks, &trialRank{node: node, booted: mono.Time(g.upTo(time.Hour))})
		start.Placement = append(start.Placement, state.Piece{Node: node, Slots: 0xff})
	}
	spec := state.Spec{User: "ada", Accelerators: 8 * len(g.ranks), Command: []string{"train"}, TimeLimit: g.limit, Retries: 1}
	g.apply(state.Command{Submit: &state.Submit{Spec: spec}})
	g.apply(state.Command{Starts: []state.Start{start}, Phased: true})
	g.window = g.job().StartWindow()
	return g
}

func (g *gangTrial) fail(format string, args ...any) {
	g.t.Helper()
	g.t.Fatalf("seed %d, limit %v, at %v: %s; the job is %v (%s)", g.seed, g.limit, g.now, fmt.Sprintf(format, args...), g.job().State, g.job().Reason)
}

func (g *gangTrial) job() *state.Job { return g.state.Job(1) }

func (g *gangTrial) upTo(most time.Duration) time.Duration {
	return 1 + time.Duration(g.random.Int64N(int64(most)))
}

func (g *gangTrial) goesWrong() bool { return g.random.Float64() < g.rough }

// delay returns how long a message or a step takes.
func (g *gangTrial) delay() time.Duration {
	if g.goesWrong() && g.random.IntN(4) == 0 {
		return g.upTo(time.Second << g.random.IntN(6))
	}
	return g.upTo(20 * time.Millisecond)
}

func (g *gangTrial) after(delay time.Duration, do func()) {
	event := trialEvent{g.now + delay, do}
	i, _ := slices.BinarySearchFunc(g.agenda, event, func(a, b trialEvent) int { return cmp.Compare(a.at, b.at) })
	g.agenda = slices.Insert(g.agenda, i, event)
}

// apply commits a command, and passes on any order to stop that it gives.
func (g *gangTrial) apply(command state.Command) state.Result {
	command.At = site.Time(1e18).Add(g.now + g.stepped)
	before := g.job()
	result, _ := g.state.Apply(&command)
	if before == nil || before.State != state.Running || g.job().State == state.Running {
		return result
	}
	usedUp := func(r *trialRank) bool { return r.began != 0 && g.now-r.began >= g.limit }
	if before.Phase == state.Released && strings.Contains(g.job().Reason, "time limit") && !slices.ContainsFunc(g.ranks, usedUp) {
		g.fail("it is stopped before any command has had its time")
	}
	for _, r := range g.ranks {
		g.after(g.delay(), func() { g.stop(r) })
	}
	return result
}

func (g *gangTrial) run() {
	for _, r := range g.ranks {
		g.after(g.delay(), func() { g.ask(r, 0, false) })
		if g.goesWrong() {
			g.after(g.upTo(3*time.Second), func() { g.restart(r) })
		}
	}
	if g.goesWrong() { // the leader gave the order while the gang waited, by a clock that had stepped
		g.after(g.upTo(30*time.Second), func() { g.apply(state.Command{Overruns: []state.Overrun{{Job: 1, Attempt: 1}}}) })
	}
	if g.random.Float64() < 2*g.rough {
		step := []time.Duration{time.Minute, time.Hour, -time.Minute, -time.Hour}[g.random.IntN(4)]
		g.after(g.upTo(30*time.Second), func() {
			g.stepped = step
			if g.goesWrong() { // an order that is dated by the new clock comes ahead of the skip
				g.apply(state.Command{Overruns: []state.Overrun{{Job: 1, Attempt: 1}}})
			}
			g.apply(state.Command{Skip: step})
		})
	}
	for len(g.agenda) > 0 {
		event := g.agenda[0]
		g.agenda, g.now = g.agenda[1:], event.at
		event.do()
		if g.now > time.Hour {
			g.fail("it never ends")
		}
	}
}

// restart replaces the agent of a rank that has not begun with one that knows nothing.
func (g *gangTrial) restart(r *trialRank) {
	if r.began == 0 {
		r.agent, r.known = r.agent+1, release{}
		agent := r.agent
		g.after(g.upTo(8*time.Second), func() { g.ask(r, agent, false) })
	}
}

// ask is one question of an agent's, which goes on to the next.
func (g *gangTrial) ask(r *trialRank, agent int, ready bool) {
	if r.agent != agent || r.ended != 0 {
		return
	}
	r.ready = r.ready || ready
	asked := r.booted.Add(g.now)
	if g.goesWrong() { // its answer is lost, though the question may still arrive
		g.after(g.delay(), func() { g.serve(r, ready, func(Barrier) {}) })
		g.after(g.upTo(time.Second), func() { g.ask(r, agent, ready) })
		return
	}
	hear := func(answer Barrier) {
		if r.agent != agent {
			return
		}
		switch released := r.known.hear(answer, asked); {
		case !ready: // its disk may be slow
			g.after(g.delay()+g.delay(), func() { g.ask(r, agent, true) })
		case released:
			g.after(g.delay(), func() { g.begin(r, agent) })
		default:
			g.after(lastPause, func() { g.ask(r, agent, true) })
		}
	}
	g.after(g.delay(), func() {
		g.serve(r, ready, func(answer Barrier) { g.after(g.delay(), func() { hear(answer) }) })
	})
}

// serve answers as the API does: by a read, and then by the claim if that is new.
func (g *gangTrial) serve(r *trialRank, ready bool, answer func(Barrier)) {
	claim := &state.Claim{Node: r.node, Job: 1, Attempt: 1, Nonce: 7}
	switch verdict := g.state.JudgeClaim(claim); {
	case g.job().State != state.Running: // the order to stop is on its way
	case g.job().Phase == state.Released:
		answer(Opened)
	case !ready || verdict.Duplicate:
		answer(Closed)
	default:
		g.after(g.delay(), func() {
			answer(map[bool]Barrier{false: Closed, true: Opening}[g.apply(state.Command{Claim: claim}).Released])
		})
	}
}

// begin is a supervisor that is handed its launch.
func (g *gangTrial) begin(r *trialRank, agent int) {
	if r.agent != agent || r.ended != 0 {
		return
	}
	if r.booted.Add(g.now) > r.known.startBy(g.window) {
		g.end(r, wire.TaskUnstarted)
		return
	}
	r.began = g.now
	for _, peer := range g.ranks {
		if !peer.ready {
			g.fail("node %d begins before node %d is ready", r.node, peer.node)
		}
		if peer.began != 0 && r.began-peer.began > g.window {
			g.fail("node %d begins %v after node %d", r.node, r.began-peer.began, peer.node)
		}
	}
	if g.random.IntN(6) == 0 {
		g.after(g.upTo(g.limit), func() {
			if r.ended == 0 && !r.told {
				r.ownFailure = g.now - r.began
				g.end(r, wire.TaskFailed)
			}
		})
	}
	g.after(g.limit, func() { g.overrun(r) })
}

// overrun stops a rank at its own limit. Its peers may fail for want of it.
func (g *gangTrial) overrun(r *trialRank) {
	if r.ended != 0 || r.told {
		return
	}
	r.told = true
	g.after(g.delay(), func() {
		g.apply(state.Command{Progress: &state.Progress{Node: r.node, Job: 1, Attempt: 1, Overran: true}})
	})
	g.after(g.upTo(time.Second), func() { g.end(r, wire.TaskOverran) })
	for _, peer := range g.ranks {
		g.after(g.upTo(time.Second), func() {
			if peer.began != 0 && !peer.told {
				g.end(peer, wire.TaskFailed)
			}
		})
	}
}

func (g *gangTrial) stop(r *trialRank) {
	switch {
	case r.began == 0:
		g.end(r, wire.TaskUnstarted)
	case !r.told:
		r.told = true
		g.after(g.upTo(time.Second), func() { g.end(r, wire.TaskStopped) })
	}
}

// end reports a task's end. That may take very long, and the node may reboot meanwhile.
func (g *gangTrial) end(r *trialRank, how wire.TaskState) {
	if r.ended != 0 {
		return
	}
	r.ended = how
	status := wire.TaskStatus{Job: 1, Attempt: 1, State: how, Ago: g.delay()}
	if g.goesWrong() {
		status.Ago += g.upTo(time.Minute)
	}
	heard := status.Ago
	if r.began != 0 {
		status.ExitCode, status.Lasted = 3, g.now-r.began
	}
	if r.began != 0 && g.goesWrong() {
		status.Ago, status.Lasted, status.Ran = 0, 0, status.Lasted
	}
	g.after(heard, func() { g.apply(state.Command{Ends: []state.End{{Node: r.node, Status: status}}}) })
}

// judge checks what the attempt has cost the job, and names its outcome.
func (g *gangTrial) judge() string {
	job := g.job()
	some := func(is func(*trialRank) bool) bool { return slices.ContainsFunc(g.ranks, is) }
	failed := some(func(r *trialRank) bool { return r.ownFailure != 0 })
	failedEarly := some(func(r *trialRank) bool { return r.ownFailure != 0 && r.ownFailure < g.limit-g.window })
	switch {
	case job.State.Placed():
		g.fail("it is left with %d tasks", job.Tasks)
	case job.Failures > 0 && !failed:
		g.fail("it has used a retry, and no rank failed by itself")
	case some(func(r *trialRank) bool { return r.began == 0 }):
		if g.rough == 0 && !failed {
			g.fail("a rank never began, though nothing went wrong")
		}
		if job.State != state.Queued && some(func(r *trialRank) bool { return r.began != 0 }) {
			g.fail("it is not queued again, though a rank never began")
		}
		return "a rank never began"
	case failedEarly && job.Failures != 1:
		g.fail("a failure before the limit does not stand")
	case failedEarly:
		return "failed"
	case failed:
		return "failed within the last window"
	case job.State != state.Failed || !strings.Contains(job.Reason, "time limit"):
		g.fail("it has not failed for its limit")
	}
	return "overran"
}
