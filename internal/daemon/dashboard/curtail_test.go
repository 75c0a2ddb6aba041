package dashboard_test

import (
	"strings"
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

func TestACurtailmentThatIsNotMetIsNotShownAsHeadroom(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	must(operator.Curtail(t.Context(), &pb.CurtailRequest{CapW: 10400, ForS: 3600, Reason: strings.Repeat("the chiller has failed ", 8)}))
	p.onPhone()
	p.open(openGateway(t, operator).Link)
	p.see(".tile.bad:first-child", "Over its curtailment")
	p.see("#tiles", "held down byA curtailment")
	p.await(`!document.querySelector("#tiles").textContent.includes("headroom")`)
	p.see("#curtailments", "the chiller has failed")
	p.fitsPhone()
	p.await(`document.querySelector("#curtailments table").getBoundingClientRect().right <= 390`)
	p.goTo("#/job/1")
	p.see("#why", "to meet curtailment 1")
}
