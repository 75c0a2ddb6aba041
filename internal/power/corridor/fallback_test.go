package corridor

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

func TestAFallbackMustSpareTheHighestLeastDrawUnderOneCeiling(t *testing.T) {
	for other, want := range map[Setting]site.Watts{
		{Limit: 600}:              1200 + 600,
		{Limit: 1400, Open: true}: 1200 + 1200,
		{1400, 1300, true}:        1300 + 1300,
	} {
		n, now := NewNode(&testHardware), mono.Time(time.Hour)
		n.Take(now, &Grant{Ticket: 1, Orders: []Order{{0b01, Setting{1400, 1200, true}}, {0b10, other}}})
		n.Step(now, 4000, testFirm, 0)
		if got := n.FallbackNeed(); got != want {
			t.Errorf("beside an accelerator with %+v, the limits need %v, and not %v", other, got, want)
		}
	}
}
