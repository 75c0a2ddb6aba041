package record

import (
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

// The floors are 9,600 W, and each job's peaks are 2,800 W more. So the cut at 50 s, to 17,000 W, has room for those of two jobs.
func TestAStallExcusesOnlyTheAnswerToACutThatHasNoRoomForItsPeaks(t *testing.T) {
	const late, over = "a cap in force above the one ordered", "grants over a cut that waits for stalled jobs"
	type stalls = []scenario.Event
	stall := func(group string, fromS, toS float64) scenario.Event {
		return scenario.Event{Do: scenario.Stall, Group: group, AtS: fromS, ForS: toS - fromS}
	}
	for name, c := range map[string]struct {
		stalls stalls
		ended  int // so many jobs have ended before the cut
		// The rows from which the grants fit the cut, and the operator has been told.
		fitted, told int
		breach       string
	}{
		"all stall":                  {stalls{stall("", 45, 70)}, 0, 520, 720, ""},
		"too long after the stall":   {stalls{stall("", 45, 70)}, 0, 520, 722, late},
		"the grants wait too":        {stalls{stall("", 45, 70)}, 0, 522, 720, over},
		"the stall is over":          {stalls{stall("", 45, 49.9)}, 0, 520, 522, late},
		"the stall comes too late":   {stalls{stall("", 52.1, 70)}, 0, 520, 522, late},
		"the stalled peaks fit":      {stalls{stall("pair", 45, 70)}, 0, 520, 522, late},
		"those that still run fit":   {stalls{stall("", 45, 70)}, 2, 520, 522, late},
		"two stalls leave no room":   {stalls{stall("pair", 45, 70), stall("one", 45, 60)}, 0, 520, 620, ""},
		"the shorter of two is over": {stalls{stall("pair", 45, 70), stall("one", 45, 60)}, 0, 520, 622, late},
		"a group that stalls doubly": {stalls{stall("pair", 45, 70), stall("pair", 46, 70)}, 0, 520, 522, late},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound(t)
			for i, name := range []string{"pair", "pair", "one", "other"} {
				group := *r.Jobs[i].Group
				group.Name, r.Jobs[i].Group = name, &group
			}
			for i := range c.ended {
				r.Jobs[i].State, r.Jobs[i].Ended = Done, scenario.Seconds(40)
			}
			r.Scenario.Events = append(c.stalls, scenario.Event{AtS: 50, Do: scenario.SetCap, CapW: 17000})
			r.from(c.fitted, func(row *Row) { row.GrantedW = 17000 })
			r.from(c.told, func(row *Row) { row.CapW = 17000 })
			got := r.judgeCap(&Summary{})
			if breaches := strings.Join(got.Breaches, "; "); (breaches == "") != (c.breach == "") || !strings.Contains(breaches, c.breach) {
				t.Errorf("got %q, want %q", breaches, c.breach)
			}
		})
	}
}
