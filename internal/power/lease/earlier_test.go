package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A server that lags would give the node an allocation, and watts that are about to be minted again.
func TestANodeWithNoAllocationGoesBackToNoEarlierEpochWhileItIsPledged(t *testing.T) {
	now := mono.Time(time.Hour)
	h := NewHolder(now, HolderConfig{Controllers: []site.ControllerID{1, 2}, Boot: 1, Span: 1000})
	// answer has the next ask answered by the primary of an epoch, and returns the epoch of the ask after that.
	answer := func(epoch Epoch) Epoch {
		now = max(now, h.Next())
		ask, _ := h.Poll(now)
		primary := Incarnation{ID: site.ControllerID(epoch), Boot: 1}
		h.Receive(now, primary.ID, &Grant{
			Serial: ask.Serial, Sent: ask.Sent, Boot: 1, Oldest: 1, For: Term, Lend: true, Route: Route{Epoch: epoch, Primary: primary, Up: true},
		})
		now = max(now, h.Next())
		ask, _ = h.Poll(now)
		return ask.Epoch
	}
	if got := answer(2); got != 2 {
		t.Fatalf("it joined epoch %d", got)
	}
	now = now.Add(Term + Renewal)
	if got := answer(1); got != 2 {
		t.Errorf("under its pledge it went to epoch %d", got)
	}
	now = now.Add(time.Minute)
	if got := answer(1); got != 1 {
		t.Errorf("long after its pledge it stayed in epoch %d", got)
	}
}
