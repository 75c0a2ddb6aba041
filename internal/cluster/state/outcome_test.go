package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// runningGang has released job 1 on nodes 1 to 3, with a limit of a minute. Job 2 may preempt it.
type runningGang struct {
	*rig
	began site.Time
}

func newRunningGang(t *testing.T) *runningGang {
	r := newRig(t, 3)
	r.start(r.add(Spec{Accelerators: 24, Command: []string{"train"}, Preemptible: true, TimeLimit: time.Minute}), 1, 2, 3)
	r.add(Spec{Accelerators: 8, Priority: 1})
	r.claims(1, 2, 3)
	return &runningGang{r, r.now}
}

// do applies a command so long after the release.
func (g *runningGang) do(after time.Duration, c Command) {
	g.now = g.began.Add(after - time.Second)
	g.ok(c)
}

// datedEnd is how a rank ends, how long after the release, and how much later its last process does.
type datedEnd struct {
	how           wire.TaskState
	at, aftermath time.Duration
}

func (g *runningGang) hears(after time.Duration, rank int, e datedEnd) {
	lasted := e.at + e.aftermath
	status := wire.TaskStatus{Job: 1, Attempt: 1, State: e.how, Ago: after - lasted, Lasted: lasted, Aftermath: e.aftermath}
	if e.how != wire.TaskDone {
		status.ExitCode = int32(7 + rank)
	}
	g.do(after, Command{Ends: []End{{Node: site.NodeID(rank + 1), Status: status}}})
}

func shedAt(at site.Time) Command {
	return Command{Curb: &Curb{Sheds: []Shed{{Job: 1, Attempt: 1, Shedding: Shedding{At: at, For: 1}}}}}
}

var preemptJob1 = Command{Preemptions: []Preemption{{Job: 1, Attempt: 1, For: 2}}}

func TestAnOutcomeDoesNotDependOnTheOrderOfItsReports(t *testing.T) {
	first, random := newRunningGang(t), rand.New(rand.NewPCG(1, 2))
	orders := []Command{{}, preemptJob1, shedAt(first.began.Add(40 * time.Second)), {Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}}, {Cancel: &Cancel{Job: 1}}}
	for range 2000 {
		var ends [3]datedEnd
		for rank := range ends {
			ends[rank] = datedEnd{wire.TaskState(1 + random.IntN(7)), time.Duration(1+random.IntN(61)) * time.Second, time.Duration(random.IntN(11)) * time.Second}
		}
		order := random.IntN(len(orders))
		var outcomes []string
		for _, ranks := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			g := &runningGang{&rig{TB: t, State: first.Clone()}, first.began}
			g.do(30*time.Second, orders[order])
			for i, rank := range ranks {
				g.hears(time.Duration(2+i)*time.Minute, rank, ends[rank])
			}
			j := g.Job(1)
			outcomes = append(outcomes, fmt.Sprintln(j.State, j.Reason, j.ExitCode, j.FailedRank, j.Failures, j.Losses, j.Preemptions, j.FailedOn, j.LostOn, j.Ended))
		}
		if outcomes = slices.Compact(outcomes); len(outcomes) > 1 {
			t.Fatalf("order %d and the ends %v come to %q", order, ends, outcomes)
		}
	}
}

func TestTheFirstFailureStandsThoughItsLastProcessOutlivesAnOrder(t *testing.T) {
	for _, order := range []Command{{}, preemptJob1, {Progress: &Progress{Node: 1, Job: 1, Attempt: 1, Overran: true}}} {
		g := newRunningGang(t)
		g.do(time.Minute, order)
		g.hears(61*time.Second, 1, datedEnd{wire.TaskFailed, 55 * time.Second, 0})
		g.hears(62*time.Second, 0, datedEnd{wire.TaskStopped, 61 * time.Second, 0})
		g.hears(64*time.Second, 2, datedEnd{wire.TaskFailed, 53 * time.Second, 10 * time.Second})
		g.want(1, Failed, "code 9 on node n3")
		if job := g.Job(1); job.FailedRank != 2 || !slices.Equal(job.FailedOn, []site.NodeID{3}) {
			t.Errorf("the job is %+v", job)
		}
	}
}

func TestAFailureIsPutDownToSheddingOnlyIfAPeerHadBeenStopped(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		failed, stopped, heard time.Duration
		state                  JobState
		reason                 string
	}{
		{39_500 * ms, 39_600 * ms, 39_550 * ms, Failed, "code 7"},
		{39_000 * ms, 40_000 * ms, time.Minute, Failed, "code 7"},
		{39_990 * ms, 40_000 * ms, 40_100 * ms, Queued, "shed"},
		{35_100 * ms, 35_000 * ms, time.Minute, Queued, "shed"}, // by a node that had no word, and acted early
	} {
		g := newRunningGang(t)
		g.do(time.Second, shedAt(g.began.Add(40*time.Second)))
		g.hears(c.heard, 0, datedEnd{how: wire.TaskFailed, at: c.failed})
		g.hears(c.heard+time.Second, 1, datedEnd{how: wire.TaskStopped, at: c.stopped})
		g.hears(c.heard+time.Second, 2, datedEnd{how: wire.TaskStopped, at: c.stopped})
		g.want(1, c.state, c.reason)
	}
}

func TestARankThatIsEndingStopsItsGangAndKeepsItsAccelerators(t *testing.T) {
	g := newRunningGang(t)
	g.do(5*time.Second, Command{Progress: &Progress{Node: 2, Job: 1, Attempt: 1, Ending: &wire.TaskStatus{State: wire.TaskFailed, ExitCode: 8}}})
	g.want(1, Stopping, "code 8 on node n2")
	if !g.Node(1).Assignment.Tasks[0].Stop || !g.Node(2).Holds(1, 1) {
		t.Errorf("the tasks are %+v and %+v", g.Node(1).Assignment, g.Node(2).Assignment)
	}
	g.hears(7*time.Second, 0, datedEnd{how: wire.TaskStopped, at: 6 * time.Second})
	g.hears(7*time.Second, 2, datedEnd{how: wire.TaskStopped, at: 6 * time.Second})
	g.hears(time.Minute, 1, datedEnd{how: wire.TaskLost, at: 4 * time.Second}) // its epilog has failed
	g.want(1, Queued, "lost its task on node n2")
}

func TestAnAttemptThatWasStoppingBeforeV4IsChargedOnce(t *testing.T) {
	g := newRunningGang(t)
	g.SetVersion(V3)
	g.end(1, 1, wire.TaskFailed, 3)
	g.ok(Command{Upgrade: V4})
	g.end(1, 2, wire.TaskFailed, 1)
	g.end(1, 3, wire.TaskStopped, 143)
	g.want(1, Failed, "code 3")
	if job := g.Job(1); job.Failures != 1 || len(job.FailedOn) != 1 {
		t.Errorf("the job is %+v", job)
	}
}

func TestOnlyTheSilentNodesTaskIsGivenUp(t *testing.T) {
	g := newRunningGang(t)
	g.ok(Command{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}})
	for node := range g.Nodes(0) {
		if got := g.GivenUp(node, g.Job(1)); got != (node.ID == 2) {
			t.Errorf("node %d's task is given up: %v", node.ID, got)
		}
	}
}

func TestTheReasonOfAFailureNamesMemoryThatRanOut(t *testing.T) {
	g := newRunningGang(t)
	status := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 137, OutOfMemory: true}
	g.do(5*time.Second, Command{Ends: []End{{Node: 2, Status: status}}})
	for _, rank := range []int{0, 2} {
		g.hears(8*time.Second, rank, datedEnd{how: wire.TaskStopped, at: 7 * time.Second})
	}
	if job := g.Job(1); job.State != Failed || !strings.Contains(job.Reason, "ran out of memory") {
		t.Errorf("it is %v: %s", job.State, job.Reason)
	}
}
