package dashboard_test

import (
	"context"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

const markup = `<img src=x onerror="alert(1)">`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// onPhone makes the tab as large as a phone's screen.
func (p *tab) onPhone() {
	p.t.Helper()
	p.do(func(ctx context.Context) error { return p.resize(ctx, 390, 844) })
}

// fitsPhone waits until nothing needs scrolling sideways, and all can be read.
func (p *tab) fitsPhone() {
	p.t.Helper()
	p.await(`document.documentElement.scrollWidth <= 390 &&
		[...document.querySelectorAll(".stacks")].every((e) => e.scrollWidth <= e.clientWidth) &&
		[...document.querySelectorAll("body *")].every((e) => parseFloat(getComputedStyle(e).fontSize) >= 11)`)
}

func TestNodesInTroubleAreNamedAndExplained(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	site := apitest.Start(t)
	operator := site.Client(auth.Founder)
	must(operator.SetWiring(t.Context(), &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{{Name: "<b>row&1</b>", Supply: &pb.Supply{HardW: 28_000}}},
		Racks: []*pb.Rack{
			{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: &pb.Supply{From: "<b>row&1</b>"}},
			{Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1},
		},
	}))
	must(operator.DrainNode(t.Context(), &pb.DrainNodeRequest{Node: "node-0", Reason: markup}))
	site.Cut(sim.NodeProcess(3))
	gateway := openGateway(t, operator)
	p.onPhone()
	p.open(gateway.Link)
	p.see("#attention", "1 node is downnode-3")
	p.see("#attention", "1 node is drainingnode-0: "+markup)

	p.press(`#attention a[href="#/node/node-0"]`, enter)
	p.see("#node-head", "node-0draining"+markup)
	p.await(`/^Draw[\d.]+ kW.*Lease[\d.]+ kW.*Allocation[\d.]+ kW/.test(document.querySelector("#node-tiles").textContent)`)
	p.count("#cards .tag.good", 8)
	p.see("#node-jobs", "default")
	p.see("#node-limits", "the site has a cap of 64 kW")
	p.fitsPhone()
	p.await(`!document.querySelector("main img, main b")`)

	p.press("#node-limits tbody tr:first-child a", enter)
	p.count("#node-list tbody tr", 2)
	p.see("#node-states", "all 2ready 1draining 1down 0")
	p.fitsPhone()

	// A silent node's last figures must not pass for its present ones.
	p.goTo("#/node/node-3")
	p.see("#node-head", "node-3down")
	p.see("#node-tiles", "Draw–")
	p.count("#cards .tag.good", 0)
	if err := gateway.Close(); err != nil {
		t.Fatal(err)
	}
	p.see("#node-head[data-stale]", "")
	p.count("#node .panel:not([data-stale])", 0)
}

func TestNodesAreSearchedFilteredAndPagedByKeyboard(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.StartScenario(t, `{
		"duration_s": 3600,
		"site": {"cap_w": 128000, "nodes": 54, "accelerators_per_node": 1, "feeders": 2},
		"jobs": [{"name": "job", "count": 1, "accelerators": 1}]
	}`, 1).Client(auth.Founder)
	const odd = "<b>a+b?%/#</b>"
	must(operator.Enrol(t.Context(), &pb.EnrolRequest{
		Name: odd, Secret: strings.Repeat("s", 32), OutOfService: []uint32{1}, Hardware: &pb.Hardware{Gpus: 2, PeakW: 2000, FloorW: 600, IdleW: 300},
	}))
	p.open(openGateway(t, operator).Link)
	p.press(`header a[href="#/nodes"]`, enter)
	p.count("#node-list tbody tr", 50)
	p.see("#node-list", "55 nodes")
	p.press("#node-list a[rel=next]", enter)
	p.count("#node-list tbody tr", 5)
	p.press("#node-list tr:last-child a", enter)
	p.see("#node-head", odd)
	p.see("#cards tr:last-child", "out of service")
	p.await(`!document.querySelector("main b")`)

	p.goTo("#/nodes")
	p.press("#node-search", "DE-2\t1"+enter)
	p.count("#node-list tbody tr", 3) // 27 to 29
	p.press(`#node-states a[href*="draining"]`, enter)
	p.see("#node-list", "No such nodes")
	p.await(`location.hash === "#/nodes?state=draining&search=DE-2&feeder=1"`)

	// A filter that is refused can be put right.
	p.press("#node-limit", "ups"+enter)
	p.see("#notice", `there is no limit or rack "ups"`)
	p.see("#node-limit", "")
	for address, want := range map[string]string{"#/nodes?feeder=x": "not a feeder's number", "#/node/%zz": `no node "%zz"`, "#/node/": "no node is named"} {
		p.goTo(address)
		p.see("#notice", want)
	}
}
