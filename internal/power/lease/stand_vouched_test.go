package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A node stands for 2 s on one answer, but may start a job on it only while the lease that it declined would have lasted.
func TestLeaveVouchesForAMajorityNoLongerThanALease(t *testing.T) {
	now, server := mono.Time(time.Second), Incarnation{ID: 1, Boot: 1}
	h := NewHolder(now, HolderConfig{Controllers: []site.ControllerID{server.ID}, Boot: 1, Span: 1000})
	for asks := 0; !h.Standing(now); asks++ {
		if asks > 100 {
			t.Fatal("the node does not stand")
		}
		now = max(now, h.Next())
		ask, _ := h.Poll(now)
		h.Receive(now, server.ID, &Grant{
			Serial: ask.Serial, Sent: ask.Sent, Boot: server.Boot, Stamp: now, Session: ask.Session, Oldest: 1, For: Term,
			Route: Route{Epoch: 1, Primary: server, Up: true}, Allocation: 500, Raises: true, Leave: Heartbeat,
		})
		h.Guarded(now, h.Fallback(now, 0))
	}
	if !h.Vouched(now) {
		t.Error("no job may start on an answer with leave")
	}
	if later := now.Add(Term); !h.Standing(later) || h.Vouched(later) {
		t.Errorf("a lease later, standing is %v and vouched is %v", h.Standing(later), h.Vouched(later))
	}
}
