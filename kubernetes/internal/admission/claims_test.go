package admission

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/reserve"
	"splay/kubernetes/internal/gang"
)

var unreserved = []string{"QuotaReserved", "Requeued", "podSetAssignments", "none"}

func TestAMistypedSizeIsClaimedAsTooLarge(t *testing.T) {
	for _, typo := range []string{"80Gi", "4294967297", "1e30"} {
		r := newRig(t)
		spec := strings.Replace(asks(7), `"7"`, `"`+typo+`"`, 1)
		r.workload("queued", 0, 0, pending, "", append(unreserved, `"priority"`, spec)...)
		r.workload("reserved", 0, 0, pending, "", `"priority"`, spec)
		r.wantPassed(8)
		for _, claim := range r.splay.asked.GetClaims() {
			if claim.GetGpus() != vast {
				t.Errorf("%s is claimed as %v", typo, claim)
			}
		}
		r.wantPatch("reserved", "a higher cap")
	}
}

func TestAWorkloadThatCannotBeReadStopsNoOther(t *testing.T) {
	r := newRig(t)
	r.workload("odd", 0, 0, pending, "", `"priority"`, strings.Replace(asks(7), `"7"`, `"many"`, 1))
	r.workload("good", 0, 1, pending, "")
	r.splay.powers = 8
	if err := r.Update(t.Context(), time.Now()); err == nil || !strings.Contains(err.Error(), "odd") || !slices.Equal(r.passes, []string{"good"}) {
		t.Errorf("%v passed (%v)", r.passes, err)
	}
}

func TestAGangIsShedOnlyIfAllItsWorkloadsAllowIt(t *testing.T) {
	spec := strings.Replace(asks(4), `"template": {`, `"template": {"metadata": {"annotations": {"splay/gang": "ours"}}, `, 1)
	for _, state := range []string{ready, pending} { // the second ran before its queue had the check
		r := newRig(t)
		r.workload("learner", 1000, 4, state, "Admitted", `"priority"`, spec)
		r.workload("rollouts", -10, 4, ready, "Admitted", `"priority"`, spec)
		r.workload("alone", -10, 4, ready, "Admitted")
		r.wantPassed(16)
		if got := r.splay.asked.GetSheddable(); !slices.Equal(got, []string{gang.Name("", "alone")}) {
			t.Errorf("%v are offered", got)
		}
		r.splay.shed = []string{gang.Name("", "ours")}
		r.wantPassed(16)
		if slices.ContainsFunc(r.patches, func(p string) bool { return strings.HasPrefix(p, "learner") && strings.Contains(p, retry) }) {
			t.Error("the learner was evicted")
		}
	}
}

func TestAWorkloadIsListedAsEndedForAsLongAsItMayBeStopping(t *testing.T) {
	r := newRig(t)
	r.workload("evicted", 0, 0, pending, "Evicted", append(unreserved, `"priority"`, asks(4))...)
	r.answer = &pb.ReserveResponse{Stopping: []string{gang.Name("", "deleted")}}
	if err := r.Update(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	if got := r.splay.asked.GetEnded(); !slices.Equal(got, []string{gang.Name("", "deleted"), gang.Name("", "evicted")}) {
		t.Errorf("%v are ended", got)
	}
}

// racks adds three nodes, each on a feeder and in a rack of its own. The second is cordoned.
func (r *rig) racks() {
	for id := uint32(1); id <= 3; id++ {
		r.splay.nodes = append(r.splay.nodes, &pb.NodeRoom{Id: id, Name: fmt.Sprint("n", id), Feeder: id, Rack: fmt.Sprint("r", id)})
		r.add(r.nodes, fmt.Sprintf(`{"kind": "Node", "spec": {"unschedulable": %v}, "status": {"allocatable": {"nvidia.com/gpu": "8"}}, "metadata": {"name": "n%d",
			"labels": {"splay/feeder": "%[2]d", "splay/rack": "r%[2]d", "host": "n%[2]d.example", "block": "b%d"}}}`, id == 2, id, id%2))
	}
}

func TestAClaimSaysWhatItStartsAndWhereThatMayLand(t *testing.T) {
	r := newRig(t)
	r.racks()
	r.workload("a", 0, 8, pending, "")
	r.wantPassed(0)
	claim := r.splay.asked.GetClaims()[0]
	if reserve.NodeSet(claim.GetAllowedNodes()) != reserve.NewNodeSet(1, 3) || claim.GetStartingGpus() != 8 || !claim.GetRacks() {
		t.Errorf("the claim is %v", claim)
	}
}

func TestTheNodesThatKueueHasChosenAreClaimedAndNotOverruled(t *testing.T) {
	for assignment, want := range map[string]*pb.Claim{
		`{"levels": ["host"], "slices": [{"domainCount": 2, "podCounts": {"individual": [2, 1]},
			"valuesPerLevel": [{"individual": {"prefix": "n", "roots": ["1", "3"], "suffix": ".example"}}]}]}`: {NodeGpus: map[uint32]uint32{1: 8, 3: 4}},
		`{"levels": ["block"], "slices": [{"domainCount": 1, "podCounts": {"universal": 3},
			"valuesPerLevel": [{"universal": "b1"}]}]}`: {AllowedNodes: []byte(reserve.NewNodeSet(1, 3))},
	} {
		r := newRig(t)
		r.racks()
		r.workload("a", 0, 12, pending, "", `"priority"`, asks(4), `"count": 1`, `"count": 3, "topologyAssignment": `+assignment)
		r.wantPassed(0)
		claim := r.splay.asked.GetClaims()[0]
		if !maps.Equal(claim.GetNodeGpus(), want.GetNodeGpus()) || !slices.Equal(claim.GetAllowedNodes(), want.GetAllowedNodes()) || len(claim.GetPools()) > 0 {
			t.Errorf("the claim is %v, want %v", claim, want)
		}
	}
}

func TestAWorkloadThatWaitsForACurtailmentGivesUpItsQuota(t *testing.T) {
	r := newRig(t)
	r.splay.curtailed = gang.Name("", "long")
	r.workload("long", 0, 8, pending, "")
	r.workload("short", 0, 0, pending, "", append(unreserved, `"priority"`, asks(1))...)
	r.wantPassed(8)
	r.wantPatch("long", "curtailment")
	r.wantPatch("long", "Evicted")

	queued := append([]string{`"splay", "state"`, `"splay", ` + r.written() + `, "state"`, `"conditions"`, `"requeueState": {"requeueAt": "2999-01-01T00:00:00Z"}, "conditions"`}, unreserved...)
	r.workload("long", 0, 8, pending, "", queued...)
	r.splay.curtailed = gang.Scheduler + "long.0"
	r.wantPassed(8)
	if slices.ContainsFunc(r.patches, func(p string) bool { return strings.Contains(p, "remove") }) {
		t.Errorf("it is queued again during the curtailment: %v", r.patches)
	}
	r.splay.curtailed = ""
	r.wantPassed(8)
	r.wantPatch("long", "remove")
}

func TestAWorkloadIsDivisibleOnlyIfItsPodsCanBeHeldBack(t *testing.T) {
	r := newRig(t)
	r.workload("job", 1, 8, pending, "")
	r.workload("group", 0, 8, pending, "", `"uid"`, `"ownerReferences": [{"kind": "Pod", "uid": "p"}], "uid"`)
	want := func(job, group bool) {
		t.Helper()
		r.wantPassed(0)
		if claims := r.splay.asked.GetClaims(); claims[0].GetDivisible() != job || claims[1].GetDivisible() != group {
			t.Errorf("the claims are %v", claims)
		}
	}
	want(false, false)
	r.Gate.called.Store(true)
	want(true, false)
	r.add(r.pods, `{"kind": "Pod", "metadata": {"name": "p", "uid": "p"}, "spec": {"schedulingGates": [{"name": "kueue.x-k8s.io/admission"}, {"name": "splay/power"}]}}`)
	want(true, true)
}

func TestAWorkloadThatIsPassedBeforeTheWiringCanBePlacedLater(t *testing.T) {
	r := newRig(t)
	r.racks()
	for _, node := range r.splay.nodes {
		node.Feeder = 1
	}
	r.Gate.called.Store(true)
	r.workload("a", 0, 8, pending, "")
	r.wantPassed(8, "a")
	labelled := slices.ContainsFunc(r.patches, func(p string) bool { return strings.Contains(p, PlacedLabel) })
	if !labelled {
		t.Errorf("the patches are %v", r.patches)
	}
}

func TestTheLargestPodLeavesTheSmallerOnesTheirRoom(t *testing.T) {
	six, four := caps{limits: "six"}, caps{limits: "four"}
	p := placing{each: 4, all: reserve.Members{4: 1, 3: 2}}
	if got := p.shareOut(map[caps]int{six: 6, four: 4}); got[six] != 0 || got[four] != 1 {
		t.Errorf("it may go to %v", got)
	}
}

func TestARequestNamesTheNodesThatOfferTooFewAccelerators(t *testing.T) {
	r := newRig(t)
	r.racks()
	r.splay.nodes[0].Gpus, r.splay.nodes[2].Gpus = 9, 8
	r.wantPassed(0)
	if usable := r.splay.asked.GetUsableGpus(); len(usable) != 1 || usable[1] != 8 {
		t.Errorf("the request has %v", usable)
	}
}

func TestAPodIsClaimedBesideTheOneThatItReplaces(t *testing.T) {
	r := newRig(t)
	r.racks()
	r.workload("a", 0, 8, ready, "Admitted", `"priority"`, asks(8))
	const pod = `{"kind": "Pod", "metadata": {"name": %q, "uid": %[1]q, %s "annotations": {%q: "a"}},
		"spec": {%s, "containers": [{"resources": {"limits": {"nvidia.com/gpu": "8"}}}]}}`
	r.add(r.pods, fmt.Sprintf(pod, "old", `"deletionTimestamp": "2020-01-01T00:00:00Z",`, gang.Checks.ID, `"nodeName": "n1"`))
	r.add(r.pods, fmt.Sprintf(pod, "new", "", gang.Checks.ID, `"schedulingGates": [{"name": "splay/power"}]`))
	r.wantPassed(16)
	if claim := r.splay.asked.GetClaims()[0]; claim.GetGpus() != 16 || claim.GetPlacingGpus() != 16 {
		t.Errorf("the claim is %v", claim)
	}
}

func TestOnlyTheFirstPodsAreKeptToTheFeederThatHadTheWatts(t *testing.T) {
	r := newRig(t)
	r.racks()
	r.Gate.called.Store(true)
	r.workload("a", 0, 8, pending, "", `"priority"`, asks(8))
	r.wantPassed(8, "a")
	if all := strings.Join(r.patches, ""); strings.Contains(all, "nodeSelector") {
		t.Errorf("all its pods are bound: %s", all)
	}
	const pod = `{"kind": "Pod", "metadata": {"name": "first", "uid": "first", "annotations": {%q: "a"}},
		"spec": {"schedulingGates": [{"name": "splay/power"}], "containers": [{"resources": {"limits": {"nvidia.com/gpu": "8"}}}]}}`
	r.add(r.pods, fmt.Sprintf(pod, gang.Checks.ID))
	r.wantPassed(8)
	r.wantPatch("first", `"/spec/nodeSelector","value":{"splay/feeder":"3"}`)
}
