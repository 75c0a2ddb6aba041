package lease

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A sealed node with no job may burn ballast on its whole floor, and its guard goes on doing so under a new agent.
func TestANewAgentOfAnIdleNodeHasAsMuchOfItsFloorAsItsGuardHas(t *testing.T) {
	const gap, now = 2400, mono.Time(time.Hour)
	pledged := now.Add(time.Second)
	for _, c := range []struct {
		inherited Fallback
		want      site.Watts
	}{
		{Fallback{Kept: 378, Allocation: 378, From: pledged}, 378},
		{Fallback{Kept: 0, Allocation: 378, From: pledged}, 0},
		{Fallback{Kept: -gap, Allocation: 378, From: pledged}, -gap},
		{Fallback{}, -gap},
	} {
		h := NewHolder(now, HolderConfig{Controllers: []site.ControllerID{1}, Boot: 2, Span: 4400, Gap: gap, Inherited: c.inherited})
		ask, _ := h.Poll(h.Next())
		h.Receive(ask.Sent, 1, &Grant{Serial: ask.Serial, Sent: ask.Sent, Boot: 1, Gaps: true})
		if got := h.Entitlement(ask.Sent).Kept; got != c.want {
			t.Errorf("an agent that inherits %+v keeps %v, and should keep %v", c.inherited, got, c.want)
		}
	}
}
