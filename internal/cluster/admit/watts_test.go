package admit

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// enrolPeak enrols a node of 8 whose accelerators need peak/2 − 100 W above their floors.
func (r *rig) enrolPeak(model string, peak site.Watts, feeder site.FeederID) {
	id := r.apply(state.Command{Enrol: &state.NodeSpec{
		Name: fmt.Sprint("n", r.state.Total().Nodes), Feeder: feeder, Model: model, Hardware: site.Hardware{Accelerators: 8, Peak: peak, Floor: 100},
	}}).Node
	r.SetAlive(id, true)
}

func emptyRig(t *testing.T) *rig {
	r := newRig(t, 1, 1, 1)
	r.Admitter = New(state.New(state.DefaultLeast))
	return r
}

// leaveFeeder sets a feeder's cap to some watts over its floors.
func (r *rig) leaveFeeder(id site.FeederID, watts site.Watts) {
	r.apply(state.Command{SetCap: &state.SetCap{Feeder: &id, Watts: r.state.Feeders()[id].Floors + watts}})
}

func TestAJobThatNoFeederCanPowerIsRefusedOrHoldsNobodyBack(t *testing.T) {
	r := newRig(t, 2, 8, 2)
	r.shape = state.Even
	r.submit("resident", 0, 16, time.Second)
	r.tick()
	large := r.submit("big", 0, 8, 0)
	r.leaveFeeder(0, 5*400)
	r.leaveFeeder(1, 5*400)
	if r.state.NeverFits(r.state.Job(large).Demand()) == nil {
		t.Error("another such job would be taken")
	}
	r.await(r.submit("small", 0, 1, time.Second), 2*time.Second, nil)
	r.waits(large, "power: it needs 8 accelerators of one model in equal parts")
	r.leaveFeeder(1, 8*400)
	r.await(large, 2*time.Second, nil)
}

func TestAJobOnCheapAcceleratorsIsNotJudgedByTheMean(t *testing.T) {
	for _, model := range []string{"small", ""} {
		for _, shape := range []state.Shape{state.Even, state.Split} {
			r := emptyRig(t)
			r.enrolPeak("large", 1000, 0)
			r.enrolPeak("small", 400, 0)
			r.setCap(r.state.Total().Floors + 900)
			r.await(r.add(state.Spec{Accelerators: 8, Model: model, Shape: shape}, 0), time.Second, nil)
		}
	}
}

// On any site, with some nodes down, a job that is taken either starts alone or lets another pass, if their peaks leave room for one.
// With all nodes up it starts.
func TestEveryJobThatIsTakenStartsOnAnEmptySite(t *testing.T) {
	taken, passed := 0, 0
	for seed := range uint64(1500) {
		r, pick := emptyRig(t), rand.New(rand.NewPCG(seed, 0)).IntN
		nodes := 3 + pick(5)
		for i := range nodes {
			r.enrolPeak([]string{"a", "a", "b"}[pick(3)], site.Watts(400+300*pick(3)), site.FeederID(i%3))
		}
		for id := range site.FeederID(3) {
			r.leaveFeeder(id, site.Watts(400+pick(4000)))
		}
		r.setCap(r.state.Total().Floors + site.Watts(400+pick(8000)))
		spec := state.Spec{Accelerators: 2 + pick(20), Shape: []state.Shape{state.Even, state.Split}[pick(2)], Model: []string{"", "a"}[pick(2)]}
		if spec.Shape == state.Even {
			spec.Nodes = min(pick(4), spec.Accelerators)
		}
		if r.state.NeverFits(spec.Demand()) != nil {
			continue
		}
		taken++
		down := site.NodeID(1 + pick(nodes))
		r.SetAlive(down, false)
		job := r.add(spec, time.Second)
		other := r.submit("other", 0, 1, time.Second)
		if r.powersOneBeside(down) {
			passed++
			r.await(other, scatteredFor+3*time.Second, nil)
		} else {
			r.run(scatteredFor+3*time.Second, nil)
			r.waitsForSilent(other, down)
		}
		r.SetAlive(down, true)
		r.await(job, scatteredFor+3*time.Second, nil)
		r.await(other, scatteredFor+3*time.Second, nil)
	}
	if passed < 100 || taken < 300 {
		t.Errorf("only %d jobs were taken, and %d could be passed", taken, passed)
	}
}

// powersOneBeside reports whether an empty site could power an accelerator with some node at its peak.
func (r *rig) powersOneBeside(id site.NodeID) bool {
	silent := r.state.Node(id)
	for node := range r.state.Nodes(0) {
		left := r.state.FeederSpare(node.Feeder)
		if node.Feeder == silent.Feeder {
			left -= silent.Weight()
		}
		if node.ID != id && r.state.LeastWatts(&node.Hardware) <= min(left, r.state.Spare()-silent.Weight()) {
			return true
		}
	}
	return false
}

// fail takes some of a node's accelerators out of service, and puts the others back.
func (r *rig) fail(id site.NodeID, slots site.Slots) {
	spec := r.state.Node(id).NodeSpec
	spec.OutOfService = slots
	r.apply(state.Command{Enrol: &spec})
}

// A sound accelerator needs 400 W above its floor, and a failed one may hold 900 W.
func TestNoJobStartsOnTheWattsOfFailedAccelerators(t *testing.T) {
	for name, leave := range map[string]func(*rig, site.Watts){
		"site":   func(r *rig, watts site.Watts) { r.setCap(r.state.Total().Floors + watts) },
		"feeder": func(r *rig, watts site.Watts) { r.leaveFeeder(0, watts) },
	} {
		t.Run(name, func(t *testing.T) {
			r := emptyRig(t)
			r.enrolPeak("", 1000, 0)
			leave(r, 4*900+4*400-1)
			first := r.submit("ada", 0, 4, 5*time.Second)
			r.await(first, time.Second, nil)
			r.fail(1, r.state.Job(first).Placement[0].Slots)
			large := r.submit("bob", 0, 4, 0)
			r.await(r.submit("eve", 0, 3, time.Second), time.Second, nil)
			if r.run(state.MisfitGrace+2*misfitEvery, nil); r.state.Job(large).State != state.Queued || r.started(large) {
				t.Fatalf("a job with too few watts is %v", r.state.Job(large).State)
			}
			if why := r.why(large); !strings.Contains(why, "kept for accelerators that are out of service, as on node n0 (reset them, or ") {
				t.Errorf("it waits for %q", why)
			}
			r.fail(1, 0)
			r.await(large, time.Second, nil)
		})
	}
}

func TestJobsThatEachFitBesideFailedAcceleratorsDoNotAllStart(t *testing.T) {
	r := emptyRig(t)
	r.enrolPeak("", 1000, 0)
	r.setCap(r.state.Total().Floors + 2*900 + 3*400)
	r.fail(1, 0b11)
	for range 6 {
		r.submit("ada", 0, 1, 0)
	}
	if r.run(time.Minute, nil); r.state.Count(state.Running) != 3 {
		t.Errorf("%d jobs run, want 3", r.state.Count(state.Running))
	}
}
