package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// sent returns how many datagrams a node sends in a while in which nobody answers.
func (r *rig) sent(n *Holder, d time.Duration) (datagrams int) {
	for range d / ms {
		r.wait(ms)
		_, to := n.Poll(r.now)
		datagrams += len(to)
	}
	return datagrams
}

func TestANodeAsksMoreOnlyWhileALeaseIsAtStake(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	for range 1000 {
		r.tick(ms)
		if ask, to := n.Poll(r.now); len(to) > 1 {
			t.Fatalf("a healthy node asks %v", to)
		} else if len(to) == 1 {
			r.deliver(n, r.a, r.a.serve(n, ask, 0))
		}
	}
	if seq := n.ask.Serial.Seq; seq != 11 {
		t.Errorf("%d asks in a healthy second, want 10", seq-1)
	}
	if sent := r.sent(n, Term); sent < 10 || sent > 20 {
		t.Errorf("%d datagrams to save a lease", sent)
	}
	r.sent(n, time.Second)
	n.Hurry()
	if sent := r.sent(n, 10*time.Second); sent < 20 || sent > 40 {
		t.Errorf("%d datagrams in 10 s with no lease, want two every 0.5 to 1 s", sent)
	}
}

func TestANodeWithNoAllocationOrdersNothingPastAnUncoveredLease(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 0)
	for range 10 {
		r.tick(Renewal)
		ask, _ := n.Poll(r.now)
		grant := r.a.serve(n, ask, 0)
		grant.Uncovered = grant.For
		r.deliver(n, r.a, grant)
	}
	r.wait(Renewal)
	_, expiry := n.Held(r.now)
	if usable := n.Usable(r.now); !usable.Standing || usable.Expiry != expiry {
		t.Errorf("it may order %+v, and its lease ends at %v", usable, expiry)
	}
}

func TestANodeKeepsToItsServersPace(t *testing.T) {
	r := newRig(t)
	n := r.join(r.a, 1000)
	for range 1800 {
		r.tick(ms)
		n.Hurry()
		if ask, to := n.Poll(r.now); len(to) > 0 {
			grant := r.a.serve(n, ask, 0)
			grant.Pace = SlowestPace
			r.deliver(n, r.a, grant)
		}
	}
	if asks := n.ask.Serial.Seq - 1; asks > 11 {
		t.Errorf("%d asks in ten times the pace", asks)
	}
}

func TestNodesThatStartTogetherRenewApart(t *testing.T) {
	var tenths [10]int
	for seed := range uint64(1000) {
		n := NewHolder(1, HolderConfig{Controllers: []site.ControllerID{1}, Boot: 1, Seed: seed})
		tenths[n.Next().Sub(mono.Time(1))*10/Renewal]++
	}
	for _, n := range tenths {
		if n < 70 || n > 130 {
			t.Fatalf("first asks by tenth of a renewal: %v", tenths)
		}
	}
}

func TestASparingNodeRenewsLessOftenIfItsDevicesLeaveTime(t *testing.T) {
	for lead, want := range map[time.Duration]uint64{75 * ms: 70, 275 * ms: 100} {
		r := newRig(t)
		n := r.join(r.a, 1000)
		n.lead = lead
		for range 10_000 {
			r.tick(ms)
			if ask, to := n.Poll(r.now); len(to) > 0 {
				grant := r.a.serve(n, ask, 0)
				grant.Sparing = true
				r.deliver(n, r.a, grant)
			}
		}
		if asks := n.ask.Serial.Seq; asks < want-2 || asks > want+2 {
			t.Errorf("with a lead of %v, %d asks in 10 s, want %d", lead, asks, want)
		}
	}
}
