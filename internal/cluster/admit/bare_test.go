package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAJobWithNoAcceleratorWaitsForNoWatts(t *testing.T) {
	const floors, least = 4 * 4 * 600, 400
	for name, scarcity := range map[string]func(*rig){
		"the site's cap is cut": func(r *rig) { r.setCap(floors + least) },
		"the feeder's cap is cut": func(r *rig) {
			r.apply(state.Command{SetCap: &state.SetCap{Watts: floors + least, Feeder: new(site.FeederID)}})
		},
		"watts are kept for a gang": func(r *rig) {
			r.setCap(floors + 12*least)
			r.submit("other", 0, 8, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rackedRig(t, 1, 4, 1)
			r.await(r.submit("u", 0, 8, 0), time.Second, nil)
			scarcity(r)
			r.run(awaitLikeFor+time.Second, nil)
			r.await(r.add(state.Spec{User: "u", Reserves: true}, 0), 10*time.Second, nil)
		})
	}
}

func TestAJobWithNoAcceleratorStartsAlthoughItsUserIsOverQuota(t *testing.T) {
	r := rackedRig(t, 1, 4, 1)
	r.await(r.submit("u", 0, 8, 0), time.Second, nil)
	r.apply(state.Command{SetQuota: &state.SetQuota{User: "u", Quota: state.Quota{Accelerators: new(1)}}})
	r.await(r.add(state.Spec{User: "u", Reserves: true}, 0), 10*time.Second, nil)
}

func TestAJobWithNoAcceleratorIsToldOfAModelThatTheSiteLacks(t *testing.T) {
	spec := state.Spec{Reserves: true, Shape: state.Even, Model: "h100"}
	if refusal := rackedRig(t, 1, 1, 1).state.NeverFits(spec.Demand()); refusal == nil || !strings.Contains(refusal.Reason, `"h100"`) {
		t.Errorf("the refusal is %v", refusal)
	}
}

// The running job has the least level only with the gap that the idle node lends.
func TestAJobWithNoAcceleratorTakesBackNoGapThatIsInUse(t *testing.T) {
	r := emptyRig(t)
	r.shape = state.Even
	hardware := site.Hardware{Accelerators: 4, Peak: 2000, Floor: 600, Idle: 100, NodeIdle: 400}
	for _, name := range []string{"a", "b"} {
		r.SetAlive(r.apply(state.Command{Enrol: &state.NodeSpec{Name: name, Hardware: hardware, Resources: state.MaxResources}}).Node, true)
	}
	r.await(r.add(state.Spec{Accelerators: 4, NodeList: "b"}, 0), time.Second, nil)
	r.setCap(r.state.Total().Floors)
	waking := r.add(state.Spec{Reserves: true, NodeList: "a"}, 0)
	r.await(r.add(state.Spec{Reserves: true}, 0), 10*time.Second, nil)
	if r.started(waking) || len(r.state.NodeByName("a").Assignment.Tasks) > 0 {
		t.Error("the idle node was woken")
	}
}
