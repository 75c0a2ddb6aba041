package admit

import (
	"testing"
	"time"

	"splay/test/openbug"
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
	openbug.Expect(t, "the failed cards of a node that is off keep jobs waiting", !r.started(job), "it waits for %q", r.why(job))
}
