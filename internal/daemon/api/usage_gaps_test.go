package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestUsageSaysWhatItDoesNotKnow(t *testing.T) {
	const hour = site.Time(time.Hour)
	known := state.UsageBounds{Began: 2 * hour, Kept: 24 * hour, Restores: []state.Period{{From: 30 * hour, To: 31 * hour}}}
	for period, want := range map[state.Period][]string{
		{From: hour, To: 50 * hour}:      {"60-120 nothing", "120-1440 these", "1800-1860 the", "2998-3000 running"},
		{From: 24 * hour, To: 30 * hour}: nil,
	} {
		got := each(usageGaps(period, known, 50*hour), func(gap *pb.UsageGap) string {
			return fmt.Sprintf("%d-%d %s", gap.GetFrom().GetSeconds()/60, gap.GetTo().GetSeconds()/60, strings.Fields(gap.GetReason())[0])
		})
		if !slices.Equal(got, want) {
			t.Errorf("%v: got %q, want %q", period, got, want)
		}
	}
}
