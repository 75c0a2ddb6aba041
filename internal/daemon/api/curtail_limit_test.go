package api_test

import (
	"testing"

	pb "splay/api/splayv1"
)

// The source carries half of the site, whose floors are 19.2 kW. No grant can prove an order under those.
func TestACurtailedLimitIsMetOnlyByItsMeasuredDraw(t *testing.T) {
	ctx, operator := t.Context(), redundant(t)
	must(operator.Curtail(ctx, &pb.CurtailRequest{CapW: 9000, Limit: "a"}))
	eventually(t, "it is met, and its draw is given", func() bool {
		c := must(operator.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{})).GetCurtailments()[0]
		return c.GetMet() && c.GetDrawW() > 4000 && c.GetDrawW() < 9000
	})
}
