package corridor

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// idleReport is that of a node whose accelerators have long burnt some ballast, and have no job.
func idleReport(ticket uint64, least site.Watts) *Report {
	setting := Setting{Limit: max(least, testHardware.Floor), Least: least}
	holds := setting.span(testFirm, &testHardware)
	return &Report{Ticket: ticket, Firm: testFirm, Groups: []Group{{Slots: 0b11, Setting: setting, Holds: holds}}, Was: holds.times(2), Covers: time.Hour}
}

// kept is a keeper of two nodes, of which the first is heard.
type kept struct {
	*Keeper
	now     mono.Time
	terms   Terms
	tickets [3]uint64
}

func newKept() *kept {
	k := &kept{now: mono.Time(time.Hour), terms: Terms{Contract: Contract{Bounds: []Bound{{5 * time.Second, 1000}}, Sealed: true}, Part: 1, Share: 1e6}}
	k.Keeper = NewKeeper(k.now, 1, &Drawn{})
	return k
}

func (k *kept) hear(id site.NodeID, least site.Watts) {
	if grant := k.Serve(k.now, id, idleReport(k.tickets[id], least), 0); grant.Ticket != 0 {
		k.tickets[id] = grant.Ticket
	}
}

func (k *kept) run(span time.Duration) {
	for range span / Interval {
		k.now = k.now.Add(Interval)
		k.Tend(k.now, k.terms, []Member{{ID: 1, Hardware: &testHardware}, {ID: 2, Hardware: &testHardware}})
		k.hear(1, 0)
	}
}

func TestAnIdleNodeThatIsHeardLateIsNoSwing(t *testing.T) {
	k := newKept()
	k.run(4 * time.Second)
	if doubt := k.Status(k.now).Doubt; doubt == NoDoubt {
		t.Error("there is no doubt, although the last keeper may have just moved the silent node")
	}
	k.run(steadyAfter + 2*time.Second)
	if status := k.Status(k.now); status.Doubt != NoDoubt || status.Moved[0].Watts != 0 {
		t.Fatalf("beside a node that has long been silent and has no task: %+v", status)
	}
	k.hear(2, 1400)
	if status := k.Status(k.now); status.Moved[0].Watts != 0 || status.Corridor != (Range{3400, 3400}) {
		t.Errorf("once it is heard to have burnt ballast all along: %+v", status)
	}
}

func TestAFeedersPartRisesOnlyAfterAWindow(t *testing.T) {
	k := newKept()
	k.terms.Part = 0.5
	k.run(time.Second)
	k.terms.Part = 0.75
	k.run(5 * time.Second)
	if got := k.narrowest(); got != 499 {
		t.Errorf("it may use %v while another feeder's old part still counts", got)
	}
	k.run(2 * time.Second)
	if got := k.narrowest(); got != 749 {
		t.Errorf("a window later it may use %v", got)
	}
}

func TestAReportMustHaveEachAcceleratorOnce(t *testing.T) {
	for name, slots := range map[string][]site.Slots{"none": nil, "one missing": {0b01}, "one twice": {0b11, 0b10}, "one too many": {0b111}} {
		report := &Report{}
		for _, s := range slots {
			report.Groups = append(report.Groups, Group{Slots: s})
		}
		if report.Vetted(&testHardware) != nil {
			t.Errorf("%s: the report is believed", name)
		}
	}
	wild := &Report{Firm: 1e12, Was: Range{5, -5}, Groups: []Group{{Slots: 0b11, Setting: Setting{Limit: 1e12, Least: -1}, Holds: Range{-1e12, 1e12}}}}
	got := wild.Vetted(&testHardware)
	if g := got.Groups[0]; got.Firm != 2000 || got.Was.Width() < 0 || g.Setting != (Setting{Limit: 2000}) || g.Holds != anything(&testHardware) {
		t.Errorf("a wild report became %+v", got)
	}
}

func TestALongerWindowIsNotGuaranteedUntilItHasPassed(t *testing.T) {
	k := newKept()
	k.run(steadyAfter + 10*time.Second)
	k.terms.Bounds = append(k.terms.Bounds, Bound{20 * time.Second, 5000})
	if k.run(14 * time.Second); k.Status(k.now).Doubt != Unproven {
		t.Errorf("with 5 s of history and 14 s more: %+v", k.Status(k.now))
	}
	if k.run(2 * time.Second); k.Status(k.now).Doubt != NoDoubt {
		t.Errorf("two seconds later: %+v", k.Status(k.now))
	}
}

// BenchmarkTend times a turn of the keeper of 1,000 nodes, which no lease is served during.
func BenchmarkTend(b *testing.B) {
	for name, nodesPerJob := range map[string]int{"giants": 300, "a job on each node": 1} {
		b.Run(name, func(b *testing.B) {
			k := newKept()
			k.terms.Bounds[0].Watts, k.terms.Share = 5e5, 1.8e6
			var members []Member
			for id := range site.NodeID(1000) {
				members = append(members, Member{ID: id, Hardware: &testHardware, Busy: true})
			}
			k.Tend(k.now, k.terms, members)
			setting := Setting{1500, 1250, true}
			for _, m := range k.members {
				use := Use{Job: site.JobID(1 + int(m.ID)/nodesPerJob), Need: 2000}
				m.report = &Report{Firm: testFirm, Covers: time.Hour, Groups: []Group{{Slots: 0b11, Setting: setting, Holds: setting.span(testFirm, &testHardware), Use: use}}}
				k.count(k.now, m, m.report.holds())
			}
			for b.Loop() {
				k.now = k.now.Add(time.Second)
				for _, m := range k.members {
					m.heard = k.now
				}
				k.Tend(k.now, k.terms, members)
			}
		})
	}
}

// BenchmarkSpend times the searches of a keeper of 1,000 unlike nodes, of which one in ten has far to rise and the ledger little room.
func BenchmarkSpend(b *testing.B) {
	k := newKept()
	k.terms.Bounds[0].Watts, k.terms.Share = 3e5, 1e7
	var members []Member
	for id := range site.NodeID(1000) {
		members = append(members, Member{ID: id, Hardware: &testHardware, Busy: true})
	}
	k.Tend(k.now, k.terms, members)
	for i, m := range k.members {
		limit := site.Watts(1200 + i%200)
		setting, use := Setting{limit, limit - 100, true}, Use{Job: site.JobID(1 + i), Need: limit}
		if i%10 == 0 {
			use.Need = 2000
		}
		m.report = &Report{Firm: testFirm, Covers: time.Hour, Groups: []Group{{Slots: 0b11, Setting: setting, Holds: setting.span(testFirm, &testHardware), Use: use}}}
		m.heard = k.now.Add(time.Second)
		k.count(k.now, m, m.report.holds())
	}
	k.Tend(k.now.Add(time.Second), k.terms, members)
	p := k.proposer.(*planner)
	p.ceiling = fullLevel
	for b.Loop() {
		p.spend(k.Keeper, 1.5e5, 0)
	}
	b.Logf("of %d items: up to %d, depth %d, down to %d", len(p.items), p.upTo, p.depth, p.downTo)
}

func TestARaiseThatWaitsForWattsLowersNoLeastDraw(t *testing.T) {
	n, now := NewNode(&testHardware), mono.Time(time.Hour)
	n.Take(now, &Grant{Ticket: 1, Orders: []Order{{0b01, Setting{Limit: 1400, Least: 1400}}, {0b10, Setting{Limit: 600}}}})
	n.Step(now, 2000, testFirm, 0)
	n.Take(now, &Grant{Ticket: 2, Orders: []Order{{0b10, Setting{Limit: 1500, Open: true}}}})
	if n.Step(now, 2100, testFirm, 0); n.Setting(0).Least != 1400 || n.Setting(1).Limit != 700 {
		t.Errorf("with 100 W for the raise: %+v and %+v", n.Setting(0), n.Setting(1))
	}
	if n.Step(now, 1600, testFirm, 0); n.Setting(0).Limit+n.Setting(1).Limit > 1600 {
		t.Errorf("after a cut: %+v and %+v", n.Setting(0), n.Setting(1))
	}
}

// Its agent took the last keeper's order, and froze before it had told its guard.
func TestANodeThatMovesAfterItWasCountedAsSteadyIsASwing(t *testing.T) {
	k := newKept()
	k.run(steadyAfter + 10*time.Second)
	report := idleReport(0, 1400)
	report.Was.Least = 0
	k.Serve(k.now, 2, report, 0)
	status := k.Status(k.now)
	if status.Doubt == NoDoubt {
		t.Errorf("a move of %v is counted as %v", report.Was.Width(), status.Moved[0].Watts)
	}
}
