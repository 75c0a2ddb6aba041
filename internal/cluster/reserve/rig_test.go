package reserve

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// An accelerator of this hardware needs each above its floor for the least level.
var hardware = site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}

const each = 400

// rig is a state, its leader's planner, and a scheduler whose name is "s/".
type rig struct {
	*testing.T
	*state.State
	Planner
	World
	now     site.Time
	silent  map[site.NodeID]bool
	request Request
	// deferred is as in [state.Adopt].
	deferred bool
	// divisible makes every claim so, as those of the check for Kueue are.
	divisible bool
	// applied, if set, is called after each command with the state before it.
	applied func(before *state.State, c *state.Command)
}

// newRig has a node for each pool, with ids from 1.
func newRig(t *testing.T, pools ...Pool) *rig {
	t.Helper()
	r := &rig{T: t, State: state.New(state.DefaultLeast), now: 1e18, silent: map[site.NodeID]bool{}, request: Request{Scheduler: "s/"}}
	r.Alive = func(id site.NodeID) bool { return !r.silent[id] }
	r.Ramp = func(string, int, *state.Node) bool { return true }
	r.apply(state.Command{SetCap: &state.SetCap{Watts: 1e7}})
	for i, pool := range pools {
		spec := state.NodeSpec{Name: fmt.Sprint("n", i+1), Feeder: pool.Feeder, Hardware: hardware, Mode: site.Adopt}
		if pool.Shadow {
			spec.Mode, spec.Hardware.Floor = site.Shadow, hardware.Peak
		}
		r.apply(state.Command{Enrol: &spec})
	}
	return r
}

// apply applies a command as it would come out of the log.
func (r *rig) apply(c state.Command) state.Result {
	r.Helper()
	c.At = r.now
	logged, err := state.DecodeCommand(c.Encode())
	if err != nil {
		r.Fatal(err)
	}
	before := r.Clone()
	result, _ := r.Apply(logged)
	if result.Refusal != nil {
		r.Fatal(result.Refusal)
	}
	if r.applied != nil {
		r.applied(before, &c)
	}
	return result
}

// powers sets a cap so that it powers so many accelerators.
func (r *rig) powers(limit state.Cap, accelerators site.Watts) {
	r.Helper()
	c := &state.SetCap{Watts: r.Under(limit).Floors + accelerators*each + 1}
	if limit != state.WholeSite {
		c.Feeder = new(site.FeederID(limit))
	}
	r.apply(state.Command{SetCap: c})
}

// settle repeats the scheduler's request, and applies plans until there is none.
func (r *rig) settle() {
	r.Helper()
	for range 10 {
		r.now = r.now.Add(100 * time.Millisecond)
		r.Ask(r.now, r.request)
		plan := r.Plan(r.now, r.State, r.World)
		if plan == nil {
			return
		}
		r.apply(state.Command{Admission: plan})
	}
	r.Fatalf("the plans do not end: %+v", r.Plan(r.now, r.State, r.World))
}

// on claims count accelerators on each of some nodes.
func on(name string, count int, nodes ...site.NodeID) Claim {
	claim := Claim{Gang: "s/" + name, Nodes: map[site.NodeID]int{}}
	for _, id := range nodes {
		claim.Nodes[id] = count
	}
	return claim
}

func sized(name string, count int, pools ...Pool) Claim {
	return Claim{Gang: "s/" + name, Accelerators: count, PerNode: min(count, 8), Pools: pools}
}

// claim has the scheduler make these claims.
func (r *rig) claim(claims ...Claim) {
	r.Helper()
	for i := range claims {
		claims[i].Divisible = claims[i].Divisible || r.divisible
	}
	r.request.Claims = claims
	r.settle()
}

// want checks the verdict on each claim.
func (r *rig) want(verdicts ...Verdict) {
	r.Helper()
	r.settle()
	var got []Verdict
	for i := range r.request.Claims {
		got = append(got, r.Judge(r.State, &r.request.Claims[i]).Verdict)
	}
	if !slices.Equal(got, verdicts) {
		r.Fatalf("the verdicts are %v, want %v", got, verdicts)
	}
}

// run has a node say that a gang now uses these accelerators there, and end its task if they are none.
func (r *rig) run(name string, id site.NodeID, slots site.Slots) {
	r.Helper()
	gang := "s/" + name
	work := slices.DeleteFunc(slices.Clone(r.Node(id).Work), func(w state.Work) bool { return w.Gang == gang })
	if slots != 0 {
		work = append(work, state.Work{Gang: gang, User: "ada", Slots: slots, Members: 1})
	}
	r.apply(state.Command{Adopt: &state.Adopt{Node: id, Work: work, Overdue: true, Checked: true, Deferred: r.deferred}})
	if _, task := r.GangTask(id, gang); task != nil && slots == 0 {
		r.apply(state.Command{Ends: []state.End{{Node: id, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskDone}}}})
	}
}

// wantCeiling checks the ceiling of a gang's task on a node, which is 0 once it is admitted.
func (r *rig) wantCeiling(name string, id site.NodeID, want site.Watts) {
	r.Helper()
	r.settle()
	if _, task := r.GangTask(id, "s/"+name); task.Ceiling != want {
		r.Fatalf("%s has a ceiling of %v on node %d, want %v", name, task.Ceiling, id, want)
	}
}

// own enrols a node for splay's own queue, and queues a job for all of it.
func (r *rig) own() state.Start {
	r.Helper()
	node := r.apply(state.Command{Enrol: &state.NodeSpec{Name: "own", Hardware: hardware}}).Node
	job := r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "bob", Accelerators: 8}}}).Job
	return state.Start{Job: job, Attempt: 1, Placement: []state.Piece{{Node: node, Slots: 0xff}}}
}
