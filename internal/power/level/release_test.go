package level

import (
	"math"
	"testing"
)

func TestANodeBurnsWhatAnAllocatorOfTheLastReleaseAsks(t *testing.T) {
	hw, job := hardware, resting()
	hw.Ballast = true
	old := Offer{Level: 1, Rest: 1, Least: 0.625, StandIn: true} // 1,250 W, half way from rest to peak
	if offer := old.Translated(); math.Abs(job.Fill(&offer, &hw)-0.5) > fillStep || offer.Readiness != 1 {
		t.Errorf("the job's fill is %v under %+v", job.Fill(&offer, &hw), offer)
	}
	old.Stalled, old.Resume = true, 0.7
	if offer := old.Translated(); job.ComputeLimit(&offer, &hw) > 1400 {
		t.Errorf("a stalled job would resume at %v", job.ComputeLimit(&offer, &hw))
	}
	if idleOnly := (Offer{Level: 1, Least: 0.625, Fills: true}); job.Fill(&idleOnly, &hw) != 0 {
		t.Error("a job burns what this release asks of idle accelerators")
	}
}

func TestANodeOfTheLastReleaseIsToldTheFillAsALeastDraw(t *testing.T) {
	hw := hardware
	hw.Ballast = true
	offer := Offer{Level: 1, Fill: 0.5, Readiness: 0.3, Fills: true}.withoutFills([]Claim{resting()}, &hw)
	if math.Abs(float64(offer.Least)-0.625) > fillStep || !offer.StandIn {
		t.Errorf("it is told %+v", offer)
	}
}
