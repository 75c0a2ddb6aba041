package api_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/wiring"
	"splay/internal/daemon/api"
)

func TestALargeWiringIsTakenPagedAndScraped(t *testing.T) {
	site := start(t)
	c := site.Client(auth.Founder)
	var file strings.Builder
	file.WriteString("limits:\n- {name: 'row \"0\"', feeder: 0, hard: 1MW, limits: [{name: real, hard: 20kW, nodes: 'node-[0-1]'},\n")
	racks := 0
	for ; file.Len() <= api.MaxRequestBytes; racks++ {
		fmt.Fprintf(&file, "  {name: rack-%[1]d, hard: 30kW, nodes: 'a-long-name-of-a-node-that-is-yet-to-come-%[1]d-[1-2]'},\n", racks)
	}
	file.WriteString("]}\n")
	answer := must(c.SetWiring(t.Context(), &pb.SetWiringRequest{File: file.String()}))
	if int(answer.GetLimits()) != racks+2 || int(answer.GetUnknown().GetCount()) != 2*racks || len(answer.GetAdded().GetFirst()) != 10 {
		t.Errorf("got %v", answer)
	}
	refused(t, errOf(c.SetWiring(t.Context(), &pb.SetWiringRequest{File: strings.Repeat("#", wiring.MaxFileBytes+1)})), connect.CodeInvalidArgument, "8 MiB")

	var limits []*pb.Limit
	for request := (&pb.GetWiringRequest{PageSize: 1000}); len(limits) == 0 || request.GetPageToken() != ""; {
		page := must(c.GetWiring(t.Context(), request))
		limits, request.PageToken = append(limits, page.GetLimits()...), page.GetNextPageToken()
	}
	if last := limits[len(limits)-1]; len(limits) != racks+2 || int(limits[0].GetChildren()) != racks+1 || last.GetParent() != `row "0"` {
		t.Errorf("%d limits, from %v to %v", len(limits), limits[0], last)
	}
	eventually(t, "the rack's grants and draw are known", func() bool {
		rack := must(c.GetWiring(t.Context(), &pb.GetWiringRequest{Under: "real"})).GetLimits()[0]
		return rack.GetCapInForceW() == 20_000 && rack.GetDrawW() > 0 && rack.GetGrantedW() > rack.GetFloorsW() && rack.GetGrantedW() <= 20_000
	})
	eventually(t, "the leader's metrics have the first 1,000 limits", func() bool {
		var all string
		for _, server := range site.Servers {
			for _, family := range must(server.Registry.Gather()) {
				if family.GetName() == "splay_limit_cap_watts" || family.GetName() == "splay_wiring_unnamed_nodes" {
					all += fmt.Sprint(len(family.GetMetric()), " ", family.GetMetric()[0].GetGauge().GetValue(), ";")
				}
			}
		}
		return all == "1000 30000;1 2;"
	})
}

func TestARepeatedWiringSaysSo(t *testing.T) {
	c := start(t).Client(auth.Founder)
	order := &pb.SetWiringRequest{File: "limits: [{name: a, hard: 1MW}]", IdempotencyKey: "k"}
	must(c.SetWiring(t.Context(), order))
	other := must(c.SetWiring(t.Context(), &pb.SetWiringRequest{File: "limits: []", DryRun: true}))
	if again := must(c.SetWiring(t.Context(), order)); !again.GetRepeated() || other.GetRepeated() {
		t.Errorf("the repeat is answered %v, and another order %v", again, other)
	}
}
