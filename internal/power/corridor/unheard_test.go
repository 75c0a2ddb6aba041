package corridor

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// returnAfterBeingLeftOut has a node with a task be pooled, and then return with a new agent that tells of some past once it has settled.
// It returns by how much the ledger then says that the draw can have moved.
func returnAfterBeingLeftOut(t *testing.T, was Range) site.Watts {
	t.Helper()
	k := newKept()
	k.terms.Bounds[0].Window = time.Minute
	members := []Member{{ID: 1, Hardware: &testHardware}, {ID: 2, Hardware: &testHardware, Busy: true}}
	run := func(span time.Duration) {
		for range span / Interval {
			k.now = k.now.Add(Interval)
			k.Tend(k.now, k.terms, members)
			k.hear(1, 0)
		}
	}
	run(70 * time.Second)
	if !k.index[2].pooled {
		t.Fatal("the node is not pooled")
	}
	fresh := &Report{Firm: testFirm, Groups: []Group{{Slots: 0b11, Fresh: true, Holds: anything(&testHardware)}}}
	settled := idleReport(k.Serve(k.now, 2, fresh, 0).Ticket, 0)
	run(300 * time.Millisecond)
	settled.Was = was
	k.Serve(k.now, 2, settled, 0)
	run(Interval)
	return k.Status(k.now).Moved[0].Watts
}

func TestAPooledNodeWithANewAgentCountsForThePastThatItTells(t *testing.T) {
	for _, was := range []Range{{}, {0, 400}, anything(&testHardware).times(2)} {
		if moved := returnAfterBeingLeftOut(t, was); moved != was.Width() {
			t.Errorf("a node that has stayed within %v counts for %v", was, moved)
		}
	}
}

// The plan was made before any node was heard, and so bounds no rise. Nor does the ledger, which counts the node from idle to peak.
func TestANodeThatHasYetToSettleIsNotRaisedByItsLeastDraw(t *testing.T) {
	k := newKept()
	members := []Member{{ID: 1, Hardware: &testHardware, Busy: true}}
	k.Tend(k.now.Add(2*rollCall), k.terms, members)
	m := k.members[0]
	floor := Setting{Limit: testHardware.Floor, Least: testHardware.Floor, Open: true}
	m.report = &Report{Firm: testFirm, Groups: []Group{{Slots: 0b11, Setting: floor, Holds: anything(&testHardware), Use: Use{Job: 1, Need: 4000}}}}
	if next := k.proposer.propose(m, &m.report.Groups[0]); next.Limit != floor.Limit {
		t.Errorf("it goes from its floor to %+v", next)
	}
}
