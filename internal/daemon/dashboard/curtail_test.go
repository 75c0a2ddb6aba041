package dashboard_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestAComingCurtailmentIsShownWithWhatCannotBeShed(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	const reason = `<b>grid</b>`
	if _, err := operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: 10400, InS: 7200, Reason: reason}); err != nil {
		t.Fatal(err)
	}
	p.open(openGateway(t, operator).Link)
	for _, text := range []string{"10.4 kW", "due in", "up to 4 kW cannot be shed", reason} {
		p.see("#curtailments", text)
	}
}
