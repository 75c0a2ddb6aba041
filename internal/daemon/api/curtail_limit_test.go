package api_test

import (
	"testing"

	pb "splay/api/splayv1"
)

// The source carries half of the site, and after a loss all of it. The site's floors are 19.2 kW, and no grant can prove an order under those.
// At its floors it draws 14.4 kW, since half of its accelerators are idle.
func TestACurtailedLimitIsMetOnlyByItsMeasuredDraw(t *testing.T) {
	ctx, operator := t.Context(), redundant(t)
	must(operator.Curtail(ctx, &pb.CurtailRequest{CapW: 15_000, Limit: "a"}))
	list := func() []*pb.Curtailment {
		return must(operator.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{})).GetCurtailments()
	}
	eventually(t, "it is met, and its draw is given", func() bool {
		c := list()[0]
		return c.GetMet() && c.GetDrawW() > 4000 && c.GetDrawW() < 9000
	})
	must(operator.Curtail(ctx, &pb.CurtailRequest{CapW: 9000, Limit: "a"}))
	for _, c := range list() {
		if c.GetCapW() == 9000 && (c.GetMet() || c.GetShortW() != 5400) {
			t.Errorf("an order that a loss would break is %v", c)
		}
	}
}
