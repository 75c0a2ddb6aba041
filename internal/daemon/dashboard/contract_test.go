package dashboard_test

import (
	"context"
	"fmt"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestTheWiringCurtailmentsAndMeterAreShownIfTheSiteHasThem(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := &edited{SplayClient: apitest.Start(t).Client(auth.Founder)}
	p.open(openGateway(t, cluster).Link)
	p.see(".tile.good:first-child", "of headroom")
	p.count("#contract, #contract .panel", 0)
	succeed := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}

	file := "limits:\n- {name: row-b, feeder: 1, hard: 40kW}\n- name: row-a\n  feeder: 0\n  hard: 50kW\n  limits:\n"
	for rack := range 103 {
		file += fmt.Sprintf("  - {name: rack-%d, hard: 20kW}\n", rack)
	}
	succeed(cluster.SetWiring(t.Context(), &pb.SetWiringRequest{File: file}))
	p.see("#wiring-note", "105 limits")
	p.count("#wiring tbody tr", 2)
	p.press("#wiring button[aria-expanded=false]", enter)
	p.see("#wiring tr", "rack-99")
	p.see("#wiring tr", "and 3 more")
	p.press("#wiring button[aria-expanded=true]", enter)
	p.count("#wiring tbody tr", 2)

	const reason = "<b>peak</b>"
	succeed(cluster.Curtail(t.Context(), &pb.CurtailRequest{CapW: 40_000, StartInS: 3 * 86400, RampS: 300, DurationS: 7200, Reason: reason}))
	for _, text := range []string{"40 kWin 3 d", "on a ramp of 5 min", "by admin: " + reason} {
		p.see("#curtailments li", text)
	}
	succeed(cluster.SetMeter(t.Context(), &pb.SetMeterRequest{Settings: &pb.MeterSettings{MostW: 4000}}))
	p.see("#meter", "No reading")
	p.see(".tile:first-child", "of 60 kW (64 kW, less 4 kW for other load)")
	succeed(cluster.Curtail(t.Context(), &pb.CurtailRequest{CapW: 20_000}))
	p.see(".tile.bad:first-child", "Cannot shed enougheven the floors are 3.2 kW too much")
	p.see("#curtailments li", "20 kWholding")

	cluster.edit.Store(new(func(s *pb.GetSiteResponse) {
		s.Telemetry.SilentFloorsW, s.Feeders[0].SilentFloorsW, s.Feeders[0].DrawW = 4800, 4800, 5000
		s.Meter.State, s.Meter.ReadingW, s.Meter.DifferenceW = pb.MeterState_METER_STATE_FROZEN, new(30_000.0), new(9000.0)
	}))
	for selector, text := range map[string]string{
		".tile:first-child": "which is not confirmed", "#power-note": "leaves out silent nodes, whose floors are 4.8 kW", "#feeders": "5 kW to 9.8 kW",
		"#wiring-note": "leave out silent nodes", "#meter h3": "30 kWnot trusted: frozen", "#meter .bad": "which leaves out silent nodes. That is over the 4 kW expected",
	} {
		p.see(selector, text)
	}
	p.do(func(ctx context.Context) error { return p.resize(ctx, 390, 844) })
	p.await(`document.documentElement.scrollWidth <= 390 && wiring.scrollWidth <= wiring.clientWidth`)
}
