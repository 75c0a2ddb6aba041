package corridor

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// burning returns a node with no job, whose accelerators rose from idle to a least draw of 800 W some time before now.
func burning(now mono.Time, rose time.Duration, bounds []Bound) *Node {
	n, began := NewNode(&testHardware), now.Add(-3*time.Minute)
	for at := began; at <= now; at = at.Add(Interval) {
		grant := &Grant{Ticket: 2, Memory: Memory(bounds), Orders: []Order{{0b11, Setting{Limit: 600}}}}
		if now.Sub(at) <= rose {
			grant.Ticket, grant.Orders = 4, []Order{{0b11, Setting{Limit: 800, Least: 800}}}
		}
		n.Take(at, grant)
		n.Step(at, 4000, testFirm, 0)
		n.Written(at, 0)
	}
	return n
}

// serve runs the keeper of two nodes, of which some answer. They take its tickets and none of its orders.
func (k *kept) serve(span time.Duration, nodes ...*Node) {
	for range span / Interval {
		k.now = k.now.Add(Interval)
		k.Tend(k.now, k.terms, []Member{{ID: 1, Hardware: &testHardware, Busy: true}, {ID: 2, Hardware: &testHardware, Busy: true}})
		for i, n := range nodes {
			n.Take(k.now, k.Serve(k.now, site.NodeID(i+1), n.Report(k.now).Vetted(&testHardware), 0))
			n.Step(k.now, 4000, testFirm, 0)
			n.Written(k.now, 0)
		}
	}
}

// still proposes nothing.
type still struct{}

func (still) plan(mono.Time, *Keeper)         {}
func (still) propose(*member, *Group) Setting { return Setting{} }
func (still) wishes() wishes                  { return wishes{} }

func newSuccessor() *kept {
	k := newKept()
	k.proposer = still{}
	k.terms.Bounds = []Bound{{5 * time.Second, 1000}, {time.Minute, 2500}}
	return k
}

func TestANewKeeperHasTheRoomBackWhenTheLastWouldHave(t *testing.T) {
	k := newSuccessor()
	nodes := []*Node{burning(k.now, 50*time.Second, k.terms.Bounds), burning(k.now, 20*time.Second, k.terms.Bounds)}
	for _, then := range []struct {
		after    time.Duration
		inMinute site.Watts
	}{{time.Second, 2000}, {8 * time.Second, 2000}, {5 * time.Second, 1000}, {25 * time.Second, 1000}, {5 * time.Second, 0}} {
		k.serve(then.after, nodes...)
		status := k.Status(k.now)
		if status.Doubt != NoDoubt || status.Moved[0].Watts != 0 || status.Moved[1].Watts != then.inMinute {
			t.Errorf("%v after it took over, it should count %v in the minute and nothing in 5 s: %+v", k.now.Sub(k.began), then.inMinute, status)
		}
	}
}

func TestANodeThatIsHeardLateFreezesItsFeederOnlyUntilThen(t *testing.T) {
	k := newSuccessor()
	early, late := burning(k.now, 2*time.Minute, k.terms.Bounds), burning(k.now, 2*time.Minute, k.terms.Bounds)
	k.serve(10*time.Second, early)
	if !k.Overdrawn() {
		t.Fatalf("a node of which nothing is known counts for %+v", k.Status(k.now))
	}
	k.serve(time.Second, early, late)
	if status := k.Status(k.now); status.Doubt != NoDoubt || status.Moved[1].Watts != 0 {
		t.Errorf("once it has told that it stood still: %+v", status)
	}
}

func TestANodeThatSettlesLateFreezesItsFeederOnlyUntilThen(t *testing.T) {
	k := newSuccessor()
	early, late := burning(k.now, 2*time.Minute, k.terms.Bounds), NewNode(&testHardware)
	k.serve(10*time.Second, early, late)
	late.Take(k.now, &Grant{Ticket: 2, Memory: Memory(k.terms.Bounds), Orders: []Order{{0b11, Setting{Limit: 600}}}})
	k.serve(time.Second, early, late)
	if status := k.Status(k.now); status.Doubt != Unproven || k.Overdrawn() {
		t.Errorf("a node's first orders have held for under a second, and the ledger has %+v", status)
	}
}

func TestDatesThatLeaveOutSomeOfThePastAreNotBelieved(t *testing.T) {
	was := Range{0, 1000}
	for name, dates := range map[string][]Earlier{
		"too narrow":   {{time.Second, Range{0, 500}}},
		"out of order": {{time.Minute, Range{0, 500}}, {time.Second, was}},
		"in future":    {{-time.Second, was}},
	} {
		report := idleReport(0, 0)
		report.Was, report.Earlier = was, dates
		if got := report.Vetted(&testHardware).dated(); len(got) != 1 || got[0] != (Earlier{Range: was}) {
			t.Errorf("%s: %v", name, got)
		}
	}
}
