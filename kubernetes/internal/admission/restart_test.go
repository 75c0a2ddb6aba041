package admission

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/reserve"
	"splay/kubernetes/internal/gang"
)

// setAside edits a workload to be one that the check has set aside.
var setAside = append([]string{
	`"splay", "state"`, `"splay", "requeueAfterSeconds": 600, "state"`, `"admission"`, `"requeueState": {"requeueAt": "2999-01-01T00:00:00Z"}, "admission"`,
}, unreserved...)

// written returns what a workload's check has beside its state, once the last patch that set it aside has been applied.
func (r *rig) written() string {
	r.Helper()
	updates := regexp.MustCompile(`"podSetUpdates":.*?,"requeueAfterSeconds":600`).FindString(strings.Join(r.patches, "\n"))
	if updates == "" {
		r.Fatalf("no workload was set aside: %v", r.patches)
	}
	return updates
}

// wantReturn checks whether a workload that is aside goes back into the queue.
func (r *rig) wantReturn(powerable uint32, want bool) {
	r.Helper()
	r.wantPassed(powerable)
	if slices.ContainsFunc(r.patches, func(p string) bool { return strings.Contains(p, `"remove","path":"/status/requeueState`) }) != want {
		r.Errorf("with power for %d, the patches are %v", powerable, r.patches)
	}
}

func TestAdmittedWorkloadsGetTheirWattsBackFirstAfterASilence(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		r := newRig(t)
		r.workload("admitted", 0, 16, ready, "Admitted")
		r.splay.powers = 17
		if !restarts {
			r.wantPassed(17)
		}
		r.splay.held = map[string]*pb.Reservation{}
		r.workload("newcomer", 0, 8, pending, "")
		for range 2 {
			if err := r.Update(t.Context(), time.Now().Add(reserve.ReservationsLast)); err != nil {
				t.Fatal(err)
			}
		}
		if len(r.passes) > 0 || r.splay.held[gang.Name("", "admitted")].GetGpus() != 16 {
			t.Errorf("restarted is %v: %v passed, and %v are held", restarts, r.passes, r.splay.held)
		}
	}
}

func TestAWorkloadStaysAsideForACurtailmentThoughTheCheckRestarts(t *testing.T) {
	r := newRig(t)
	r.workload("urgent", 0, 0, pending, "", append([]string{`"priority"`, asks(4)}, setAside...)...)
	r.splay.curtailed = gang.Scheduler + "urgent.0"
	r.wantReturn(8, false)
	if claim := r.splay.asked.GetClaims()[0]; claim.GetGpusPerNode() != 4 {
		t.Errorf("%v is not weighed against curtailments", claim)
	}
	r.splay.curtailed = ""
	r.wantReturn(8, true)
}

func TestAWorkloadThatIsAsideReturnsOnceItIsMadeSmaller(t *testing.T) {
	r := newRig(t)
	r.workload("large", 0, 20, pending, "", `"priority"`, asks(10), `"count": 1`, `"count": 2`)
	r.workload("small", 0, 0, pending, "", append([]string{`"priority"`, asks(1)}, unreserved...)...)
	r.wantPassed(17)
	aside := append([]string{`"splay",`, `"splay", ` + r.written() + ","}, setAside...)
	r.workload("large", 0, 0, pending, "", append([]string{`"priority"`, asks(10)}, aside...)...)
	r.wantReturn(17, false)
	r.workload("large", 0, 0, pending, "", append([]string{`"priority"`, asks(4), `"uid"`, `"generation": 2, "uid"`}, aside...)...)
	r.wantReturn(17, true)
}

func TestAWorkloadThatIsAsideIsAskedAboutOnItsFlavorsNodes(t *testing.T) {
	r := newRig(t)
	r.racks()
	r.add(r.flavors, `{"kind": "ResourceFlavor", "metadata": {"name": "f"}, "spec": {"nodeLabels": {"splay/rack": "r3"}}}`)
	r.workload("large", 0, 8, pending, "", `"priority"`, asks(4), `"count": 1`, `"count": 2, "flavors": {"nvidia.com/gpu": "f"}`)
	r.workload("small", 0, 0, pending, "", append([]string{`"priority"`, asks(1)}, unreserved...)...)
	r.wantPassed(7)
	aside := append([]string{`"priority"`, asks(4), `"splay",`, `"splay", ` + r.written() + ","}, setAside...)

	restarted := newRig(t)
	restarted.Nodes, restarted.Flavors, restarted.splay.nodes = r.Nodes, r.Flavors, r.splay.nodes
	restarted.workload("large", 0, 0, pending, "", aside...)
	restarted.wantReturn(7, false)
	if claim := restarted.splay.asked.GetClaims()[0]; reserve.NodeSet(claim.GetAllowedNodes()) != reserve.NewNodeSet(3) {
		t.Errorf("the probe is %v", claim)
	}
}
