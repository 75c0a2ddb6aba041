package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestFailedAcceleratorsOfANodeThatIsSwitchedOffHoldNoJobBack(t *testing.T) {
	r := emptyRig(t)
	r.enrolPeak("", 1000, 0)
	r.enrolPeak("", 1000, 0)
	r.setCap(r.state.Total().Floors + 4*900)
	r.fail(2, 0b1111)
	r.SetAlive(2, false)
	job := r.submit("ada", 0, 4, 0)
	r.run(time.Minute, nil)
	if r.started(job) {
		t.Fatal("it has started, though nothing shows that the silent node is off")
	}
	r.apply(state.Command{Down: &state.Down{Node: 2}})
	r.run(time.Minute, nil)
	if !r.started(job) {
		t.Errorf("it waits for %q", r.why(job))
	}
}
