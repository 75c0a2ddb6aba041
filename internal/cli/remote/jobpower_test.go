package remote

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
)

func TestAJobsDrawIsCalledAnEstimateOnlyBesideBallast(t *testing.T) {
	alone := jobPower(&pb.Rhythm{DrawW: 1500})
	if strings.Contains(alone, "estimate") {
		t.Errorf("with no ballast, the power is %q", alone)
	}
	beside := jobPower(&pb.Rhythm{DrawW: 1500, BallastW: 200})
	if !strings.Contains(beside, "200 W of ballast (the split is an estimate)") {
		t.Errorf("beside ballast, the power is %q", beside)
	}
}
