package remote

import (
	"testing"

	pb "splay/api/splayv1"
)

func TestTheTimeThatAJobLostIsNotShownAsMeasured(t *testing.T) {
	if got := slowdown(&pb.Slowdown{TotalS: 9.1, CapsS: 9, SwingS: 0.1}); got != "not measured; it was held back under the caps" {
		t.Error(got)
	}
	ranged := &pb.Slowdown{TotalS: 9, CapsS: 9, LeastS: new(3.6), MostS: new(14.4)}
	if got := slowdown(ranged); got != "not measured, but likely 3 to 15 s; it was held back under the caps" {
		t.Error(got)
	}
}
