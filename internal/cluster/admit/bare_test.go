package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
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
			job := r.add(state.Spec{User: "u", Reserves: true}, 0)
			r.run(10*time.Second, nil)
			openbug.Expect(t, "a job with no accelerator waits for watts", !r.started(job), "the job waits: %s", r.why(job))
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
