package admission

import (
	"fmt"
	"strings"
	"testing"
)

// slice adds a workload of an elastic Job whose pods have 4 accelerators each, and all belong to one gang.
func (r *rig) slice(name, replaces string, pods int, state, condition string, finished bool, more ...string) {
	count := `"count": ` + fmt.Sprint(pods)
	spec := strings.NewReplacer(`"count": 2`, count, `{"spec"`, `{"metadata": {"annotations": {"splay/workload": "job"}}, "spec"`).Replace(asks(4))
	edits := []string{
		`"priority"`, spec, `"count": 1`, count,
		`"resourceVersion"`, `"annotations": {"` + replacesAnnotation + `": "/` + replaces + `"}, "resourceVersion"`,
	}
	if finished {
		edits = append(edits, `"conditions": [`, `"conditions": [{"type": "Finished", "status": "True"}, `)
	}
	r.workload(name, 0, 4*pods, state, condition, append(edits, more...)...)
}

func TestAJobThatGrowsAsksOnlyForWhatItAdds(t *testing.T) {
	for _, finished := range []bool{true, false} { // Kueue finishes the old workload a moment later
		r := newRig(t)
		r.slice("first", "", 2, ready, "Admitted", false)
		r.wantPassed(8)
		r.slice("first", "", 2, ready, "Admitted", finished)
		r.slice("second", "first", 3, pending, "", finished)
		r.slice("third", "second", 4, pending, "", false)
		const pod = `{"kind": "Pod", "metadata": {"name": %q, "annotations": {"splay/workload": "job"}},
			"spec": {%s, "containers": [{"resources": {"limits": {"nvidia.com/gpu": "4"}}}]}}`
		r.add(r.pods, fmt.Sprintf(pod, "a", `"nodeName": "n1"`))
		r.add(r.pods, fmt.Sprintf(pod, "b", `"nodeName": "n1"`))
		r.add(r.pods, fmt.Sprintf(pod, "added", `"schedulingGates": [{"name": "splay/power"}]`))
		r.wantPassed(15)
		if claims := r.splay.asked.GetClaims(); len(claims) != 1 || claims[0].GetGpus() != 16 || claims[0].GetStartingGpus() != 8 {
			t.Errorf("the claims are %v", claims)
		}
		if len(r.splay.asked.GetEnded()) > 0 {
			t.Error("the pods that run have lost their watts")
		}
		r.wantPassed(16, "third")
		if err := r.pods.Replace(nil, ""); err != nil {
			t.Fatal(err)
		}
		r.workload("small", 0, 1, pending, "")
		r.wantPassed(16)
		r.wantPassed(17, "small")
	}
}

func TestAGrowthThatIsTooLargeDoesNotEvictItsJob(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 9, pending, "", false)
	r.workload("queued", 0, 0, pending, "", "QuotaReserved", "Requeued")
	r.wantPassed(12)
	r.wantPatch("second", "waiting for a higher cap")
	if patches := strings.Join(r.patches, "\n"); strings.Contains(patches, "Evicted") {
		t.Error(patches)
	}
}

func TestAJobThatShrinksGivesItsWattsBack(t *testing.T) {
	r := newRig(t)
	r.workload("job", 0, 12, ready, "Admitted", `"priority"`, asks(4), `"count": 1`, `"count": 3`)
	r.workload("next", 0, 4, pending, "")
	r.wantPassed(12, "next")
}

func TestAGrownJobThatWasEvictedAsksForItsWholeSize(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 3, pending, "", false, `"conditions": [`, `"conditions": [{"type": "Evicted", "status": "False"}, `)
	r.wantPassed(11)
	if claims := r.splay.asked.GetClaims(); len(claims) != 1 || claims[0].GetStartingGpus() != 12 {
		t.Errorf("none of its pods runs, and the claims are %v", claims)
	}
	r.wantPassed(12, "second")
}
