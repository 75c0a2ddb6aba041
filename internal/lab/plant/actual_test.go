package plant

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// actual is for start's accelerator: it closes that object, and opens the scenario's actual.
func actual(fields string) string { return `}, "actual": {` + fields }

// idle returns a plant with no job, of that many nodes of 8 cards.
func idle(t testing.TB, nodes int, rest string) *bench {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 100, "site": {"cap_w": 1e9, "nodes": %d, "accelerators_per_node": 8, "feeders": %d},
		"jobs": [{"name": "g", "count": 1, "accelerators": 8, "period_s": 1000, "jitter": 0, "start": "locked"}], %s}`, nodes, min(nodes, 2), rest))
	if err != nil {
		t.Fatal(err)
	}
	return newBench(Config{Scenario: s})
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func TestWritesQueueAndReadBackBeforeTheyAct(t *testing.T) {
	b := idle(t, 1, `"actual": {"write_ms": 10, "actuation_ms": 30, "raise_extra_ms": 100, "settle_ms": 60}`)
	n := b.Node(0)
	must(t, errors.Join(n.SetLimit(0, 1000), n.SetLeast(0, 100), n.SetLimit(1, 1400)))
	if limit, _ := n.Limit(1); limit != 1400 || n.WritesDone() != 30*ms {
		t.Errorf("it reads back %v, and the calls return at %v", limit, n.WritesDone())
	}
	expect := func(steps map[time.Duration]float64, through time.Duration) {
		t.Helper()
		for at := b.now; at <= through; at += ms {
			if b.Advance(at); steps[at] != 0 {
				near(t, fmt.Sprint("the limit at ", at), n.LimitInEffect(1), steps[at])
			}
		}
	}
	expect(map[time.Duration]float64{159 * ms: 600, 160 * ms: 800, 179 * ms: 800, 180 * ms: 1000, 200 * ms: 1200, 219 * ms: 1200, 220 * ms: 1400}, 300*ms)
	must(t, n.SetLimit(1, 1000)) // a cut has no extra delay
	expect(map[time.Duration]float64{339 * ms: 1400, 340 * ms: 1300, 400 * ms: 1000}, 500*ms)
	must(t, errors.Join(n.SetLimit(1, 2000), n.SetLimit(1, 600))) // the cut overtakes the raise, which is dropped
	expect(map[time.Duration]float64{550 * ms: 900, 610 * ms: 600, 640 * ms: 600, 700 * ms: 600}, 800*ms)
	must(t, n.SetLimit(1, 1400))
	b.Advance(910 * ms)
	must(t, n.SetLimit(1, 600)) // the cut begins from where the raise has come to
	expect(map[time.Duration]float64{940 * ms: 800, 950 * ms: 750, 960 * ms: 750, 1010 * ms: 600}, 1100*ms)
	if b.writes != 8 {
		t.Errorf("%d writes were metered, want 8", b.writes)
	}
}

func TestEachWriteDrawsItsOwnTimes(t *testing.T) {
	b := idle(t, 1, `"actual": {"write_ms": [2, 10], "actuation_ms": [20, 90]}`)
	n := b.Node(0)
	var blocks, delays []time.Duration
	for i := range 500 {
		began := b.now
		must(t, n.SetLimit(0, site.Watts(700+i)))
		for n.LimitInEffect(0) != float64(700+i) {
			b.Advance(b.Next())
		}
		blocks, delays = append(blocks, n.WritesDone()-began), append(delays, b.now-n.WritesDone())
	}
	got := [4]time.Duration{slices.Min(blocks).Round(ms), slices.Max(blocks).Round(ms), slices.Min(delays).Round(2 * ms), slices.Max(delays).Round(2 * ms)}
	if got != [4]time.Duration{2 * ms, 10 * ms, 20 * ms, 90 * ms} {
		t.Errorf("the ranges are %v", got)
	}
}

func TestTheTrueOvershootCountsAndNotTheStatedOne(t *testing.T) {
	b := start(t, `, "overshoot": 0.5`+actual(`"overshoot": 0.2`), "", 1000, 1000, 1000)
	b.expect(t, 100*ms, 3*1200, 0.84)
}

func TestTheHungriestCardSetsTheGangsPace(t *testing.T) {
	b := start(t, actual(`"card_spread": 0.2`), "", 1100, 1100, 1100)
	appetites := []float64{b.Node(0).cards[0].appetite, b.Node(0).cards[1].appetite, b.Node(1).cards[0].appetite}
	most, sum := slices.Max(appetites), appetites[0]+appetites[1]+appetites[2]
	if least := slices.Min(appetites); least < 0.8 || most > 1.2 || most-least < 0.01 {
		t.Fatalf("the cards' factors are %v", appetites)
	}
	b.expect(t, 200*ms, 1100*sum/most, b.config.Scenario.Accelerator.SpeedCurve.Speed(1100/most/2000))
	for i, appetite := range appetites {
		if reading := b.Node(i / 2).Read(i % 2); reading.Limited != (appetite == most) {
			t.Errorf("card %d of %v reads %+v", i, appetites, reading)
		}
	}
	for b.work < 3 {
		b.Advance(b.now + 10*ms)
	}
	b.expect(t, b.now, 500*sum, 1)
}

func TestComputeHasAShapeAndAGroupItsOwnCurve(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, `, "shape": [[0.25, 0.4], [0.5, 1], [0.25, 0.45]], "speed_curve": [[0, 0], [1, 1]]`, 1000, 1000, 1000)
	for _, step := range [][3]float64{{0.49, 800, 1}, {0.51, 1000, 0.5}, {2.49, 1000, 0.5}, {2.51, 900, 1}, {2.99, 900, 1}, {3.01, 500, 1}, {4.01, 800, 1}} {
		b.expect(t, scenario.Seconds(step[0]), 3*step[1], step[2])
	}
}

func TestBallastFillsUpToTheLimitAndSlowsNothing(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, "", 2000, 2000, 2000, 700)
	must(t, errors.Join(b.Node(0).SetLeast(0, 1200), b.Node(1).SetLeast(1, 1200)))
	b.expect(t, time.Second, 3*2000+400, 1) // only the idle card burns, up to its limit
	near(t, "ballast in compute", b.flow.BallastW, 400)
	b.expect(t, 2500*ms, 1200+2*500+400, 1)
	near(t, "ballast in an exchange", b.flow.BallastW, 700+400)
	if busy, spare := b.Node(0).Read(0), b.Node(1).Read(1); busy.Watts != 1200 || spare.Watts != 700 || busy.Limited || spare.Limited {
		t.Errorf("the sensors read %+v and %+v", busy, spare)
	}
	b.limit(t, 600)
	must(t, b.Node(1).SetLeast(1, 0))
	b.expect(t, 2600*ms, 600+2*500, 1)

	none := start(t, `, "ballast": false`, "")
	if err := none.Node(0).SetLeast(0, 1000); !errors.Is(err, ErrNoBallast) {
		t.Errorf("a card with no ballast answers %v", err)
	}
}

func TestAStallHoldsExchangesAndEndsThemTogether(t *testing.T) {
	var edges []string
	b := newBench(Config{
		Scenario: scenarioWith(t, `, "actuation_ms": 0`, `, "hook": true, "long_pause": {"every": 2, "seconds": 1, "draw_w": 350}`),
		Edge: func(at time.Duration, node int, _ site.JobID, compute bool) time.Duration {
			if node == 0 {
				edges = append(edges, fmt.Sprint(at.Round(ms), compute))
			}
			return 0
		},
	})
	b.limit(t, 2000, 2000, 2000)
	b.Node(0).Run(member(0, 1))
	b.Node(1).Run(member(1, 1))
	b.Stall("other", time.Hour)
	b.Stall("g", 10*time.Second)
	b.expect(t, 1900*ms, 3*2000, 1)
	b.expect(t, 2900*ms, 3*500, 1)
	b.expect(t, 9999*ms, 3*500, 0)
	b.expect(t, 10001*ms, 3*2000, 1)
	b.Stall("", 20*time.Second)
	b.expect(t, 19*time.Second, 3*350, 0)
	b.expect(t, 20001*ms, 3*2000, 1)
	near(t, "progress", b.Outcomes()[0].WorkS, 7.001)
	if want := []string{"0s true", "2s false", "10s true", "12s false", "20s true"}; !slices.Equal(edges, want) {
		t.Errorf("edges are %q, want %q", edges, want)
	}
}

func TestSensorsHoldOnTheirOwnPhasesAndKeepTheirBias(t *testing.T) {
	b := idle(t, 25, `"accelerator": {"sensor_noise": 1e-6}, "actual": {"sensor_hold_ms": 100, "sensor_bias": 0.1, "sensor_offset": -0.5}`)
	var gains []float64
	phases := map[time.Duration]bool{}
	for card := range 200 {
		n := b.Node(card / 8)
		n.At(0)
		first := n.Read(card % 8).Watts
		var refreshes []time.Duration
		for at, last := ms, first; at <= 300*ms; at += ms {
			n.At(at)
			if watts := n.Read(card % 8).Watts; watts != last {
				refreshes, last = append(refreshes, at), watts
			}
			if math.Abs(last-first) > 0.01 {
				t.Fatalf("card %d went from %v to %v", card, first, last)
			}
		}
		if len(refreshes) != 3 || refreshes[2]-refreshes[0] != 200*ms {
			t.Fatalf("card %d was refreshed at %v", card, refreshes)
		}
		gains, phases[refreshes[0]] = append(gains, first/300), true
	}
	if low, high := slices.Min(gains), slices.Max(gains); low < 0.45 || low > 0.455 || high < 0.545 || high > 0.55 || len(phases) < 70 {
		t.Errorf("gains are from %v to %v, on %d phases", low, high, len(phases))
	}
}

func TestTheFlagIsLateAndOftenWrong(t *testing.T) {
	b := start(t, `, "sensor_lag_ms": 500`+actual(`"sensor_lag_ms": 20, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.05`), "", 2000, 2000, 2000)
	for _, step := range []struct {
		at             time.Duration
		watts, flagged float64
	}{{69 * ms, 600, 0.05}, {71 * ms, 2000, 0.05}, {169 * ms, 2000, 0.8}, {171 * ms, 2000, 0.05}} {
		b.Advance(step.at)
		const reads = 10_000
		flagged := 0.0
		for range reads {
			if b.Node(0).Read(0).Limited {
				flagged += 1.0 / reads
			}
		}
		if watts := b.Node(0).Read(0).Watts; watts != step.watts || math.Abs(flagged-step.flagged) > 0.015 {
			t.Errorf("at %v: %v W, flagged %.3f of the time", step.at, watts, flagged)
		}
	}
}

func TestOnAMixedSiteOnlyTheKindWithBallastBurnsIt(t *testing.T) {
	b := start(t, `, "actuation_ms": 0, "ballast": false}, "kinds": [{"nodes": 1, "accelerator": {"ballast": true}}], "network": {`, "", 2000, 2000, 2000)
	if err := b.Node(0).SetLeast(0, 1200); !errors.Is(err, ErrNoBallast) {
		t.Errorf("a card of the kind with no ballast answers %v", err)
	}
	must(t, b.Node(1).SetLeast(0, 1200))
	b.expect(t, 2500*ms, 2*500+1200, 1)
	near(t, "ballast in an exchange", b.flow.BallastW, 700)
}

func TestAJobDrawsInProportionToItsKindsPeak(t *testing.T) {
	b := start(t, `, "actuation_ms": 0}, "kinds": [{"nodes": 1, "node_base_w": 250, "accelerator": {"peak_w": 1000, "floor_w": 300, "idle_w": 150}}], "network": {`,
		"", 2000, 2000, 1000)
	b.expect(t, 100*ms, 2*2000+1000, 1) // the second node's base and idle card add up to the same
	b.limit(t, 2000, 2000, 500)
	b.expect(t, 200*ms, 2*1000+500, 0.71)
	if o := b.Outcomes()[0]; o.Cards[0] != 2 || o.Cards[1] != 1 || b.Node(1).SetLimit(0, 1001) == nil {
		t.Errorf("%+v", o)
	}
}

func TestAFaultyCardKeepsItsLimitAndHoldsUpNoOther(t *testing.T) {
	for fault, want := range map[scenario.Action]struct {
		hung, fails, reads bool
		after              float64
	}{
		scenario.HangCard:   {hung: true, after: 1500},
		scenario.LoseCard:   {fails: true, after: 1500},
		scenario.DeafenCard: {reads: true, after: 700},
	} {
		b := start(t, "", "", 1500, 1500)
		n := b.Node(0)
		b.Advance(100 * ms)
		n.SetCardFault(fault, true)
		must(t, n.SetLimit(1, 700))
		if n.Hung(0) != want.hung || n.Hung(1) || math.IsNaN(n.Read(0).Watts) == want.reads {
			t.Errorf("%s: hung %v, reads %v", fault, n.Hung(0), n.Read(0))
		}
		if !want.hung {
			err := n.SetLimit(0, 700)
			if shown, readErr := n.Limit(0); (err != nil) != want.fails || (readErr != nil) != want.fails || !want.fails && shown != 700 {
				t.Errorf("%s: a write gives %v, and a read-back %v, %v", fault, err, shown, readErr)
			}
		}
		b.Advance(200 * ms)
		during := [2]float64{n.LimitInEffect(0), n.LimitInEffect(1)}
		n.SetCardFault(fault, false)
		if b.Advance(300 * ms); during != [2]float64{1500, 700} || n.LimitInEffect(0) != want.after {
			t.Errorf("%s: limits %v during it, and %v after", fault, during, n.LimitInEffect(0))
		}
	}
}

func TestOnlyANodeWithNoLeaseCountsAsOverItsFloor(t *testing.T) {
	b := start(t, `, "actuation_ms": 0`, "", 1000, 1000, 1000)
	over := func(at time.Duration, want float64) {
		t.Helper()
		b.Advance(at)
		near(t, fmt.Sprint("the excess at ", at), b.flow.OverFloorW, want)
	}
	over(10*ms, 800)
	b.Node(0).Leased(20*ms, 100*ms, 0)
	over(19*ms, 800)
	over(21*ms, 100) // the other node's
	b.Node(0).Leased(90*ms, 200*ms, 0)
	over(150*ms, 100)
	b.Node(0).Leased(210*ms, 400*ms, 0) // told before the plant has come to the gap
	over(199*ms, 100)
	over(201*ms, 800)
	over(211*ms, 100)
	b.Node(0).Leased(300*ms, 0, 0)
	over(301*ms, 800)
}

const rough = `"accelerator": {"sensor_noise": 0.02}, "actual": {"sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2,
	"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05}`

// busy gives each pair of nodes a gang.
func busy(b *bench) {
	for i := range b.nodes {
		b.Node(i).Run([]wire.Task{{Job: site.JobID(1 + i/2), Slots: 255, Rank: uint32(i % 2), Nodes: 2}})
	}
}

// The plant measures only what it knows to have changed. This measures everything again.
func TestRunningSumsStayTrueUnderRandomWrites(t *testing.T) {
	b, random := idle(t, 4, rough), rand.New(rand.NewPCG(1, 2))
	group := &b.config.Scenario.Groups[0]
	group.ExchangeW, group.Shape = 900, scenario.Shape{{0.5, 0.6}, {0.5, 1}}
	b.config.Lookup(0).PeriodS = 0.7
	var feeders [2]float64
	flow := b.config.Flow
	b.config.Flow = func(f *Flow) {
		for _, step := range f.Feeders {
			feeders[step.Feeder] += step.Watts
		}
		flow(f)
	}
	busy(b)
	for now := 3 * ms; now < 30*time.Second; now += 3 * ms {
		n, card := b.Node(random.IntN(4)), random.IntN(8)
		if watts := 600 + site.Watts(random.IntN(1400)); random.IntN(4) == 0 {
			must(t, n.SetLeast(card, watts))
		} else {
			must(t, n.SetLimit(card, watts))
		}
		b.Advance(now)
		before := b.total
		for i := range b.nodes {
			n, g := b.Node(i), b.Node(i).live[0].gang
			if n.measure(); g.slowest != min(n.lowest(255), b.Node(i^1).lowest(255)) {
				t.Fatalf("at %v the gang of node %d takes its slowest card to have %v", now, i, g.slowest)
			}
		}
		if b.total != before || feeders[0]+feeders[1] != b.draw {
			t.Fatalf("at %v the sums were %+v and are %+v; the feeders draw %v of %v", now, before, b.total, feeders, b.draw)
		}
	}
}

// BenchmarkRough times one simulated second of 2,000 nodes, whose cards are each
// read ten times in it, and written never or twice.
func BenchmarkRough(b *testing.B) {
	for _, writes := range []int{0, 2} {
		b.Run(fmt.Sprint("writes=", writes), func(b *testing.B) {
			plant, random := idle(b, 2000, rough), rand.New(rand.NewPCG(1, 2))
			plant.config.Lookup(0).PeriodS = 0.5
			busy(plant)
			for b.Loop() {
				for tick := range 10 {
					for i := range plant.nodes {
						n, limit := plant.Node(i), 1000+site.Watts(random.IntN(1000))
						for card := range 8 {
							if n.Read(card); (tick+i)%10 < writes {
								must(b, n.SetLimit(card, limit))
							}
						}
					}
					plant.Advance(plant.now + 100*ms)
				}
			}
		})
	}
}
