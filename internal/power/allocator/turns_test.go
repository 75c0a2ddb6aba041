package allocator

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// newBusyStanding returns a Host of a standing site whose feeders rest and are never calm. It knows of some more nodes, which it never hears.
func newBusyStanding(tb testing.TB, nodes, feeders, unheard int) *lone {
	l := newLone(tb, nodes, feeders)
	update := Update{Applied: 1, Allots: true, Tallies: make([]Tally, feeders)}
	for i := range l.requests {
		n := l.host.node(l.requests[i].Node)
		told := n.Node
		told.Weight, told.Assignment.Tasks = n.span, []wire.Task{{Job: site.JobID(1 + i/100), Slots: 0xff}}
		update.Nodes = append(update.Nodes, told)
		update.Tallies[told.Feeder].Basis += told.Weight
	}
	for i := range unheard {
		update.Nodes = append(update.Nodes, Node{ID: site.NodeID(nodes + 1 + i), Feeder: site.FeederID(feeders + i%100), Hardware: hardware})
	}
	l.host.Update(l.now, update)
	l.host.contract = &corridor.Contract{Sealed: true, Stands: true, Bounds: []corridor.Bound{{Window: time.Minute, Watts: 1e6}}}
	for range 2 * roundsPerSecond {
		l.round()
	}
	for _, f := range l.host.feeders[:feeders] {
		if !f.rests() || f.calm(l.now) {
			tb.Fatalf("feeder %d is calm or does not rest: %+v under %+v", f.id, f.loans, f.ledger.Page())
		}
	}
	return l
}

// round renews until the next round is due, does that, and returns how long it took.
func (l *lone) round() time.Duration {
	for l.now < l.host.Next() {
		request := &l.requests[l.turn%len(l.requests)]
		ask := &request.Lease
		ask.Echo = l.now
		if epoch := l.host.node(request.Node).feeder.ledger.Page().Epoch; epoch != ask.Epoch {
			ask.Session++
			ask.Epoch, ask.From = epoch, epoch
		}
		l.renew()
	}
	for _, f := range l.host.feeders {
		f.stir(l.now)
	}
	began := time.Now()
	l.tick()
	return time.Since(began)
}

// BenchmarkAStandingHost times the duties of one of sixteen allocators at 125,000 nodes.
func BenchmarkAStandingHost(b *testing.B) {
	l := newBusyStanding(b, 7800, 9, 0)
	b.Run("rounds", func(b *testing.B) {
		var took [roundsPerReport][]time.Duration
		for b.Loop() {
			phase := l.host.round % roundsPerReport
			took[phase] = append(took[phase], l.round())
		}
		var longest, sum time.Duration
		for _, times := range took {
			if slices.Sort(times); len(times) > 0 {
				longest, sum = max(longest, times[len(times)/2]), sum+times[len(times)/2]
			}
		}
		b.ReportMetric(float64(longest.Microseconds()), "µs/longest-round")
		b.ReportMetric(float64(sum.Microseconds())/roundsPerReport, "µs/mean-round")
	})
	b.Run("another feeder's change", func(b *testing.B) {
		for b.Loop() {
			l.host.version = 0
			l.host.follow(l.now)
		}
	})
	b.Run("roll call", func(b *testing.B) {
		for b.Loop() {
			for _, f := range l.host.feeders {
				f.callNodes(l.now, lease.PingEvery, 0)
			}
		}
	})
	l = newBusyStanding(b, 7800, 9, 117_200)
	l.host.role.Leader = 0
	b.Run("roll", func(b *testing.B) {
		for b.Loop() {
			l.host.sendRoll(l.now)
		}
	})
}

func TestAStandingHostsFeedersTakeTurnsAndEachIsSurveyedAsOftenAsEver(t *testing.T) {
	const feeders = 9
	l := newBusyStanding(t, 90, feeders, 0)
	surveys, inRound := map[site.FeederID]int{}, 0
	l.telemetry = func(told *wire.Telemetry) {
		surveys[told.Feeder]++
		inRound++
	}
	for range roundsPerSecond {
		inRound = 0
		l.round()
		if inRound > 3 {
			t.Fatalf("%d feeders are surveyed in one round", inRound)
		}
		if served := l.host.count(l.now).Nodes; served != 90 {
			t.Fatalf("the loads tell of %d nodes", served)
		}
	}
	for id := range site.FeederID(feeders) {
		if surveys[id] != roundsPerSecond/roundsPerReport {
			t.Errorf("feeder %d is surveyed %d times in a second", id, surveys[id])
		}
	}
}
