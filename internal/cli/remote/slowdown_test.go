package remote

import (
	"testing"

	pb "splay/api/splayv1"
)

func TestTheTimeThatAJobLostIsNotShownAsMeasured(t *testing.T) {
	if got := slowdown(&pb.Slowdown{TotalS: 9.1, CapsS: 9, SwingS: 0.1}); got != "not measured; it was held back under the caps" {
		t.Error(got)
	}
}
