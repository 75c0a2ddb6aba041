package state

import (
	"testing"

	"splay/internal/base/site"
)

func TestAJobWaitsForANodeThatIsBeingCalibrated(t *testing.T) {
	r := newRig(t, 2)
	lend := r.inMode(1, site.Shadow)
	lend.Enrol.LentFrom = hardware
	r.ok(lend)
	r.ok(submission(16))
	r.refuses(submission(17), NeverFits, "the site has 16")

	lend.Enrol.LentFrom = site.Hardware{} // as `splay unlimit` leaves it
	r.ok(lend)
	r.refuses(submission(16), NeverFits, "only 8")
}
