package level

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

var hardware = site.Hardware{Accelerators: 10, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond}

// bench is a feeder whose nodes each run one job and obey their offers at once.
type bench struct {
	t           *testing.T
	feeder      *Feeder
	now         mono.Time
	share, pool site.Watts
	nodes       []benchNode

	hw      site.Hardware
	cover   Cover
	writing time.Duration
	within  site.Watts // how near a limit must be to the expected one, which is rounded to a step
	sensed  float64    // what a sensor reads for each watt
	wasted  float64    // the part of the ballast that is asked for and not burnt
	worth   func(node int, level float64) Worth
}

type benchNode struct {
	claim       Claim
	held        site.Watts
	limit, draw site.Watts
	burnt       site.Watts
	offer       Offer
	leased      time.Duration
	writes      int
}

func computing() Claim {
	return Claim{Accelerators: 10, Size: 10, Need: 2000, Rest: 600, RestDraw: 500, Raised: true, Foreseen: true, Hold: Always, Compute: Always, Busy: 1}
}

func resting() Claim {
	c := computing()
	c.Resting, c.Raised, c.Hold, c.Compute = 1, false, Span{Horizon, Horizon}, Span{Horizon, Horizon}
	return c
}

// newBench returns a feeder with a share of limit for each accelerator, and a swing budget of 400 kW.
func newBench(t *testing.T, limit site.Watts, claims ...Claim) *bench {
	b := &bench{t: t, feeder: NewFeeder(), now: mono.Time(time.Hour), hw: hardware, sensed: 1, within: 15}
	for range 20 {
		for _, claim := range claims {
			claim.Job = site.JobID(len(b.nodes) + 1)
			b.nodes = append(b.nodes, benchNode{claim: claim, draw: 10 * hardware.Floor})
		}
	}
	b.share = site.Watts(len(b.nodes)) * 10 * (limit - hardware.Floor)
	b.pool = b.share
	b.feeder.Steer(b.now, Steering{Limit: 400_000})
	return b
}

func (b *bench) run(d time.Duration) {
	const renewal = 100 * time.Millisecond
	for range d / renewal {
		for i := range b.nodes {
			b.now = b.now.Add(renewal / time.Duration(len(b.nodes)))
			b.nodes[i].leased += renewal
			b.serve(i)
		}
	}
}

func (b *bench) serve(i int) {
	n, floor := &b.nodes[i], b.hw.NodeFloor()
	if b.worth != nil {
		n.claim.Worth = b.worth(i, float64(n.limit)/float64(b.hw.Peak))
	}
	demand := Demand{
		Claims: []Claim{n.claim}, Lead: b.hw.Actuation, Leased: n.leased, Line: n.offer.Line, Level: n.offer.Level, Rest: n.offer.Rest,
		Cover: b.cover, Writing: b.writing, Ballast: n.burnt,
	}
	books := Books{Held: n.held, Pool: b.pool, Share: b.share, Draw: site.Watts(b.sensed * float64(n.draw))}
	give, offer := b.feeder.Serve(b.now, site.NodeID(i+1), &b.hw, &demand, books)
	if give < 0 || give > b.pool {
		b.t.Fatalf("gave %v from a pool of %v", give, b.pool)
	}
	for _, shift := range offer.Shifts {
		n.claim.Shift = shift.By
	}
	_, wanted := n.claim.Limits(&offer, &b.hw)
	limit := min(wanted, b.hw.Floor+b.cover.Limits(n.held+give, floor)/10)
	if limit != n.limit {
		n.writes++
	}
	natural := n.claim.RestDraw
	if n.claim.Raised {
		natural = site.Watts(float64(limit) - float64(n.claim.Slack)*float64(limit-b.hw.Floor))
	}
	n.limit, n.offer = limit, offer
	least := mix(float64(n.claim.RestDraw), n.claim.Draw(n.claim.ComputeLimit(&offer, &b.hw), &b.hw), n.claim.Fill(&offer, &b.hw))
	n.burnt = 10 * max(min(site.Watts(least), limit)-natural, 0)
	n.burnt -= site.Watts(b.wasted * float64(n.burnt))
	if n.claim.Accelerators == 0 {
		n.burnt = 10 * max(IdleLeast(site.NodeID(i+1), &offer, &b.hw)-natural, 0)
	}
	n.draw = 10*natural + n.burnt
	held := min(b.cover.Planned().Grant(10*(limit-b.hw.Floor), floor, offer.Spare), n.held+give)
	b.pool, n.held = b.pool+n.held-held, held
}

// become gives every node from first on a claim, under the job's own id.
func (b *bench) become(first int, claim Claim) {
	for i := first; i < len(b.nodes); i++ {
		claim.Job = b.nodes[i].claim.Job
		if b.nodes[i].claim = claim; claim.Accelerators == 0 {
			b.nodes[i].draw = 10 * hardware.Idle
		}
	}
}

func (b *bench) draw() (draw, burnt site.Watts) {
	for _, n := range b.nodes {
		draw, burnt = draw+n.draw, burnt+n.burnt
	}
	return draw, burnt
}

func (b *bench) expect(limits ...site.Watts) {
	b.t.Helper()
	for i, n := range b.nodes {
		if want := limits[i%len(limits)]; n.limit < want-b.within || n.limit > want+b.within {
			b.t.Fatalf("node %d has a limit of %v, want %v", i, n.limit, want)
		}
	}
}

func TestWhoGetsTheWatts(t *testing.T) {
	modest, urgent, ahead, delayed := computing(), computing(), computing(), computing()
	modest.Need, urgent.Priority, ahead.Priority, delayed.Ceiling = 1200, 10, 1, 600
	for name, c := range map[string]struct {
		share  site.Watts
		claims []Claim
		want   []site.Watts
	}{
		"steady jobs get the static limit":           {1500, []Claim{computing()}, []site.Watts{1500}},
		"resting jobs give way":                      {1200, []Claim{computing(), resting()}, []site.Watts{1800, 600}},
		"what one job cannot use goes to another":    {1500, []Claim{computing(), modest}, []site.Watts{1800, 1200}},
		"a delayed job's watts go to another":        {1200, []Claim{computing(), delayed}, []site.Watts{1800, 600}},
		"a higher priority is slowed less":           {1500, []Claim{computing(), urgent}, []site.Watts{1400, 1600}},
		"a priority of 1 moves few watts":            {1500, []Claim{computing(), ahead}, []site.Watts{1482, 1518}},
		"resting jobs keep watts that are plentiful": {2200, []Claim{computing(), resting()}, []site.Watts{2000, 2000}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, c.share, c.claims...)
			b.run(30 * time.Second)
			b.expect(c.want...)
		})
	}
}

func TestPowerReturnsOnARamp(t *testing.T) {
	b := newBench(t, 2000, computing())
	b.feeder.Steer(b.now, Steering{Limit: 1000})
	last := hardware.Floor
	for range 25 {
		b.run(time.Second)
		if limit := b.nodes[0].limit; limit-last > hardware.Peak*4/100 {
			t.Fatalf("the limit rose from %v to %v in a second", last, limit)
		}
		last = b.nodes[0].limit
	}
	b.expect(2000)
}

func TestALowerShareActsAtOnceAndARaisedOneWithinTheRecovery(t *testing.T) {
	b := newBench(t, 1800, computing())
	b.run(40 * time.Second)
	share := b.share
	b.share /= 2
	b.run(200 * time.Millisecond)
	b.expect(1200)
	b.run(30 * time.Second)
	b.feeder.Steer(b.now, Steering{Limit: 1000, Cap: b.share + 20*hardware.NodeFloor()})
	b.share = share
	b.feeder.Steer(b.now, Steering{Limit: 1000, Cap: b.share + 20*hardware.NodeFloor()})
	b.run(recovery)
	b.expect(1800)
}

func TestANewAllocatorTakesOverTheLevel(t *testing.T) {
	b := newBench(t, 1200, computing(), resting())
	b.run(40 * time.Second)
	b.feeder = NewFeeder()
	for range 5 {
		b.run(100 * time.Millisecond)
		b.expect(1800, 600)
	}
}

func TestASilentNodeIsForgotten(t *testing.T) {
	b := newBench(t, 1500, computing())
	b.run(30 * time.Second)
	b.nodes = b.nodes[:10]
	b.run(5 * time.Second)
	if got := b.feeder.Summary(b.now).Running; got != 10*10*hardware.Peak {
		t.Errorf("the feeder counts accelerators of %v", got)
	}
	b.expect(1500) // the others' watts are frozen
}

func BenchmarkServe(b *testing.B) {
	const nodes = 800
	feeder, now := NewFeeder(), mono.Time(time.Hour)
	demand := Demand{Claims: []Claim{computing()}, Leased: time.Hour, Line: 0.75}
	b.ReportAllocs()
	for node := 0; b.Loop(); node++ {
		now = now.Add(100 * time.Millisecond / nodes)
		feeder.Serve(now, site.NodeID(node%nodes), &hardware, &demand, Books{Held: 9000, Share: 9000 * nodes})
	}
}

func TestForgettingANodeLosesNoWatts(t *testing.T) {
	feeder, now := NewFeeder(), mono.Time(time.Hour)
	feeder.Steer(now, Steering{Free: true})
	demand := &Demand{Claims: []Claim{computing()}, Leased: time.Minute, Line: 1}
	books := Books{Pool: 5000, Share: 5000}
	feeder.Serve(now, 1, &hardware, demand, books)
	for range 20 { // node 1 falls silent, and node 2 takes its place in the list
		now = now.Add(100 * time.Millisecond)
		feeder.Serve(now, 2, &hardware, demand, books)
	}
	if give, _ := feeder.Serve(now, 2, &hardware, demand, books); give == 0 || feeder.held != give {
		t.Errorf("gave %v, and counts %v as held", give, feeder.held)
	}
}

// Their jobs would otherwise count as just admitted, for which the top makes room at once.
func TestNodesThatAskWithNoLeaseBringNoStarts(t *testing.T) {
	b := newBench(t, 2000, computing())
	b.run(time.Second)
	before, _ := b.draw()
	for node := range site.NodeID(20) {
		b.feeder.Serve(b.now, 100+node, &b.hw, &Demand{Claims: []Claim{computing()}}, Books{Pool: b.pool, Share: b.share, Draw: 6000})
	}
	b.run(200 * time.Millisecond)
	if after, _ := b.draw(); after-before > 20_000 {
		t.Errorf("the draw went from %v to %v in 200 ms", before, after)
	}
}
