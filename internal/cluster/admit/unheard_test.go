package admit

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestWattsAreKeptForASilentNodeWhoseJobIsGivenUp(t *testing.T) {
	r := emptyRig(t)
	id := r.apply(state.Command{Enrol: &state.NodeSpec{Name: "n", Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600}}}).Node
	r.state.Book().Feeders[0].Highest = 1000 // as a recount would leave it
	if kept := r.KeptForSilent()[state.WholeSite]; kept != 1120 {
		t.Fatalf("%v is kept for the idle node, whose allocation is 1.12 kW", kept)
	}
	r.apply(state.Command{Adopt: &state.Adopt{Node: id, Work: []state.Work{{Gang: "s/1", User: "ada", Slots: 0xff, Members: 1}}, Overdue: true, Checked: true}})
	r.apply(state.Command{Admission: &state.Admission{Disowns: []state.Tasks{r.state.TasksOf("s/1")}}})
	kept := r.KeptForSilent()[state.WholeSite] + r.state.Total().Least
	if kept != 1120 {
		t.Errorf("%v is kept for it once its job has been given up", kept)
	}
}
