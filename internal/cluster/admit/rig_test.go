package admit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
	"splay/test/digests"
)

const step = 100 * time.Millisecond

// rig runs an Admitter on a State, and ends each job when its time is up.
type rig struct {
	testing.TB
	*Admitter
	now     site.Time
	random  *rand.Rand
	ramp    Ramp
	lengths map[site.JobID]time.Duration // 0 is for ever
	endings map[site.Time][]state.Start
	// Jobs that topUp and submit make have this shape, and with limits their length as their time limit.
	shape  state.Shape
	limits bool
	// fails says whether a job fails at once on a node.
	fails func(*state.Job, site.NodeID) bool
	// planned is told of each plan before it is applied.
	planned func(Plan)
}

func newRig(t testing.TB, nodes, width, feeders int) *rig {
	r := &rig{
		TB: t, Admitter: New(state.New(state.DefaultLeast)), now: 1e18, random: rand.New(rand.NewPCG(1, 2)),
		ramp:    func(*state.Job, []state.Piece) bool { return true },
		lengths: map[site.JobID]time.Duration{}, endings: map[site.Time][]state.Start{},
		shape: state.Split, fails: func(*state.Job, site.NodeID) bool { return false }, planned: func(Plan) {},
	}
	digests.NoteAtEnd(t, "state", func() any { return r.state })
	r.setCap(site.Watts(nodes*width) * 1500)
	for i := range nodes {
		r.enrol("", width, site.FeederID(i*feeders/nodes))
	}
	return r
}

func (r *rig) enrol(model string, width int, feeder site.FeederID) site.NodeID {
	id := r.apply(state.Command{Enrol: &state.NodeSpec{
		Name: fmt.Sprint("n", r.state.Total().Nodes), Feeder: feeder, Model: model,
		Hardware: site.Hardware{Accelerators: width, Peak: 2000, Floor: 600},
	}}).Node
	r.SetAlive(id, true)
	return id
}

func (r *rig) apply(c state.Command) state.Result {
	c.At = r.now
	digests.Note("commands", &c)
	result, changes := r.state.Apply(&c)
	if result.Refusal != nil {
		r.Fatal(result.Refusal)
	}
	r.Follow(changes)
	for _, change := range changes.Jobs {
		if job := change.New; job.State == state.Stopping && change.Old.State == state.Running { // it takes all its grace
			r.endAfter(job.GracePeriod(), state.Start{Job: job.ID, Attempt: job.AttemptNumber})
		}
	}
	return result
}

func (r *rig) setCap(watts site.Watts) { r.apply(state.Command{SetCap: &state.SetCap{Watts: watts}}) }

func (r *rig) submit(user string, priority int32, size int, length time.Duration) site.JobID {
	spec := state.Spec{User: user, Priority: priority, Accelerators: size}
	if r.limits {
		spec.TimeLimit = length
	}
	return r.add(spec, length)
}

func (r *rig) add(spec state.Spec, length time.Duration) site.JobID {
	spec.User, spec.Shape = cmp.Or(spec.User, "u"), cmp.Or(spec.Shape, r.shape)
	id := r.apply(state.Command{Submit: &state.Submit{Spec: spec}}).Job
	r.lengths[id] = length
	return id
}

// about returns a length between half and one and a half times mean.
func (r *rig) about(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(r.random.Int64N(int64(mean)))
}

// topUp keeps at least count of a user's jobs waiting.
func (r *rig) topUp(count int, user string, size func() int, mean time.Duration) {
	for r.state.User(user).Queued < count {
		r.submit(user, 0, size(), r.about(mean))
	}
}

func of(size int) func() int { return func() int { return size } }

func (r *rig) endAfter(d time.Duration, attempt state.Start) {
	at := r.now.Add(max(d.Truncate(step), step))
	r.endings[at] = append(r.endings[at], attempt)
}

// end ends an attempt, unless it has ended already.
func (r *rig) end(attempt state.Start) {
	job := r.state.Job(attempt.Job)
	for _, piece := range job.Placement {
		status := wire.TaskStatus{Job: job.ID, Attempt: attempt.Attempt, State: wire.TaskDone}
		if r.fails(job, piece.Node) {
			status.State, status.ExitCode = wire.TaskFailed, 1
		} else if job.State == state.Stopping {
			status.State = wire.TaskStopped
		}
		r.apply(state.Command{Ends: []state.End{{Node: piece.Node, Status: status}}})
	}
}

// tick passes one step. All that is planned must be taken by the applier.
func (r *rig) tick() {
	r.now = r.now.Add(step)
	for _, attempt := range r.endings[r.now] {
		r.end(attempt)
	}
	delete(r.endings, r.now)
	if asides, returns := r.Asides(r.now); len(asides)+len(returns) > 0 {
		r.apply(state.Command{Asides: asides, Returns: returns})
	}
	r.Wake()
	for plan := r.Plan(r.now, r.ramp); !plan.Empty(); plan = r.Plan(r.now, r.ramp) {
		r.planned(plan)
		r.apply(state.Command{Starts: plan.Starts, Phased: true, Preemptions: plan.Preemptions, Nominations: plan.Nominations, Recovery: plan.Recovers()})
		for _, p := range plan.Preemptions {
			if !r.state.Job(p.Job).Preempted {
				r.Fatalf("the applier turned down %+v", p)
			}
		}
		for _, start := range plan.Starts {
			job := r.state.Job(start.Job)
			switch {
			case job.AttemptNumber != start.Attempt:
				r.Fatalf("the applier turned down %+v", start)
			case slices.ContainsFunc(start.Placement, func(p state.Piece) bool { return r.fails(job, p.Node) }):
				r.endAfter(step, start)
			case r.lengths[job.ID] > 0:
				r.endAfter(r.lengths[job.ID], start)
			}
		}
	}
}

// parts returns how many accelerators a job has on each of its nodes.
func (r *rig) parts(id site.JobID) (parts []int) {
	for _, piece := range r.state.Job(id).Placement {
		parts = append(parts, piece.Slots.Count())
	}
	return parts
}

// run passes some time, and returns the mean share of accelerators in use.
func (r *rig) run(d time.Duration, each func()) float64 {
	used := 0
	for range d / step {
		if each != nil {
			each()
		}
		r.tick()
		used += r.state.Total().Used
	}
	return float64(used) / float64(d/step) / float64(r.state.Total().Accelerators)
}

func (r *rig) started(id site.JobID) bool { return r.state.Job(id).AttemptNumber > 0 }

// await returns how long a job took to start, and fails if that is over limit.
func (r *rig) await(id site.JobID, limit time.Duration, each func()) time.Duration {
	r.Helper()
	began := r.now
	for !r.started(id) {
		if r.run(step, each); r.now.Sub(began) > limit {
			r.Fatalf("job %d still waits after %v: %s", id, limit, r.why(id))
		}
	}
	return r.now.Sub(began)
}

func (r *rig) why(id site.JobID) string {
	reason := r.Why(r.now, r.state.Job(id))
	digests.Note("reasons", r.now, id, reason)
	return reason
}
