package admit

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

var settleSeeds = flag.Uint64("settle-seeds", 150, "how many seeds TestTheQueueSettles runs")

// TestTheQueueSettles crowds a small site with jobs that never end. Each seed has its own mix of priorities, quotas, guarantees,
// spares, processors, nodelists, dead nodes and a tight cap. Then nothing more happens for hours, which outlasts every
// patience of the admitter's. The preemptions must stop, and no job may be left waiting beside room that it could have.
func TestTheQueueSettles(t *testing.T) {
	preemptions := 0
	for seed := range *settleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { preemptions += settle(t, seed) })
	}
	if preemptions == 0 {
		t.Error("no job was preempted")
	}
}

// crowd is one seed of that search.
type crowd struct {
	*rig
	nodes                                       int
	projects                                    []string
	quotas, spares, processors, lists, tightCap bool
	// jobs is how many are submitted, and sizes what they choose from.
	jobs  int
	sizes []int
	// preemptors are the jobs that have preempted others, if neither they nor a job that may go before them has started since.
	preemptors map[site.JobID]bool
	// history has the latest plans, for a failure's message.
	history  []string
	lastPlan site.Time
}

// settle runs one seed, and returns how many preemptions it had.
func settle(t *testing.T, seed uint64) int {
	c := newCrowd(t, seed)
	for i := range c.jobs {
		c.submitAny(i)
		if c.random.IntN(3) == 0 {
			c.pass(time.Duration(c.random.IntN(40)) * time.Second)
		}
		if c.random.IntN(16) == 0 {
			c.upset()
		}
	}
	clear(c.preemptors)
	c.pass(9 * time.Hour)
	before := c.preemptions()
	c.pass(3 * time.Hour)
	if more := c.preemptions() - before; more > 0 {
		c.fail("%d jobs were preempted after nine hours with no new input", more)
	}
	for _, id := range slices.Sorted(maps.Keys(c.preemptors)) {
		c.fail("job %d preempted others with no new input, and the room went to later jobs or to none", id)
	}
	for job := range c.state.Jobs(state.Queued) {
		if c.hasRoom(job) && !c.behindItsOwn(job) {
			c.fail("job %d waits beside room: %s", job.ID, c.why(job.ID))
		}
	}
	return before
}

func newCrowd(t *testing.T, seed uint64) *crowd {
	random := rand.New(rand.NewPCG(seed, 22))
	sometimes := func() bool { return random.IntN(3) == 0 }
	c := &crowd{rig: emptyRig(t), nodes: 2 + random.IntN(2+random.IntN(7)), projects: []string{""}}
	c.random, c.planned = random, c.record
	c.quotas, c.spares, c.processors, c.lists, c.tightCap = sometimes(), sometimes(), sometimes(), sometimes(), sometimes()
	c.jobs, c.preemptors = 3+random.IntN(6*c.nodes), map[site.JobID]bool{}
	c.sizes = [][]int{{8, 8, 16}, {4, 8, 8, 12, 16, 24}, {1, 2, 4, 4, 8, 8, 16, 24}}[random.IntN(3)]
	c.setCap(site.Watts(c.nodes * 8 * 2000))
	feeders := 1 + random.IntN(2)
	for i := range c.nodes {
		c.enrolWithProcessors(site.FeederID(i * feeders / c.nodes))
	}
	if c.tightCap {
		c.setCap(site.Watts(c.nodes * 8 * (950 + random.IntN(200))))
		c.SetAlive(site.NodeID(1+random.IntN(c.nodes)), sometimes())
	}
	for _, project := range rivals[:random.IntN(4)] {
		room := c.state.Total().Accelerators - c.state.Ledger().Guaranteed()
		c.guarantee(project, 4*random.IntN(min(room, 24)/4+1), []int{unlimited, unlimited, 8, 0}[random.IntN(4)], 1+random.IntN(2))
		c.projects = append(c.projects, project)
	}
	if c.quotas {
		c.apply(state.Command{SetQuota: &state.SetQuota{User: "u0", Quota: state.Quota{Accelerators: new(8 + 4*random.IntN(5))}}})
	}
	return c
}

// enrolWithProcessors adds a node of 8 accelerators and 16 processors.
func (r *rig) enrolWithProcessors(feeder site.FeederID) {
	r.SetAlive(r.apply(state.Command{Enrol: &state.NodeSpec{
		Name: fmt.Sprint("n", r.state.Total().Nodes), Feeder: feeder, Resources: state.Resources{MilliCPUs: 16_000, MemoryBytes: 1 << 40},
		Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600},
	}}).Node, true)
}

// submitAny submits the job of some number. The later ones tend to be larger and more urgent.
func (c *crowd) submitAny(number int) {
	pick := c.random.IntN
	spec := state.Spec{
		Project: c.projects[pick(len(c.projects))], User: fmt.Sprint("u", pick(3)), Shape: state.Even, Retries: 3,
		Accelerators: c.sizes[pick(len(c.sizes))], Priority: -c.random.Int32N(4), Preemptible: pick(8) > 0,
		Grace: time.Duration(1+pick(40)) * time.Second,
	}
	if number < c.jobs/2 && pick(2) == 0 {
		spec.Accelerators, spec.Priority = c.sizes[pick(2)], -4
	}
	if c.spares && pick(4) == 0 {
		spec.Spares = 1
	}
	if c.processors && pick(2) == 0 {
		spec.Reserves, spec.MilliCPUs = true, 4000*int64(1+pick(3))
		if pick(3) == 0 {
			spec.Accelerators, spec.Spares = 0, 0
		}
	}
	if c.lists && pick(4) == 0 {
		spec.NodeList = fmt.Sprint("n", pick(c.nodes))
	}
	_, changes := c.state.Apply(&state.Command{At: c.now, Submit: &state.Submit{Spec: spec}}) // which refuses a job that could never run
	c.Follow(changes)
}

func (c *crowd) upset() {
	running := slices.Collect(c.state.Jobs(state.Running))
	switch kind := c.random.IntN(4); {
	case kind == 0:
		c.elect()
	case kind == 1:
		c.SetAlive(site.NodeID(1+c.random.IntN(c.nodes)), false)
	case len(running) == 0:
	case kind == 2:
		c.killNode(running[c.random.IntN(len(running))].ID, 0)
	default:
		c.apply(state.Command{Cancel: &state.Cancel{Job: running[c.random.IntN(len(running))].ID}})
	}
}

// pass is [rig.run] in long strides, which stop at each job's end.
func (c *crowd) pass(d time.Duration) {
	stride := lookEvery
	for end := c.now.Add(d); c.now < end; {
		stride = min(2*stride, 5*time.Minute)
		if len(c.endings)+c.restarts.Len() > 0 || c.lastPlan == c.now {
			stride = lookEvery
		}
		next := min(end, c.now.Add(stride))
		for at := range c.endings {
			next = min(next, at)
		}
		c.now = next.Add(-step)
		c.tick()
	}
}

// hasRoom reports whether a job would fit on what is idle, from the state's records alone. It leaves out the jobs and sites of which that is hard to tell.
func (c *crowd) hasRoom(job *state.Job) bool {
	if c.tightCap || job.NodeList != "" || job.Accelerators > 8 || !c.state.Account(job.Project).Admits(job.Ask()) {
		return false
	}
	left, held := map[site.NodeID]int64{}, job.Accelerators
	for node := range c.state.Nodes(0) {
		if c.Alive(node.ID) && node.Free().Count() >= job.Accelerators {
			left[node.ID] = node.Resources.MilliCPUs
		}
	}
	for other := range c.state.Jobs(state.Running, state.Stopping) {
		if other.User == job.User {
			held += other.Accelerators
		}
		for _, piece := range other.Placement {
			left[piece.Node] -= other.Request().MilliCPUs
		}
	}
	for other := range c.state.Jobs(state.Running) {
		for _, spare := range other.SpareNodes {
			delete(left, spare)
		}
	}
	fits := false
	for _, free := range left {
		fits = fits || free > 0 && free >= job.Request().MilliCPUs
	}
	return fits && held <= c.state.Allowance(job.User).Accelerators
}

// behindItsOwn reports whether a job may be leaving its user's quota or its project's limits to another job that waits under them.
func (c *crowd) behindItsOwn(job *state.Job) bool {
	account := c.state.Account(job.Project)
	for other := range c.state.Jobs(state.Queued) {
		sharesQuota := c.quotas && job.User == "u0" && other.User == "u0" &&
			(other.Project == job.Project || c.state.Account(other.Project).Admits(other.Ask()))
		sharesLimit := other.Project == job.Project && (job.Project != "" || account.Most.Firm < unlimited && !job.Preemptible && !other.Preemptible)
		if other.ID != job.ID && job.Accelerators > 0 && (sharesQuota || sharesLimit) {
			return true
		}
	}
	return false
}

func (c *crowd) record(plan Plan) {
	const kept = 12
	c.lastPlan = c.now
	text := fmt.Sprintf("%v, front %d:", c.now.Sub(1e18), c.front.id)
	for _, start := range plan.Starts {
		job := c.state.Job(start.Job)
		goesFirst := job.Restarting() || c.state.Account(job.Project).Covers(job.Accelerators)
		maps.DeleteFunc(c.preemptors, func(id site.JobID, _ bool) bool { return goesFirst || job.Priority >= c.state.Job(id).Priority })
		text += fmt.Sprintf(" %d starts on %v;", start.Job, nodesOf(start.Placement))
	}
	for _, p := range slices.Concat(plan.Preemptions, plan.Recovery.Evictions) {
		c.preemptors[p.For] = true
		text += fmt.Sprintf(" %d is stopped for %d;", p.Job, p.For)
	}
	for _, spares := range plan.Recovery.Spares {
		text += fmt.Sprintf(" %d has the spares %v;", spares.Job, spares.Nodes)
	}
	c.history = append(c.history[max(len(c.history)-kept, 0):], text)
}

// fail ends the seed with a description of the site.
func (c *crowd) fail(format string, args ...any) {
	c.Helper()
	lines := []string{fmt.Sprintf(format, args...), fmt.Sprintf("%d nodes, of which %v are down; tight cap: %t; quota: %d", c.nodes, c.Down(), c.tightCap, c.state.Allowance("u0").Accelerators)}
	for _, project := range c.projects {
		lines = append(lines, fmt.Sprintf("%+v", c.state.Account(project)))
	}
	for job := range c.state.Jobs(state.Queued, state.Running, state.Stopping) {
		lines = append(lines, fmt.Sprintf("%d %v: %s/%s size %d priority %d preemptible %t cpus %d list %q on %v spares %v of %d", job.ID, job.State, job.Project, job.User,
			job.Accelerators, job.Priority, job.Preemptible, job.MilliCPUs/1000, job.NodeList, nodesOf(job.Placement), job.SpareNodes, job.Spares))
	}
	c.Fatal(strings.Join(slices.Concat(lines, c.history), "\n"))
}
