package history

import (
	"slices"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// feed records a named limit of 50 kW for some seconds.
func (r *rig) feed(seconds int, draw site.Watts, surge site.Surge) {
	for range seconds {
		r.draw(second, 900_000)
		r.limits([]Load{{Scope: curtail.Scope{Limit: "feed"}, Cap: Cap{InForce: 50_000, Surge: surge}, Draw: draw}})
	}
}

func anyExceeded(report *pb.GridReport) bool {
	return slices.ContainsFunc(report.GetFindings(), func(f *pb.Finding) bool { return f.GetCompliance() == exceeded })
}

func TestANamedLimitIsJudgedOnlyWithinThePeriod(t *testing.T) {
	r := newRig(t)
	r.feed(5, 60_000, site.Surge{})
	r.feed(25, 40_000, site.Surge{})
	report := must(r.reader().Report((midnight + 10*second).time(), r.now.time()))
	openbug.Expect(t, "an excursion from before the period", anyExceeded(report), "it lists %v", report.GetExcursions())
}

func TestAnElectionHidesNoUseOfANamedLimitsRating(t *testing.T) {
	r, surge := newRig(t), site.Surge{Ratio: 1.2, Duration: 10 * time.Second}
	r.feed(8, 60_000, surge)
	r.kill(second)
	r.feed(8, 60_000, surge)
	openbug.Expect(t, "a rating begins afresh", !anyExceeded(r.report()), "16 s at a rating for 10 s are reported as kept")
}
